package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.LogSummary;
import dev.payoutdb.core.proto.LogSummaryQuery;
import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.LogSummaries;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Asks the witness groups that the coordinators' record does not name. If the coordinators have lost data, only those
 * witnesses can tell that a forced failover has moved the shard to them.
 */
final class OtherWitnessGroups {
    private static final long POLL_INTERVAL_MS = 250;
    private static final long MAX_AGE_MS = 2_000;
    private static final int WITNESS_QUORUM = 2;

    /** A running witness answers within this time, so that nothing which stands in for its answer overtakes it. */
    private static final long ANSWER_TIME_MS = 1_000;

    private record NodeAnswer(LogSummary log, long askedAtMs) {}

    private final ShardContext context;
    private final Scope scope;
    private final BiConsumer<String, WitnessStatus> onStatus;

    /** When each witness's last answered query was sent. */
    private final Map<String, Long> answeredAtMs = new TreeMap<>();

    private final Map<String, NodeAnswer> nodeAnswers = new TreeMap<>();
    private long firstAskedAtMs;
    private long lastAskedAtMs = ShardContext.NEVER_MS;

    /** {@code onStatus} gets each answer, with the witness's group. */
    OtherWitnessGroups(ShardContext context, Scope scope, BiConsumer<String, WitnessStatus> onStatus) {
        this.context = context;
        this.scope = scope;
        this.onStatus = onStatus;
    }

    /** Asks the witnesses outside {@code ownGroup} and the other nodes, unless it has just done so. */
    void pollWitnesses(String ownGroup) {
        long nowMs = context.getMonotonicMs();
        if (nowMs - lastAskedAtMs < POLL_INTERVAL_MS || listGroups(ownGroup).isEmpty()) {
            return;
        }
        firstAskedAtMs = nowMs - lastAskedAtMs > MAX_AGE_MS ? nowMs : firstAskedAtMs;
        lastAskedAtMs = nowMs;
        for (String node : context.getPeerNodes()) {
            scope.request(
                    node,
                    context.createMessage().setLogSummaryQuery(LogSummaryQuery.getDefaultInstance()),
                    MAX_AGE_MS,
                    reply -> nodeAnswers.merge(
                            node,
                            new NodeAnswer(reply.getLogSummary(), nowMs),
                            (old, latest) -> old.askedAtMs() > nowMs ? old : latest),
                    () -> {});
        }
        for (String group : listGroups(ownGroup)) {
            for (String witness : context.getWitnesses(group)) {
                scope.request(
                        witness,
                        context.createMessage()
                                .setWitnessQuery(WitnessQuery.newBuilder().setWitnessGroup(group)),
                        MAX_AGE_MS,
                        reply -> {
                            answeredAtMs.merge(witness, nowMs, Math::max);
                            onStatus.accept(group, reply.getWitnessStatus());
                        },
                        () -> {});
            }
        }
    }

    boolean haveHadTime() {
        return lastAskedAtMs - firstAskedAtMs >= ANSWER_TIME_MS;
    }

    /** Returns the other nodes that may have had an epoch after {@code highestEpoch}. An empty one may have lost it. */
    List<String> listUnverifiedNodes(long highestEpoch) {
        return context.getPeerNodes().stream()
                .filter(node -> {
                    NodeAnswer answer = nodeAnswers.get(node);
                    return answer == null
                            || !isRecent(answer.askedAtMs())
                            || answer.log().getEndPosition() == 0
                            || LogSummaries.getEpochAt(
                                            answer.log(), answer.log().getEndPosition())
                                    > highestEpoch;
                })
                .toList();
    }

    /** Returns the groups beside {@code ownGroup} of which fewer than two witnesses have recently answered. */
    List<String> listSilentGroups(String ownGroup) {
        return listGroups(ownGroup).stream()
                .filter(group -> context.getWitnesses(group).stream()
                                .filter(witness -> !isSilent(witness))
                                .count()
                        < WITNESS_QUORUM)
                .toList();
    }

    boolean isSilent(String witness) {
        return !isRecent(answeredAtMs.getOrDefault(witness, ShardContext.NEVER_MS));
    }

    private boolean isRecent(long timeMs) {
        return context.getMonotonicMs() - timeMs <= MAX_AGE_MS;
    }

    private List<String> listGroups(String ownGroup) {
        return context.listWitnessGroups().stream()
                .filter(group -> !group.equals(context.resolveWitnessGroup(ownGroup)))
                .toList();
    }
}
