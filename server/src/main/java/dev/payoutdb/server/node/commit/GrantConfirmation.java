package dev.payoutdb.server.node.commit;

import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.EpochGrant;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;

/**
 * Asks the coordinators whether a primary's grant is still theirs. A witness process that the primary does not know may have started
 * in a rollback, which the primary has outlived. So that process refuses the primary's appends, until the coordinators or
 * two witnesses have confirmed the grant after that process answered. See journal/epoch-ids.md.
 */
final class GrantConfirmation {
    private static final long RESEND_INTERVAL_MS = 250;
    private static final long REPLY_TIMEOUT_MS = 5_000;

    private final ShardContext context;
    private final Scope scope;
    private final EpochGrant grant;
    private long sentAtMs = ShardContext.NEVER_MS;
    private long confirmedRound;
    private long deniedRound;

    GrantConfirmation(ShardContext context, Scope scope, EpochGrant grant) {
        this.context = context;
        this.scope = scope;
        this.grant = grant;
    }

    /** Returns the last round after whose start the coordinators had the grant. */
    long getConfirmedRound() {
        return confirmedRound;
    }

    /** Returns whether the coordinators had another grant when they were last asked. */
    boolean isDenied() {
        return deniedRound > confirmedRound;
    }

    /** Reads the coordinators' grant for {@code round}, which has begun, unless a read was just sent. */
    void askCoordinators(long round) {
        if (context.getMonotonicMs() - sentAtMs < RESEND_INTERVAL_MS) {
            return;
        }
        sentAtMs = context.getMonotonicMs();
        CoordinatorRequest read = CoordinatorRequest.newBuilder()
                .setReadCluster(ReadCluster.newBuilder().setThroughQuorumWrite(true))
                .build();
        for (String coordinator : context.getProcessNames(ProcessKind.COORDINATOR)) {
            scope.request(
                    coordinator,
                    context.createMessage().setCoordinatorRequest(read),
                    REPLY_TIMEOUT_MS,
                    reply -> receiveRecord(
                            round,
                            reply.getCoordinatorReply()
                                    .getShardsOrDefault(context.shard(), ShardRecord.getDefaultInstance())),
                    () -> {});
        }
    }

    private void receiveRecord(long round, ShardRecord stored) {
        if (stored.getGrant().equals(grant)) {
            confirmedRound = Math.max(confirmedRound, round);
        } else {
            deniedRound = Math.max(deniedRound, round);
        }
    }
}
