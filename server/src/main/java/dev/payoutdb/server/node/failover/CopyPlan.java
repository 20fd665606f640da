package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * What a {@link GapCopy} copies.
 *
 * @param evidence the log to copy
 * @param committedPosition the position up to which {@code evidence} is known to be committed
 * @param sources in order of preference
 */
record CopyPlan(LogSummary evidence, long committedPosition, List<Source> sources) {
    static final CopyPlan EMPTY = new CopyPlan(LogSummary.getDefaultInstance(), 0, List.of());

    /** A log to read from. {@code fence} has the grant and the incarnation that a sealed witness checks. */
    record Source(String name, LogSummary log, ChunkRead fence) {
        static Source createUnfenced(String name, LogSummary log) {
            return new Source(name, log, ChunkRead.getDefaultInstance());
        }

        static Source createSealed(String witness, WitnessStatus status) {
            return new Source(
                    witness,
                    status.getLog(),
                    ChunkRead.newBuilder()
                            .setGrant(status.getPromise())
                            .setWitnessIncarnation(status.getIncarnation())
                            .build());
        }
    }

    /** Plans the copy of the log that a seal of the witnesses of {@code poller} would now select. */
    static CopyPlan createCatchUp(ShardContext context, Map<String, WitnessStatus> poller, long forcedEpoch) {
        Map<String, WitnessStatus> current = new TreeMap<>(poller);
        current.values().removeIf(status -> !SealQuorum.isCurrent(status, forcedEpoch));
        if (current.isEmpty()) {
            return EMPTY;
        }
        LogSummary evidence = SealQuorum.selectEvidence(current.values(), forcedEpoch);
        long committedPosition = findCommittedPosition(evidence, current.values(), forcedEpoch);
        List<Source> sources = current.entrySet().stream()
                .sorted(Comparator.comparingInt(entry -> rankWitness(context, entry.getKey(), entry.getValue())))
                .map(entry ->
                        Source.createUnfenced(entry.getKey(), entry.getValue().getLog()))
                .toList();
        return new CopyPlan(evidence, committedPosition, sources);
    }

    /** Prefers this node's site, and avoids the primary's, which may have failed with it. */
    private static int rankWitness(ShardContext context, String witness, WitnessStatus status) {
        boolean isInPrimarySite = context.getSite(witness)
                .equals(context.getSite(status.getPromise().getNode()));

        if (context.isInOwnSite(witness)) {
            return 0;
        }
        return isInPrimarySite ? 2 : 1;
    }

    /** Returns the last position of {@code evidence} that one of {@code statuses} shows to be committed. */
    static long findCommittedPosition(LogSummary evidence, Collection<WitnessStatus> statuses, long forcedEpoch) {
        long position = 0;
        for (WitnessStatus status : statuses) {
            if (SealQuorum.isCurrent(status, forcedEpoch)) {
                long commonPosition = LogSummaries.findCommonPosition(status.getLog(), evidence);
                position = Math.max(position, Math.min(status.getCommittedPosition(), commonPosition));
            }
        }
        return position;
    }

    boolean hasSource(String name) {
        return sources.stream().anyMatch(source -> source.name().equals(name));
    }
}
