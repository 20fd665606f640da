package dev.payoutdb.server.node.failover;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.FetchReply;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.SwitchoverOffer;
import dev.payoutdb.core.proto.SwitchoverProbe;
import dev.payoutdb.core.proto.SwitchoverProbeReply;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.outbox.Outbox;
import dev.payoutdb.server.node.replication.FollowerTracker;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The old primary's half of a planned switchover. It probes the target while writes go on, and stops them only once that
 * target is nearly current and can start a candidacy. See journal/switchover.md.
 */
public final class Switchover {
    private static final Logger LOG = LoggerFactory.getLogger(Switchover.class);
    private static final long PROBE_INTERVAL_MS = 25;
    private static final long PROBE_TIMEOUT_MS = 2_500;
    /** Writes stop for about as long as the target lags. */
    private static final long MAX_LAG_MS = 1_500;
    /** A return can wait for a better moment. This covers a fetch's round trip between the regions. */
    private static final long MAX_RETURN_LAG_MS = 250;
    /** After writes have stopped, the time in which the target may start its candidacy. */
    private static final long OFFER_LIFETIME_MS = 2_000;
    /** After that, the time that its seal gets. */
    private static final long TAKEOVER_TIMEOUT_MS = 2_000;

    private final ShardContext context;
    private final CommitLog commitLog;
    private final FollowerTracker followers;
    private final Outbox outbox;
    private @Nullable Attempt attempt;
    private int expiredOfferCount;

    public Switchover(
            ShardContext context, Scope scope, CommitLog commitLog, FollowerTracker followers, Outbox outbox) {
        this.context = context;
        this.commitLog = commitLog;
        this.followers = followers;
        this.outbox = outbox;
        scope.onClose(this::completeAttempt);
    }

    /** Returns how often this epoch has stopped writes for a target that did not take over. */
    int getExpiredOfferCount() {
        return expiredOfferCount;
    }

    boolean isInProgress() {
        return attempt != null;
    }

    /** Returns whether new writes must wait for the next primary. */
    public boolean isDraining() {
        return attempt != null && attempt.offer.hasDeadlineMs();
    }

    /** Starts a switchover. {@code onResult} learns whether the target has taken over. */
    public void beginAttempt(PromotionTrigger trigger, PromotionRequest request, BiConsumer<Code, String> onResult) {
        String target = request.getTarget().isEmpty() ? followers.getStandby() : request.getTarget();
        if (attempt != null && attempt.isReturn() && !isDraining()) {
            attempt.abort("Another switchover takes precedence.");
        }
        if (attempt != null) {
            onResult.accept(Code.PRECONDITION_FAILED, "A switchover is already in progress.");
        } else if (!followers.isReachable(target)) {
            onResult.accept(
                    Code.PRECONDITION_FAILED,
                    "target=%s is not a reachable follower of shard=%d.".formatted(target, context.shard()));
        } else {
            attempt = new Attempt(target, createOffer(trigger, request.getAttribution()), onResult);
            attempt.startProbes();
        }
    }

    /** Offers the role to a {@code target} that cannot catch up from this node. As a candidate, it copies the gap from the witnesses. */
    void offerWithGap(PromotionTrigger trigger, String target, Attribution attribution) {
        context.send(target, context.createMessage().setSwitchoverOffer(createOffer(trigger, attribution)));
    }

    private SwitchoverOffer.Builder createOffer(PromotionTrigger trigger, Attribution attribution) {
        return SwitchoverOffer.newBuilder()
                .setEpoch(commitLog.getEpoch())
                .setTrigger(trigger)
                .setAttribution(attribution);
    }

    /** Runs when this node is deposed. The outbox stays stopped. */
    private void completeAttempt() {
        if (attempt != null) {
            attempt.scope.close();
            attempt.onResult.accept(
                    isDraining() ? Code.OK : Code.NOT_PRIMARY, isDraining() ? "" : "Another promotion came first.");
        }
    }

    private final class Attempt {
        private final Scope scope = context.createScope();
        private final String target;
        private final SwitchoverOffer.Builder offer;
        private final BiConsumer<Code, String> onResult;
        /** When each position was last the committed one. */
        private final NavigableMap<Long, Long> timesByPosition = new TreeMap<>();

        private String obstacle = "does not answer";
        private long timeoutAtMs = context.getMonotonicMs() + PROBE_TIMEOUT_MS;

        Attempt(String target, SwitchoverOffer.Builder offer, BiConsumer<Code, String> onResult) {
            this.target = target;
            this.offer = offer;
            this.onResult = onResult;
        }

        boolean isReturn() {
            return offer.getTrigger() == PromotionTrigger.PREFERRED_SITE;
        }

        void startProbes() {
            scope.repeat(PROBE_INTERVAL_MS, () -> {
                if (context.getMonotonicMs() >= timeoutAtMs) {
                    abort("target=%s %s.".formatted(target, obstacle));
                } else if (isDraining()) {
                    sendOffer();
                } else if (!followers.isReachable(target)) {
                    abort("target=%s has become unreachable.".formatted(target));
                } else {
                    sendProbe();
                }
            });
        }

        private void sendProbe() {
            long sentAtMs = context.getMonotonicMs();
            timesByPosition.put(context.getLog().getCommittedPosition(), sentAtMs);
            scope.request(
                    target,
                    context.createMessage()
                            .setSwitchoverProbe(SwitchoverProbe.newBuilder()
                                    .setEpoch(offer.getEpoch())
                                    .setTrigger(offer.getTrigger())),
                    PROBE_TIMEOUT_MS,
                    reply -> receiveProbeReply(reply.getSwitchoverProbeReply(), sentAtMs),
                    () -> {});
        }

        private void receiveProbeReply(SwitchoverProbeReply reply, long sentAtMs) {
            if (isDraining()) {
                return;
            }
            Map.Entry<Long, Long> reached = timesByPosition.floorEntry(reply.getPosition());
            if (reached == null || sentAtMs - reached.getValue() > (isReturn() ? MAX_RETURN_LAG_MS : MAX_LAG_MS)) {
                obstacle = "is %d log positions behind. Retry when it has caught up, or use a failover"
                        .formatted(context.getLog().getCommittedPosition() - reply.getPosition());
            } else if (!reply.getBlocker().isEmpty()) {
                obstacle = "cannot take over, because " + reply.getBlocker();
            } else if (isReturn() && context.getState().getHeader().hasPinnedBy()) {
                abort("An operator has pinned the primary.");
            } else {
                stopWrites(reply);
            }
        }

        private void stopWrites(SwitchoverProbeReply ready) {
            LOG.info("Switching over to target={}, trigger={}", target, offer.getTrigger());
            checkState(
                    ready.getPosition() <= commitLog.getEndPosition(),
                    "target=%s has position=%s, beyond its primary's end_position=%s",
                    target,
                    ready.getPosition(),
                    commitLog.getEndPosition());
            outbox.setDraining(true);
            commitLog.setDraining(true);
            // The target read its clock before now, so its deadline passes before writes resume.
            offer.setEndPosition(commitLog.getEndPosition())
                    .setIncarnation(ready.getIncarnation())
                    .setDeadlineMs(ready.getClockMs() + OFFER_LIFETIME_MS);
            timeoutAtMs = context.getMonotonicMs() + OFFER_LIFETIME_MS + TAKEOVER_TIMEOUT_MS;
            obstacle = "did not take over in time";
            sendOffer();
            commitLog.awaitAllApplied(scope.guard(() -> sendTail(ready.getPosition())));
        }

        private void sendOffer() {
            context.send(target, context.createMessage().setSwitchoverOffer(offer));
        }

        /** Sends the last chunks unasked, because the target's next fetch can be a round trip away. */
        private void sendTail(long afterPosition) {
            ShardLog log = context.getLog();
            if (afterPosition >= log.getBase().getPosition() && afterPosition < log.getCommittedPosition()) {
                context.send(
                        target,
                        context.createMessage()
                                .setFetchReply(FetchReply.newBuilder()
                                        .setResult(FetchReply.Result.CHUNKS)
                                        .setPrevious(context.getLogPoint(afterPosition))
                                        .setCommittedPosition(log.getCommittedPosition())
                                        .addAllChunks(log.read(
                                                afterPosition, log.getCommittedPosition(), context.getPageBytes()))));
            }
        }

        void abort(String message) {
            if (isDraining()) {
                expiredOfferCount++;
                LOG.warn("Resuming writes: {}", message);
                commitLog.setDraining(false);
            }
            scope.close();
            attempt = null;
            outbox.setDraining(false);
            onResult.accept(Code.PRECONDITION_FAILED, message);
        }
    }
}
