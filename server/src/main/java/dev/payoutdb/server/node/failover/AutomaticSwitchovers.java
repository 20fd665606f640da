package dev.payoutdb.server.node.failover;

import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.Placement;
import dev.payoutdb.core.proto.PromotionRequest;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.SwitchoverRequest;
import dev.payoutdb.core.proto.UnreadOutage;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.WitnessLink;
import dev.payoutdb.server.node.commit.WitnessQuorum;
import dev.payoutdb.server.node.replication.FollowerTracker;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.Scope;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** The switchovers that a primary starts by itself: before it stops, from a damaged state, and to the preferred site. */
public final class AutomaticSwitchovers {
    private static final long RETURN_CHECK_INTERVAL_MS = 500;
    private static final long RETURN_RETRY_INTERVAL_MS = 5_000;

    private final ShardContext context;
    private final Scope scope;
    private final Switchover switchover;
    private final FollowerTracker followers;
    private final WitnessQuorum quorum;
    private long startedAtMs;
    private long returnRetryAtMs = ShardContext.NEVER_MS;
    private String returnFailure = "";
    private int failedReturnCount;
    private boolean leavingDamagedState;

    public AutomaticSwitchovers(
            ShardContext context, Scope scope, Switchover switchover, FollowerTracker followers, WitnessQuorum quorum) {
        this.context = context;
        this.scope = scope;
        this.switchover = switchover;
        this.followers = followers;
        this.quorum = quorum;
    }

    public void startReturnChecks() {
        startedAtMs = context.getMonotonicMs();
        scope.repeat(RETURN_CHECK_INTERVAL_MS, this::returnIfDue);
    }

    /** Switches over to {@code follower}, which has found this primary degraded. */
    public void receiveRequest(String follower, SwitchoverRequest request) {
        if (request.getEpoch() == context.getState().getApplied().getEpoch()) {
            switchover.beginAttempt(
                    PromotionTrigger.DEGRADED,
                    PromotionRequest.newBuilder()
                            .setTarget(follower)
                            .setAttribution(request.getAttribution())
                            .build(),
                    (_, _) -> {});
        }
    }

    private void switchOver(PromotionTrigger trigger, String target, String reason, Consumer<String> onFailure) {
        switchover.beginAttempt(
                trigger,
                PromotionRequest.newBuilder()
                        .setTarget(target)
                        .setAttribution(createAttribution(reason))
                        .build(),
                (code, message) -> {
                    if (code == Code.PRECONDITION_FAILED) {
                        onFailure.accept(message);
                    }
                });
    }

    private Attribution createAttribution(String reason) {
        return Attribution.newBuilder()
                .setActor(context.getName())
                .setReason(reason)
                .build();
    }

    /**
     * Offers the role to each successor that can catch up from the log. If none takes it, the most advanced one copies its gap from the
     * witnesses, because a damaged state cannot give a snapshot.
     */
    public void leaveDamagedState(String reason) {
        if (leavingDamagedState) {
            return;
        }
        leavingDamagedState = true;

        offerInTurn(
                PromotionTrigger.DAMAGED_STATE,
                reason,
                nodes -> nodes.filter(this::canCatchUpFromLog).findFirst(),
                new HashSet<>(),
                () -> {
                    leavingDamagedState = false;
                    // Under manual sign-off a gap stops payments, so lag alone is waited out.
                    if (context.getTopology().isManualSignOff()
                            && getReachableSuccessors().allMatch(this::canCatchUpFromLog)) {
                        return;
                    }
                    getReachableSuccessors()
                            .max(Comparator.comparingLong(this::getDurablePosition))
                            .ifPresent(target -> switchover.offerWithGap(
                                    PromotionTrigger.DAMAGED_STATE, target, createAttribution(reason)));
                });
    }

    /**
     * Offers the role to each follower in turn, and runs {@code onFailure} if none takes it. Those in this site come
     * first, so that latency and a pin stay as they are.
     */
    public void leaveForShutdown(Runnable onFailure) {
        offerInTurn(
                PromotionTrigger.SHUTDOWN,
                "The primary is stopping",
                nodes -> nodes.max(Comparator.comparing(followers::isEligible).thenComparing(context::isInOwnSite)),
                new HashSet<>(),
                onFailure);
    }

    /** {@code selectTarget} chooses among the reachable successors that are not in {@code triedNodes}. */
    private void offerInTurn(
            PromotionTrigger trigger,
            String reason,
            Function<Stream<String>, Optional<String>> selectTarget,
            Set<String> triedNodes,
            Runnable onFailure) {
        Runnable offerToNext = () -> offerInTurn(trigger, reason, selectTarget, triedNodes, onFailure);
        if (switchover.isInProgress()) {
            scope.schedule(RETURN_CHECK_INTERVAL_MS, offerToNext);
            return;
        }
        selectTarget
                .apply(getReachableSuccessors().filter(node -> !triedNodes.contains(node)))
                .ifPresentOrElse(
                        target -> {
                            triedNodes.add(target);
                            switchOver(trigger, target, reason, _ -> offerToNext.run());
                        },
                        onFailure);
    }

    private long getDurablePosition(String follower) {
        return followers.getReport(follower).getDurable().getPosition();
    }

    private boolean canCatchUpFromLog(String follower) {
        return getDurablePosition(follower) >= context.getLog().getBase().getPosition();
    }

    private Stream<String> getReachableSuccessors() {
        return context.getSuccessors(context.getName()).stream().filter(followers::isReachable);
    }

    private void returnIfDue() {
        if (context.isInPreferredSite(context.getName())
                || findReturnBlocker().isPresent()
                || switchover.isInProgress()
                || context.getMonotonicMs() < returnRetryAtMs) {
            return;
        }
        List<String> targets = getReturnTargets();
        switchOver(
                PromotionTrigger.PREFERRED_SITE,
                targets.get(failedReturnCount % targets.size()),
                "The role returns to the preferred site",
                failure -> {
                    failedReturnCount++;
                    returnFailure = failure;
                    returnRetryAtMs = context.getMonotonicMs()
                            + ReturnBackoff.scaleDelayMs(RETURN_RETRY_INTERVAL_MS, switchover.getExpiredOfferCount());
                });
    }

    private List<String> getReturnTargets() {
        return getReachableSuccessors()
                .filter(context::isInPreferredSite)
                .filter(followers::isEligible)
                .toList();
    }

    private Optional<String> findReturnBlocker() {
        if (context.getState().getHeader().hasPinnedBy()) {
            return Optional.of("An operator has pinned the primary.");
        } else if (!context.getState().getLedgers().areAllSignedOff()) {
            return Optional.of("A ledger is not signed off.");
        } else if (context.getState().getHeader().getBank().getUnreadOutage() == UnreadOutage.SHORT_OUTAGE) {
            return Optional.of(
                    "The shard is reading the bank's log after an outage, and a new primary would start again.");
        } else if (followers.isDeclaredLost(context.getPreferredSite())) {
            return Optional.of("The preferred site is declared lost.");
        } else if (getReturnTargets().isEmpty()) {
            return Optional.of("The preferred site has no reachable, healthy node outside quarantine.");
        } else if (!quorum.getLinks().stream()
                .map(WitnessLink::getHealth)
                .allMatch(witness -> witness.getReachable() && witness.getReadmitted())) {
            return Optional.of("Not all three witnesses are readmitted.");
        }
        long delayMs = ReturnBackoff.computeDelayMs(
                context.getSetting(Setting.RETURN_DELAY_MS),
                context.getState().getLedgers().getAll().stream()
                        .map(Ledger::getStart)
                        .toList());
        return context.getMonotonicMs() - startedAtMs < delayMs
                ? Optional.of("The return is due %d s after the promotion.".formatted(delayMs / 1_000))
                : Optional.empty();
    }

    public Placement getPlacement() {
        Placement.Builder placement = Placement.newBuilder().setPreferredSite(context.getPreferredSite());
        if (context.getState().getHeader().hasPinnedBy()) {
            placement.setPinnedBy(context.getState().getHeader().getPinnedBy());
        }
        if (!context.isInPreferredSite(context.getName())) {
            placement.setReturnBlocker(findReturnBlocker().orElse(returnFailure));
        }
        return placement.build();
    }
}
