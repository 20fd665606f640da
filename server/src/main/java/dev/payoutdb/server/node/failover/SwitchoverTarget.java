package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.SwitchoverOffer;
import dev.payoutdb.core.proto.SwitchoverProbe;
import dev.payoutdb.core.proto.SwitchoverProbeReply;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.StateListener;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The new primary's half of a planned switchover: it answers probes, and starts a candidacy at the offered end. */
public final class SwitchoverTarget implements StateListener {
    private final ShardContext context;
    private final FailureDetector detector;
    private final FailureDetector.Host host;
    private @Nullable SwitchoverOffer pendingOffer;

    public SwitchoverTarget(ShardContext context, FailureDetector detector, FailureDetector.Host host) {
        this.context = context;
        this.detector = detector;
        this.host = host;
    }

    public void receiveProbe(String primary, Envelope request) {
        context.send(
                primary,
                Protos.createReply(request)
                        .setSwitchoverProbeReply(SwitchoverProbeReply.newBuilder()
                                .setBlocker(findBlocker(request.getSwitchoverProbe())
                                        .orElse(""))
                                .setPosition(context.getState().getApplied().getPosition())
                                .setClockMs(context.getMonotonicMs())
                                .setIncarnation(context.messenger().getIncarnation())));
    }

    private Optional<String> findBlocker(SwitchoverProbe probe) {
        if (!isFollowing(probe.getEpoch()) || context.getState().getApplied().getEpoch() != probe.getEpoch()) {
            return Optional.of("it does not follow epoch=" + probe.getEpoch());
        }
        // Two files that disagree would otherwise pass the role back and forth.
        if (probe.getTrigger() == PromotionTrigger.PREFERRED_SITE && !context.isInPreferredSite(context.getName())) {
            return Optional.of("its topology file prefers another site");
        }
        return detector.prepareCandidacy(probe.getTrigger());
    }

    private boolean isFollowing(long epoch) {
        return host.isFollower() && host.getKnownEpoch() == epoch;
    }

    public void receiveOffer(SwitchoverOffer offer) {
        if (!isFollowing(offer.getEpoch())) {
            return;
        }
        if (!offer.hasDeadlineMs()) {
            detector.requestPromotion(createPlan(offer), offer.getEpoch());
        } else if (offer.getIncarnation() == context.messenger().getIncarnation()) {
            pendingOffer = offer;
            onApplied();
        }
    }

    @Override
    public void onApplied() {
        SwitchoverOffer offer = pendingOffer;
        if (offer == null || context.getState().getApplied().getPosition() < offer.getEndPosition()) {
            return;
        }
        pendingOffer = null;
        if (isFollowing(offer.getEpoch())) {
            context.getReplayPoint().advanceTo(offer.getEndPosition());
            detector.requestPromotion(createPlan(offer), offer.getEpoch(), offer.getDeadlineMs());
        }
    }

    private static PromotionPlan createPlan(SwitchoverOffer offer) {
        return new PromotionPlan(PromotionCause.SWITCHOVER, offer.getTrigger(), offer.getAttribution(), "");
    }
}
