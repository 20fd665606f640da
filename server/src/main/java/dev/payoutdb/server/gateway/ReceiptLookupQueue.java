package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues receipt lookups until they get a permit. */
final class ReceiptLookupQueue {
    static final ReceiptPage FAILED_PAGE =
            ReceiptPage.newBuilder().setFailed(true).build();
    /** How long a read waits for a permit before it fails. */
    static final long QUEUE_TIMEOUT_MS = 3_000;

    static final int MAX_KEYS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptLookupQueue.class);

    private static final int MAX_QUEUED_LOOKUPS = 1_024;

    private record Lookup(ReceiptRead read, Consumer<ReceiptPage> onPage, long deadlineMs) {}

    private final BankProvider provider;
    private final RequestLimiter limiter;
    private final Deque<Lookup> queue = new ArrayDeque<>();

    ReceiptLookupQueue(BankProvider provider, RequestLimiter limiter) {
        this.provider = provider;
        this.limiter = limiter;
    }

    void enqueue(ReceiptRead read, long nowMs, Consumer<ReceiptPage> onPage) {
        if (read.getLookup().getIdempotencyKeysCount() == 0) {
            onPage.accept(ReceiptPage.getDefaultInstance());
        } else if (read.getLookup().getIdempotencyKeysCount() > MAX_KEYS || queue.size() >= MAX_QUEUED_LOOKUPS) {
            onPage.accept(FAILED_PAGE);
        } else {
            queue.addLast(new Lookup(read, onPage, nowMs + QUEUE_TIMEOUT_MS));
        }
    }

    void checkTimeouts(long nowMs) {
        while (hasLookups() && nowMs >= queue.getFirst().deadlineMs()) {
            queue.removeFirst().onPage().accept(FAILED_PAGE);
        }
    }

    boolean hasLookups() {
        return !queue.isEmpty();
    }

    /** Sends the oldest lookup. The caller has checked the permit. */
    void sendRequest() {
        Lookup lookup = queue.removeFirst();
        limiter.takePermit();
        provider.lookUpReceipts(lookup.read().getLookup().getIdempotencyKeysList(), result -> {
            limiter.recordReadResult(result);
            switch (result) {
                case ReadResult.Page(List<Receipt> receipts, String _) ->
                    lookup.onPage()
                            .accept(ReceiptPage.newBuilder()
                                    .addAllReceipts(
                                            lookup.read().getIncludeBodies()
                                                    ? receipts
                                                    : ReceiptStore.stripBodies(receipts))
                                    .build());
                case ReadResult.Throttled _ -> queue.addFirst(lookup);
                case ReadResult.Failed(String reason) -> {
                    LOG.warn("A receipt lookup failed: {}", reason);
                    lookup.onPage().accept(FAILED_PAGE);
                }
            }
        });
    }
}
