package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.WitnessQuery;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.server.node.shard.ShardContext;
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

    private final ShardContext context;
    private final Scope scope;
    private final BiConsumer<String, WitnessStatus> onStatus;

    /** When each witness's last answered query was sent. */
    private final Map<String, Long> answeredAtMs = new TreeMap<>();

    private long firstAskedAtMs;
    private long lastAskedAtMs = ShardContext.NEVER_MS;

    /** {@code onStatus} gets each answer, with the witness's group. */
    OtherWitnessGroups(ShardContext context, Scope scope, BiConsumer<String, WitnessStatus> onStatus) {
        this.context = context;
        this.scope = scope;
        this.onStatus = onStatus;
    }

    /** Asks the witnesses outside {@code ownGroup}, unless it has just done so. */
    void pollWitnesses(String ownGroup) {
        long nowMs = context.getMonotonicMs();
        if (nowMs - lastAskedAtMs < POLL_INTERVAL_MS) {
            return;
        }
        firstAskedAtMs = nowMs - lastAskedAtMs > MAX_AGE_MS ? nowMs : firstAskedAtMs;
        lastAskedAtMs = nowMs;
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

    /** Returns how long the polls have gone on without a break. */
    long getPollDurationMs() {
        return lastAskedAtMs - firstAskedAtMs;
    }

    /** Returns the groups beside {@code ownGroup} of which fewer than two witnesses have recently answered. */
    List<String> listSilentGroups(String ownGroup) {
        long nowMs = context.getMonotonicMs();
        return listGroups(ownGroup).stream()
                .filter(group -> context.getWitnesses(group).stream()
                                .filter(witness ->
                                        nowMs - answeredAtMs.getOrDefault(witness, ShardContext.NEVER_MS) <= MAX_AGE_MS)
                                .count()
                        < WITNESS_QUORUM)
                .toList();
    }

    private List<String> listGroups(String ownGroup) {
        return context.getTopology().getProcesses(ProcessKind.WITNESS).stream()
                .map(ProcessSpec::witnessGroup)
                .distinct()
                .filter(group -> !group.equals(context.resolveWitnessGroup(ownGroup)))
                .toList();
    }
}
