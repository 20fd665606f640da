package dev.payoutdb.server.node.commit;

import dev.payoutdb.server.node.shard.ShardContext;
import java.util.List;

/** The time that a primary derives from its witnesses' clocks, so that one wrong clock decides nothing. */
final class WitnessClock {
    private final ShardContext context;
    private final List<WitnessLink> links;

    /** The last time that two reachable witnesses had reached, or 0 before they have replied. */
    private long lastQuorumTimeMs;

    private long lastQuorumAtMs;

    WitnessClock(ShardContext context, List<WitnessLink> links) {
        this.context = context;
        this.links = links;
    }

    /** Must follow each reply of a witness. */
    void recordReply() {
        long quorumTimeMs = findQuorumTimeMs();
        if (quorumTimeMs != 0) {
            lastQuorumTimeMs = quorumTimeMs;
            lastQuorumAtMs = context.getMonotonicMs();
        }
    }

    long getWitnessTimeMs() {
        long quorumTimeMs = findQuorumTimeMs();
        return quorumTimeMs != 0 ? quorumTimeMs : lastQuorumTimeMs;
    }

    long getEstimatedTimeMs() {
        long quorumTimeMs = findQuorumTimeMs();
        if (quorumTimeMs != 0) {
            long latestTimeMs =
                    links.stream().mapToLong(WitnessLink::getWallClockMs).max().orElseThrow();
            return Math.clamp(context.getWallClockMs(), quorumTimeMs, latestTimeMs);
        }
        return lastQuorumTimeMs == 0
                ? context.getWallClockMs()
                : lastQuorumTimeMs + context.getMonotonicMs() - lastQuorumAtMs;
    }

    /** Returns the second latest of the reachable witnesses' times, or 0 if fewer than two are reachable. */
    private long findQuorumTimeMs() {
        return WitnessQuorum.getQuorumValue(links, WitnessLink::getWallClockMs);
    }
}
