package dev.payoutdb.server.node.shard;

import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;

/**
 * A bank shows a receipt only some time after the request. So a read that lacks a receipt proves something only if it
 * began at least the lag bound after the last moment at which the request could be written. See journal/receipt-lag.md.
 */
public final class ReceiptLag {
    /** A shorter wait is not reported. */
    private static final long MIN_REPORTED_BOUND_MS = 5_000;

    private ReceiptLag() {}

    /** Returns the lag bound of the bank that answered with {@code page}: its own statement, or else the settings'. */
    public static long getBoundMs(ShardContext context, ReceiptPage page) {
        if (page.hasReceiptLagBoundMs()) {
            return page.getReceiptLagBoundMs();
        }
        // The value in effect can be as old as a backup, so a higher one in this node's file counts too.
        return Math.max(
                Math.max(
                        context.getSetting(Setting.RECEIPT_LAG_BOUND_MS),
                        context.environment().getSetting(Setting.RECEIPT_LAG_BOUND_MS)),
                context.getSetting(Setting.REFUSAL_LOOKUP_DELAY_MS));
    }

    /** Reports that the shard sends nothing until the lag bound of {@code page} has passed since the monotonic {@code sinceMs}. */
    public static void reportWait(
            Conditions.Sink sink, ShardContext context, String provider, ReceiptPage page, long sinceMs) {
        long boundMs = getBoundMs(context, page);
        long remainingMs = sinceMs + boundMs - context.getMonotonicMs();
        if (remainingMs > 0 && boundMs >= MIN_REPORTED_BOUND_MS) {
            sink.add(
                    "receipt_log_unread",
                    Severity.CRITICAL,
                    "shard " + context.shard(),
                    "Nothing is sent for another %d s, because the receipt log of %s may show earlier payments up to %d s late."
                            .formatted(Math.ceilDiv(remainingMs, 1_000), provider, Math.ceilDiv(boundMs, 1_000)),
                    "Wait. The shard then reads the log again by itself. If the bank guarantees a shorter lag, lower receipt_lag_bound_ms in the topology files.");
        }
    }
}
