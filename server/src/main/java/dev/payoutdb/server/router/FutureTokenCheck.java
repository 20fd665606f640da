package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.ReadCluster;
import dev.payoutdb.core.proto.ShardRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Tells a session token that no node has reached yet from one that names a record which does not exist. A client drops an invalid
 * token, so that verdict needs a proof: the record is beyond the confirmed primary's log, and no later epoch has been issued. The
 * primary alone cannot prove it, because after a forced failover the old witnesses still confirm the old epoch.
 */
final class FutureTokenCheck {
    private static final long COORDINATOR_TIMEOUT_MS = 1_000;
    private static final CoordinatorRequest READ_EPOCHS = CoordinatorRequest.newBuilder()
            .setReadCluster(ReadCluster.newBuilder().setThroughQuorumWrite(true).setAllShards(true))
            .build();

    private record ShardToken(int shard, List<LogPoint> points) {}

    /** The items of a batch share their token, and so one check. */
    private final Map<ShardToken, List<Consumer<Boolean>>> openChecks = new HashMap<>();

    private final NodeDirectory directory;
    private final ControlClient control;

    FutureTokenCheck(NodeDirectory directory, ControlClient control) {
        this.directory = directory;
        this.control = control;
    }

    /** Passes on {@code refusal}, or the verdict if one of {@code tokenPoints} does not exist. */
    void refineRefusal(int shard, List<LogPoint> tokenPoints, RouterError refusal, Consumer<RouterError> callback) {
        ShardToken token = new ShardToken(shard, tokenPoints);
        List<Consumer<Boolean>> waiters = openChecks.computeIfAbsent(token, _ -> new ArrayList<>());
        waiters.add(isInvalid -> callback.accept(isInvalid ? explainAbsence(token) : refusal));
        if (waiters.size() == 1) {
            checkToken(token, isInvalid -> {
                openChecks.remove(token);
                waiters.forEach(waiter -> waiter.accept(isInvalid));
            });
        }
    }

    /** An epoch that the shard lacks may be one that rolled-back disks have lost. */
    private RouterError explainAbsence(ShardToken token) {
        long ledgerEpoch = token.points().stream()
                .mapToLong(directory.getHistory(token.shard())::findLosingEpoch)
                .max()
                .orElse(0);
        return ledgerEpoch == 0
                ? RouterError.createInvalidToken(token.shard())
                : RouterError.createTokenLost(token.shard(), ledgerEpoch);
    }

    private void checkToken(ShardToken token, Consumer<Boolean> onVerdict) {
        directory.awaitPrimaryStatus(
                token.shard(),
                found -> found.filter(status -> isBeyondLog(token.points(), status))
                        .ifPresentOrElse(
                                status -> control.sendToCoordinator(
                                        READ_EPOCHS,
                                        COORDINATOR_TIMEOUT_MS,
                                        result -> onVerdict.accept(
                                                isNewestEpoch(result, token.shard(), status.getEpoch()))),
                                () -> onVerdict.accept(false)));
    }

    /** A shard that is not yet serving may still find that it was restored, and that the token is lost. */
    private static boolean isBeyondLog(List<LogPoint> tokenPoints, NodeStatus status) {
        return status.getPrimaryStatus().getState() == NodeStatus.ShardState.SERVING
                && tokenPoints.stream()
                        .anyMatch(point -> point.getEpoch() > status.getEpoch()
                                || (point.getEpoch() == status.getEpoch()
                                        && point.getPosition()
                                                > status.getApplied().getPosition()));
    }

    private static boolean isNewestEpoch(Result<CoordinatorReply> result, int shard, long epoch) {
        return result instanceof Result.Success<CoordinatorReply>(CoordinatorReply reply)
                && reply.getShardsOrDefault(shard, ShardRecord.getDefaultInstance())
                                .getGrant()
                                .getEpoch()
                        == epoch;
    }
}
