package dev.payoutdb.server.gateway;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Looks up the keys of a request that the provider refused after its body was written, because a provider or its proxy
 * may refuse a request that it has processed. Once a lookup finds a receipt, no later refusal counts as a proof.
 */
final class RefusalChecks {
    private static final Logger LOG = LoggerFactory.getLogger(RefusalChecks.class);
    private static final long MIN_RETRY_DELAY_MS = 250;
    private static final long MAX_RETRY_DELAY_MS = 8_000;
    /** With the delays above, lookups are tried for about ten minutes. */
    private static final int MAX_FAILED_LOOKUPS = 80;

    sealed interface Verdict {
        /** The provider refused the request, and has no receipt of it. */
        record Unsent() implements Verdict {}

        /** The payouts may have arrived, and those with {@code receipts} have. */
        record Unproven(List<Receipt> receipts) implements Verdict {}
    }

    private static final class Check {
        final List<String> keys;
        final Consumer<Verdict> onVerdict;
        final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
        /** The lookups that remain. Empty before the first. */
        final Deque<List<String>> parts = new ArrayDeque<>();
        /** A key that has a receipt, or empty. A lookup that omits it is lagging or broken. */
        String controlKey = "";

        long dueAtMs;
        int failedLookupCount;

        Check(List<String> keys, Consumer<Verdict> onVerdict) {
            this.keys = keys;
            this.onVerdict = onVerdict;
        }
    }

    private final EventLoop loop;
    private final BankProvider provider;
    private final RequestLimiter limiter;
    private final Queue<Check> queue = new PriorityQueue<>(Comparator.comparingLong(check -> check.dueAtMs));
    private String lastAnsweredKey = "";
    private boolean contradicted;

    RefusalChecks(EventLoop loop, BankProvider provider, RequestLimiter limiter) {
        this.loop = loop;
        this.provider = provider;
        this.limiter = limiter;
    }

    /** Returns whether the provider has processed a request that it refused. */
    boolean isContradicted() {
        return contradicted;
    }

    void recordAnsweredKey(String idempotencyKey) {
        lastAnsweredKey = idempotencyKey;
    }

    /** Looks {@code keys} up after {@code delayMs}, which lets their receipts become visible. */
    void startCheck(List<String> keys, long delayMs, Consumer<Verdict> onVerdict) {
        if (contradicted) {
            onVerdict.accept(new Verdict.Unproven(List.of()));
        } else {
            scheduleCheck(new Check(keys, onVerdict), delayMs);
        }
    }

    /** Sends the due lookups for which there are permits. */
    void sendLookups(long nowMs) {
        while (!queue.isEmpty() && queue.element().dueAtMs <= nowMs && limiter.hasPermit()) {
            Check check = queue.remove();
            if (check.parts.isEmpty()) {
                check.controlKey = lastAnsweredKey;
                List<String> keys = new ArrayList<>(check.keys);
                if (!check.controlKey.isEmpty()) {
                    keys.addFirst(check.controlKey);
                }
                check.parts.addAll(Lists.partition(keys, ReceiptLookupQueue.MAX_KEYS));
            }
            limiter.takePermit();
            provider.lookUpReceipts(check.parts.getFirst(), result -> {
                limiter.recordReadResult(result);
                switch (result) {
                    case ReadResult.Page page -> handlePage(check, page);
                    case ReadResult.Throttled _ -> queue.add(check);
                    case ReadResult.Failed(String reason) -> retryCheck(check, reason);
                }
            });
        }
    }

    private void handlePage(Check check, ReadResult.Page page) {
        // A receipt with an unreadable or unknown key counts too, because it may be that of any of the payouts.
        List<Receipt> receipts = page.receipts().stream()
                .filter(receipt -> check.controlKey.isEmpty()
                        || !receipt.getIdempotencyKey().equals(check.controlKey))
                .toList();
        if (!receipts.isEmpty() && !contradicted) {
            contradicted = true;
            LOG.error(
                    "The provider refused a request, but has receipt_id={} for it. Refused payouts are no longer sent again.",
                    receipts.getFirst().getReceiptId());
        }
        if (contradicted) {
            check.onVerdict.accept(new Verdict.Unproven(receipts));
        } else if (!page.nextCursor().isEmpty()
                || (!check.controlKey.isEmpty() && page.receipts().isEmpty())) {
            retryCheck(check, "The reply is incomplete, or omits a receipt that exists");
        } else {
            check.controlKey = "";
            check.parts.removeFirst();
            if (check.parts.isEmpty()) {
                check.onVerdict.accept(new Verdict.Unsent());
            } else {
                queue.add(check);
            }
        }
    }

    private void retryCheck(Check check, String reason) {
        LOG.info("The lookup of a refused request proved nothing: {}", reason);
        if (++check.failedLookupCount < MAX_FAILED_LOOKUPS) {
            scheduleCheck(check, check.backoff.increaseDelayMs());
        } else {
            check.onVerdict.accept(new Verdict.Unproven(List.of()));
        }
    }

    private void scheduleCheck(Check check, long delayMs) {
        check.dueAtMs = loop.monotonicMillis() + delayMs;
        queue.add(check);
    }
}
