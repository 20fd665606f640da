package dev.payoutdb.server.node.replication;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredQuarantine;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.Map;
import java.util.TreeMap;

/**
 * Counts down the stored quarantine and backoff at a primary. It reads the wall clock once, so a wrong clock shortens a
 * period or restarts it, and never makes it longer than its duration.
 */
final class QuarantineTimer {
    private record Entry(long endsAtMs, String reason) {}

    private final ShardContext context;
    private final Map<String, Entry> nodes = new TreeMap<>();
    private long backoffEndsAtMs = ShardContext.NEVER_MS;

    QuarantineTimer(ShardContext context) {
        this.context = context;
    }

    /** Is called once the epoch start is applied. */
    void start(Scope scope) {
        StoredQuarantine stored = context.getState().getHeader().getQuarantine();
        stored.getNodesList()
                .forEach(
                        node -> nodes.put(node.getName(), new Entry(computeEndMs(node.getPeriod()), node.getReason())));
        nodes.remove(context.getName());
        backoffEndsAtMs = computeEndMs(stored.getBackoff());
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
    }

    private long computeEndMs(StoredQuarantine.Period period) {
        long remainingMs = period.getStartedAtMs() + period.getDurationMs() - context.getWallClockMs();
        return context.getMonotonicMs() + Math.clamp(remainingMs, 0, period.getDurationMs());
    }

    boolean isQuarantined(String node) {
        Entry entry = nodes.get(node);
        return entry != null && context.getMonotonicMs() < entry.endsAtMs();
    }

    long getBackoffMs() {
        return Math.max(0, backoffEndsAtMs - context.getMonotonicMs());
    }

    private void reportConditions(Conditions.Sink sink) {
        nodes.forEach((node, entry) -> {
            if (isQuarantined(node)) {
                sink.add(
                        "node_quarantined",
                        Severity.INFO,
                        node,
                        "It, or a node of its site, lost the primary role. %s It is promoted only if necessary for %d more min."
                                .formatted(
                                        entry.reason(),
                                        Math.ceilDiv(entry.endsAtMs() - context.getMonotonicMs(), 60_000)),
                        "Check the old primary's disk, CPU and network. A switchover to the node ends its quarantine.");
            }
        });
    }
}
