package dev.payoutdb.server.gateway;

import com.google.common.collect.Sets;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.ReceiptRead;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Queues receipt lookups until they get a permit. Mergeable ones share requests, as the batches of a refused request did. */
final class ReceiptLookupQueue {
    static final ReceiptPage FAILED_PAGE =
            ReceiptPage.newBuilder().setFailed(true).build();
    /** How long a read waits for a permit before it fails. */
    static final long QUEUE_TIMEOUT_MS = 3_000;

    static final int MAX_KEYS = 1_000;

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptLookupQueue.class);

    private static final int MAX_QUEUED_LOOKUPS = 1_024;
    private static final long MERGE_DELAY_MS = 200;

    private record Lookup(ReceiptRead read, Consumer<ReceiptPage> onPage, long arrivedAtMs) {
        List<String> getKeys() {
            return read.getLookup().getIdempotencyKeysList();
        }

        boolean isMergeable() {
            return read.getLookup().getMergeable();
        }
    }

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
            queue.addLast(new Lookup(read, onPage, nowMs));
        }
    }

    void checkTimeouts(long nowMs) {
        while (!queue.isEmpty() && nowMs - queue.getFirst().arrivedAtMs() >= QUEUE_TIMEOUT_MS) {
            queue.removeFirst().onPage().accept(FAILED_PAGE);
        }
    }

    boolean isIdle() {
        return queue.isEmpty();
    }

    boolean hasDueLookups(long nowMs) {
        return !queue.isEmpty()
                && queue.stream()
                        .anyMatch(lookup -> !lookup.isMergeable()
                                || lookup.getKeys().size() > MAX_KEYS / 2
                                || nowMs - lookup.arrivedAtMs() >= MERGE_DELAY_MS);
    }

    /** Sends the oldest lookup, with those that can be merged with it. The caller has checked the permit. */
    void sendRequest() {
        List<Lookup> members = new ArrayList<>(List.of(queue.removeFirst()));
        Set<String> keys = new LinkedHashSet<>(members.getFirst().getKeys());
        for (Iterator<Lookup> others = queue.iterator(); members.getFirst().isMergeable() && others.hasNext(); ) {
            Lookup other = others.next();
            if (other.isMergeable() && keys.size() + other.getKeys().size() <= MAX_KEYS) {
                others.remove();
                members.add(other);
                keys.addAll(other.getKeys());
            }
        }
        limiter.takePermit();
        provider.lookUpReceipts(List.copyOf(keys), result -> {
            limiter.recordReadResult(result);
            switch (result) {
                case ReadResult.Page(List<Receipt> receipts, String _) ->
                    members.forEach(lookup -> answerLookup(lookup, keys, receipts));
                case ReadResult.Throttled _ -> members.reversed().forEach(queue::addFirst);
                case ReadResult.Failed(String reason) -> {
                    LOG.warn("A receipt lookup failed: {}", reason);
                    members.forEach(lookup -> lookup.onPage().accept(FAILED_PAGE));
                }
            }
        });
    }

    /** A receipt with none of {@code requestedKeys} may concern any lookup of the request, so each gets it. */
    private static void answerLookup(Lookup lookup, Set<String> requestedKeys, List<Receipt> receipts) {
        Set<String> otherKeys = Sets.difference(requestedKeys, new HashSet<>(lookup.getKeys()));
        List<Receipt> matches = receipts.stream()
                .filter(receipt -> !otherKeys.contains(receipt.getIdempotencyKey()))
                .map(receipt -> receipt.getIsUnconfirmed()
                        ? receipt.toBuilder().clearIsUnconfirmed().build()
                        : receipt)
                .toList();
        List<String> unconfirmedKeys = receipts.stream()
                .filter(Receipt::getIsUnconfirmed)
                .map(Receipt::getIdempotencyKey)
                .distinct()
                .toList();
        lookup.onPage()
                .accept(ReceiptPage.newBuilder()
                        .addAllReceipts(lookup.read().getIncludeBodies() ? matches : ReceiptStore.stripBodies(matches))
                        .addAllUnconfirmedKeys(unconfirmedKeys)
                        .build());
    }
}
