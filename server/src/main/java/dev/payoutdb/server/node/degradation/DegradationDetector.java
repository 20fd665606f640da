package dev.payoutdb.server.node.degradation;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.Degradation;
import dev.payoutdb.core.proto.PrimaryAnnouncement;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.SwitchoverRequest;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.failover.FailureDetector;
import dev.payoutdb.server.node.failover.PromotionPlan;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.protocol.Scope;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides when a follower takes the role from a primary that is alive, but slow or partly unreachable. It only starts the
 * ordinary switchover or failover, so no promise depends on it.
 */
public final class DegradationDetector {
    private static final Logger LOG = LoggerFactory.getLogger(DegradationDetector.class);
    private static final long IDLE_INTERVAL_MS = 400;
    private static final long ALERT_INTERVAL_MS = 100;

    /** Keeps the probes out of phase with a CPU quota's period. */
    private static final long JITTER_MS = 100;

    private static final long MAX_SWITCHOVER_LAG_MS = 1_500;
    private static final long SWITCHOVER_TIMEOUT_MS = 1_500;
    private static final long OUTAGE_SWITCHOVER_TIMEOUT_MS = 500;
    private static final long FIRST_RETRY_DELAY_MS = 5_000;
    private static final long MAX_RETRY_DELAY_MS = 300_000;

    /** How long a slow primary must be fast before {@code status} stops naming it. */
    private static final long REPORT_RETENTION_MS = 2_000;

    /** The follower that the detector belongs to. */
    public interface Host {
        Optional<String> findPrimary();

        PrimaryAnnouncement getAnnouncement();
    }

    private final ShardContext context;
    private final Scope scope;
    private final Host host;

    private final FailureDetector failureDetector;
    private final CommitProbe probe;
    private EpochState state = new EpochState(0, 0);
    private Degradation status = Degradation.getDefaultInstance();
    private long eligibleAtMs = ShardContext.NEVER_MS;

    /** What the detector remembers about one primary. */
    private static final class EpochState {
        final long epoch;
        final long observedAtMs;
        long diagnosedAtMs;
        long blockedAtMs;
        long reportedAtMs = ShardContext.NEVER_MS;
        long nextSwitchoverAtMs;
        long retryDelayMs = FIRST_RETRY_DELAY_MS;
        long switchoverRequestedAtMs = ShardContext.NEVER_MS;
        long failoverRequestedAtMs = ShardContext.NEVER_MS;
        Diagnosis.@Nullable Kind kind;

        /** An announced position that this follower has not committed yet, or has just committed. */
        long awaitedPosition;

        long awaitedSinceMs;

        EpochState(long epoch, long nowMs) {
            this.epoch = epoch;
            observedAtMs = nowMs;
            diagnosedAtMs = nowMs;
            blockedAtMs = nowMs;
            nextSwitchoverAtMs = nowMs;
        }
    }

    public DegradationDetector(ShardContext context, Scope scope, Host host, FailureDetector failureDetector) {
        this.context = context;
        this.scope = scope;
        this.host = host;

        this.failureDetector = failureDetector;
        probe = new CommitProbe(context, scope);
    }

    public void start() {
        scheduleProbe(ALERT_INTERVAL_MS);
    }

    /** Returns whether this follower would be a healthy primary. */
    public boolean isEligible() {
        return context.getMonotonicMs() - eligibleAtMs <= 3 * IDLE_INTERVAL_MS;
    }

    public Degradation getStatus() {
        return state.epoch == host.getAnnouncement().getEpoch() ? status : Degradation.getDefaultInstance();
    }

    private void scheduleProbe(long intervalMs) {
        long delayMs = intervalMs + context.environment().random().nextLong(JITTER_MS);
        long dueAtMs = context.getMonotonicMs() + delayMs;
        scope.schedule(delayMs, () -> {
            if (host.findPrimary().isEmpty()) {
                scheduleProbe(IDLE_INTERVAL_MS);
            } else {
                probe.startRound(host.getAnnouncement().getWitnessGroup(), dueAtMs, this::evaluateRound);
            }
        });
    }

    private void evaluateRound() {
        long nowMs = context.getMonotonicMs();
        PrimaryAnnouncement announcement = host.getAnnouncement();
        if (announcement.getEpoch() != state.epoch) {
            state = new EpochState(announcement.getEpoch(), nowMs);
        }
        if (context.getLog().getCommittedPosition() >= state.awaitedPosition) {
            state.awaitedPosition = announcement.getHealth().getCommittedPosition();
            state.awaitedSinceMs = nowMs;
        }
        if (nowMs - state.reportedAtMs > REPORT_RETENTION_MS) {
            status = Degradation.getDefaultInstance();
        }
        PrimaryHealthCheck healthCheck = new PrimaryHealthCheck(
                context,
                host.findPrimary().orElseThrow(),
                announcement,
                probe,
                nowMs - state.awaitedSinceMs > MAX_SWITCHOVER_LAG_MS);
        eligibleAtMs = healthCheck.findIneligibility().isEmpty() && !healthCheck.isFollowerSlower()
                ? nowMs
                : ShardContext.NEVER_MS;
        Optional<Diagnosis> diagnosis = healthCheck.diagnose();
        scheduleProbe(
                diagnosis.isPresent() || context.observers().isSilenceReported()
                        ? ALERT_INTERVAL_MS
                        : IDLE_INTERVAL_MS);
        if (diagnosis.isEmpty() || diagnosis.get().kind() != state.kind) {
            state.kind = diagnosis.map(Diagnosis::kind).orElse(null);
            state.diagnosedAtMs = nowMs;
            state.blockedAtMs = nowMs;
        }
        diagnosis.ifPresent(found -> handleDiagnosis(found, healthCheck, nowMs));
    }

    private void handleDiagnosis(Diagnosis diagnosis, PrimaryHealthCheck healthCheck, long nowMs) {
        boolean slow = diagnosis.kind() == Diagnosis.Kind.SLOW;
        // An observer's report already covers a timeout, unless a blocker has ended since, as when a partition heals.
        long holdMs = slow || state.blockedAtMs > state.diagnosedAtMs ? computeSlowTimeoutMs() : 0;
        Degradation.Builder report = findBlockers(diagnosis, healthCheck);
        if (!report.getShardBlocker().isEmpty() || !report.getFollowerBlocker().isEmpty()) {
            state.blockedAtMs = nowMs;
        } else {
            // A new primary has its heaviest work first.
            long startedAtMs = Math.max(state.blockedAtMs, state.observedAtMs + holdMs * 3 / 2);
            long dueAtMs =
                    startedAtMs + holdMs + healthCheck.computeRank() * context.getSetting(Setting.CANDIDATE_BACKOFF_MS);
            if (nowMs >= dueAtMs && !(slow && healthCheck.isRecovering())) {
                takeRole(diagnosis, healthCheck, nowMs).ifPresent(report::setFollowerBlocker);
            }
        }
        if (!slow
                || nowMs - state.diagnosedAtMs >= holdMs
                || !status.getFinding().isEmpty()) {
            state.reportedAtMs = nowMs;
            status = report.build();
        }
    }

    /** An operator who raises the failure timeout expects long pauses, so this timeout grows in proportion. */
    private long computeSlowTimeoutMs() {
        long timeoutMs = context.getSetting(Setting.SLOW_PRIMARY_TIMEOUT_MS);
        return Math.max(
                timeoutMs,
                timeoutMs
                        * context.getSetting(Setting.FAILURE_TIMEOUT_MS)
                        / Setting.FAILURE_TIMEOUT_MS.getDefaultValue());
    }

    /** The backoff does not prolong an outage, because the quarantine alone limits the moves then. */
    private Degradation.Builder findBlockers(Diagnosis diagnosis, PrimaryHealthCheck healthCheck) {
        Degradation.Builder report = Degradation.newBuilder()
                .setFinding(diagnosis.description())
                .setOutage(diagnosis.outage())
                .setShardBlocker(diagnosis.shardBlocker())
                .setFollowerBlocker(healthCheck.findIneligibility().orElse(diagnosis.followerBlocker()));
        boolean inBackoff = healthCheck.announcement().getHealth().getBackoffMs() > 0;
        if (inBackoff && !diagnosis.outage()) {
            report.setShardBlocker("the role has moved for such a reason only a short time ago");
        } else if (healthCheck.isQuarantined() && (inBackoff || !diagnosis.outage())) {
            report.setFollowerBlocker("is quarantined");
        }
        return report;
    }

    /** Takes the next step that is due: first a switchover, and then a failover. Returns why neither is possible. */
    private Optional<String> takeRole(Diagnosis diagnosis, PrimaryHealthCheck healthCheck, long nowMs) {
        Attribution attribution = Attribution.newBuilder()
                .setActor(context.getName())
                .setReason(diagnosis.description())
                .build();
        boolean lags = healthCheck.isFollowerLagging();
        if (!lags && nowMs >= state.nextSwitchoverAtMs) {
            LOG.warn("Asking primary={} for a switchover: {}", healthCheck.primary(), diagnosis.description());
            state.switchoverRequestedAtMs = nowMs;
            state.nextSwitchoverAtMs = nowMs + state.retryDelayMs;
            state.retryDelayMs = Math.min(2 * state.retryDelayMs, MAX_RETRY_DELAY_MS);
            context.send(
                    healthCheck.primary(),
                    context.createMessage()
                            .setSwitchoverRequest(SwitchoverRequest.newBuilder()
                                    .setEpoch(state.epoch)
                                    .setAttribution(attribution)));
        }
        if (nowMs - state.switchoverRequestedAtMs
                < (diagnosis.outage() ? OUTAGE_SWITCHOVER_TIMEOUT_MS : SWITCHOVER_TIMEOUT_MS)) {
            return Optional.empty();
        }
        Optional<String> blocker = healthCheck.findFailoverBlocker().filter(_ -> !diagnosis.outage());
        if (blocker.isEmpty() && nowMs - state.failoverRequestedAtMs >= FIRST_RETRY_DELAY_MS) {
            LOG.warn("Failing over from primary={}: {}", healthCheck.primary(), diagnosis.description());
            state.failoverRequestedAtMs = nowMs;
            failureDetector.requestPromotion(
                    new PromotionPlan(PromotionCause.AUTOMATIC_FAILOVER, PromotionTrigger.DEGRADED, attribution, ""),
                    state.epoch);
        }
        return blocker.map(
                reason -> (lags ? "lags too far for a switchover, and " : "got no switchover, and ") + reason);
    }
}
