package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.StoredQuarantine;
import java.util.Map;
import java.util.TreeMap;

/** Derives from the epoch starts which nodes are quarantined, and how long the next move from a degraded primary waits. */
public final class Quarantines {
    private static final long FIRST_QUARANTINE_MS = 600_000;
    private static final long FIRST_BACKOFF_MS = 60_000;
    private static final int MAX_FACTOR = 16;

    /** A period doubles if it begins within this many first periods after the end of the previous one. */
    private static final int REPETITION_FACTOR = 6;

    private Quarantines() {}

    public static StoredQuarantine applyEpochStart(
            StoredQuarantine previous, EpochStart start, long timestampMs, Map<String, String> nodeSites) {
        if (start.getTrigger() != PromotionTrigger.DEGRADED) {
            return start.getTrigger() == PromotionTrigger.OPERATOR_REQUEST
                    ? releaseNode(previous, start.getPrimary())
                    : previous;
        }
        Map<String, StoredQuarantine.Node> nodes = new TreeMap<>();
        previous.getNodesList().forEach(node -> nodes.put(node.getName(), node));
        nodes.keySet().retainAll(nodeSites.keySet());
        String oldSite = nodeSites.getOrDefault(start.getOldPrimary(), "");
        // The role leaves a site only if none of its nodes was eligible. They probably share the fault.
        boolean leftSite = !oldSite.equals(nodeSites.get(start.getPrimary()));
        nodeSites.forEach((name, site) -> {
            if (name.equals(start.getOldPrimary()) || (leftSite && site.equals(oldSite))) {
                StoredQuarantine.Period last = nodes.getOrDefault(name, StoredQuarantine.Node.getDefaultInstance())
                        .getPeriod();
                nodes.put(
                        name,
                        StoredQuarantine.Node.newBuilder()
                                .setName(name)
                                .setPeriod(createNextPeriod(last, FIRST_QUARANTINE_MS, timestampMs))
                                .setReason(start.getAttribution().getReason())
                                .build());
            }
        });
        return StoredQuarantine.newBuilder()
                .addAllNodes(nodes.values())
                .setBackoff(createNextPeriod(previous.getBackoff(), FIRST_BACKOFF_MS, timestampMs))
                .build();
    }

    /** An operator who promotes {@code name} has judged it healthy, and that promotion is no flapping. */
    private static StoredQuarantine releaseNode(StoredQuarantine previous, String name) {
        return StoredQuarantine.newBuilder()
                .addAllNodes(previous.getNodesList().stream()
                        .filter(node -> !node.getName().equals(name))
                        .toList())
                .build();
    }

    private static StoredQuarantine.Period createNextPeriod(
            StoredQuarantine.Period last, long firstDurationMs, long nowMs) {
        boolean repeats = last.getDurationMs() > 0
                && nowMs - last.getStartedAtMs() < last.getDurationMs() + REPETITION_FACTOR * firstDurationMs;
        return StoredQuarantine.Period.newBuilder()
                .setStartedAtMs(nowMs)
                .setDurationMs(
                        repeats ? Math.min(2 * last.getDurationMs(), MAX_FACTOR * firstDurationMs) : firstDurationMs)
                .build();
    }
}
