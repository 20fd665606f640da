package dev.payoutdb.server.node.commit;

import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.MembershipVersion;
import dev.payoutdb.core.proto.ShardRecord;
import dev.payoutdb.core.proto.WitnessMember;
import dev.payoutdb.core.proto.WitnessMembership;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Memberships;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;

/**
 * Stores at the coordinators which witness processes a primary uses, before it counts them. A candidate gets them with
 * its epoch, so its seal intersects every commit quorum, whichever processes its own topology file leads it to. See
 * journal/witness-membership.md.
 */
final class WitnessRegistration {
    private static final long RESEND_INTERVAL_MS = 250;
    private static final long REPLY_TIMEOUT_MS = 5_000;

    private final ShardContext context;
    private final Scope scope;
    private final ShardRecord shardRecord;
    private final Runnable onRegistered;
    private WitnessMembership registered;
    private WitnessMembership requested;
    private long sequence;
    private long sentAtMs = ShardContext.NEVER_MS;
    private boolean refused;

    WitnessRegistration(ShardContext context, Scope scope, ShardRecord shardRecord, Runnable onRegistered) {
        this.context = context;
        this.scope = scope;
        this.shardRecord = shardRecord;
        this.onRegistered = onRegistered;
        registered = shardRecord.getMembership();
        requested = registered;
    }

    /** Returns the newest membership that the coordinators are known to have stored. */
    WitnessMembership getMembership() {
        return registered;
    }

    /** Returns whether a later epoch is taken, so that this one can register no further witness. */
    boolean isRefused() {
        return refused;
    }

    /**
     * Registers {@code members} unless they are registered, or repeats the request if it is due. A witness's {@code
     * reportedVersion} is ahead only if the coordinators have lost data, and is then superseded.
     */
    void registerMembers(List<WitnessMember> members, MembershipVersion reportedVersion) {
        boolean isWitnessAhead = Memberships.isNewer(reportedVersion, requested.getVersion())
                && reportedVersion.getEpoch() < shardRecord.getGrant().getEpoch();
        if (isWitnessAhead || !members.equals(requested.getMembersList())) {
            requested = WitnessMembership.newBuilder()
                    .setVersion(MembershipVersion.newBuilder()
                            .setEpoch(shardRecord.getGrant().getEpoch())
                            .setSequence(++sequence))
                    .addAllMembers(members)
                    .build();
            sentAtMs = ShardContext.NEVER_MS;
        }
        if (!refused
                && Memberships.isNewer(requested, registered)
                && context.getMonotonicMs() - sentAtMs >= RESEND_INTERVAL_MS) {
            sendRequest();
        }
    }

    private void sendRequest() {
        sentAtMs = context.getMonotonicMs();
        CoordinatorRequest request = CoordinatorRequest.newBuilder()
                .setRegisterWitnesses(shardRecord.toBuilder().setMembership(requested))
                .build();
        for (String coordinator : context.getProcessNames(ProcessKind.COORDINATOR)) {
            scope.request(
                    coordinator,
                    context.createMessage().setCoordinatorRequest(request),
                    REPLY_TIMEOUT_MS,
                    reply -> receiveRecord(reply.getCoordinatorReply()
                            .getShardsOrDefault(context.shard(), ShardRecord.getDefaultInstance())),
                    () -> {});
        }
    }

    private void receiveRecord(ShardRecord stored) {
        if (!stored.getGrant().equals(shardRecord.getGrant())) {
            refused = true;
        } else if (Memberships.isNewer(stored.getMembership(), registered)) {
            registered = stored.getMembership();
            onRegistered.run();
        }
    }
}
