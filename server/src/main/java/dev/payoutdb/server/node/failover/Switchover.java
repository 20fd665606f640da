package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.SwitchoverOffer;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.outbox.Outbox;
import dev.payoutdb.server.node.replication.FollowerTracker;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.function.BiConsumer;

/** The old primary's half of a planned switchover: it stops writing, lets the target catch up, and makes the offer. */
public final class Switchover {
    private static final long CHECK_INTERVAL_MS = 20;
    private static final long CATCH_UP_TIMEOUT_MS = 3_000;
    private static final long TAKEOVER_TIMEOUT_MS = 3_000;

    /** A target that is further behind would keep writes stopped for too long. */
    private static final long MAX_LAG_POSITIONS = 200_000;

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final FollowerTracker followers;
    private final Outbox outbox;
    private boolean draining;

    public Switchover(
            ShardContext context, Scope scope, CommitLog commitLog, FollowerTracker followers, Outbox outbox) {
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.followers = followers;
        this.outbox = outbox;
    }

    /** Returns whether new writes must wait for the next primary. */
    public boolean isDraining() {
        return draining;
    }

    /** Starts a switchover. {@code onResult} learns whether the offer was made. */
    public void begin(PromotionRequest request, BiConsumer<Code, String> onResult) {
        String target = request.getTarget().isEmpty() ? followers.getStandby() : request.getTarget();
        if (draining) {
            onResult.accept(Code.PRECONDITION_FAILED, "A switchover is already in progress.");
        } else if (!followers.isReachable(target)) {
            onResult.accept(
                    Code.PRECONDITION_FAILED,
                    "target=%s is not a reachable follower of shard=%d.".formatted(target, context.shard()));
        } else if (getLag(target) > MAX_LAG_POSITIONS) {
            onResult.accept(Code.PRECONDITION_FAILED, describeLag(target));
        } else {
            setDraining(true);
            offerWhenCaughtUp(request, target, context.getMonotonicMs() + CATCH_UP_TIMEOUT_MS, onResult);
        }
    }

    private void offerWhenCaughtUp(
            PromotionRequest request, String target, long deadlineMs, BiConsumer<Code, String> onResult) {
        if (getLag(target) == 0) {
            context.send(
                    target,
                    context.createMessage()
                            .setSwitchoverOffer(SwitchoverOffer.newBuilder()
                                    .setEpoch(commitLog.getEpoch())
                                    .setAttribution(request.getAttribution())));
            scope.schedule(TAKEOVER_TIMEOUT_MS, () -> setDraining(false));
            onResult.accept(Code.OK, "");
        } else if (context.getMonotonicMs() >= deadlineMs) {
            setDraining(false);
            onResult.accept(Code.PRECONDITION_FAILED, describeLag(target));
        } else {
            scope.schedule(CHECK_INTERVAL_MS, () -> offerWhenCaughtUp(request, target, deadlineMs, onResult));
        }
    }

    private long getLag(String target) {
        return commitLog.getEndPosition()
                - followers.getReport(target).getDurable().getPosition();
    }

    private String describeLag(String target) {
        return "target=%s is %d log positions behind. Retry when it has caught up, or use a failover."
                .formatted(target, getLag(target));
    }

    private void setDraining(boolean draining) {
        this.draining = draining;
        outbox.setDraining(draining);
    }
}
