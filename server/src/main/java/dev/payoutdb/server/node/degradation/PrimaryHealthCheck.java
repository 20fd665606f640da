package dev.payoutdb.server.node.degradation;

import dev.payoutdb.core.proto.HeartbeatStatistics;
import dev.payoutdb.core.proto.PrimaryAnnouncement;
import dev.payoutdb.core.proto.PrimaryHealth;
import dev.payoutdb.core.proto.ReachabilityReport;
import dev.payoutdb.core.proto.WitnessStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** The rules by which a follower judges the primary and itself at one instant. See journal/degraded-primaries.md. */
record PrimaryHealthCheck(
        ShardContext context,
        String primary,
        PrimaryAnnouncement announcement,
        CommitProbe probe,
        boolean isFollowerLagging) {

    /** TCP's third retransmission ends an outage of just under 1 s only after 1.4 s and three round trips. */
    private static final long MIN_UNREACHABLE_MS = 2_000;

    /**
     * Applies while a relay or another router reaches the primary. That hides the cut from clients, and an overloaded router
     * reports the same silence, so only a lasting one is worth a switchover.
     */
    private static final long MIN_PARTIAL_CUT_MS = 10_000;

    private static final int SLOW_FACTOR = 2;
    private static final long SLOW_MARGIN_MS = 20;

    /** Returns the first finding that permits a move, or else the first. */
    Optional<Diagnosis> diagnose() {
        // A silent or sealed primary is for the failure detector.
        if (probe.getStatuses().isEmpty()
                || probe.getStatuses().stream()
                        .allMatch(status -> status.getSilenceMs() >= context.getSetting(Setting.FAILURE_TIMEOUT_MS))
                || probe.getStatuses().stream()
                        .anyMatch(status -> status.getPromise().getEpoch() != announcement.getEpoch())) {
            return Optional.empty();
        }
        return Stream.of(findGatewayCut(), findRouterCut(), findSlowness())
                .flatMap(Optional::stream)
                .min(Comparator.comparing(diagnosis -> !diagnosis.shardBlocker().isEmpty()
                        || !diagnosis.followerBlocker().isEmpty()));
    }

    /** Returns why this follower would be a degraded primary itself. */
    Optional<String> findIneligibility() {
        if (probe.getStatuses().isEmpty()) {
            return Optional.of("does not reach two witnesses");
        }
        if (probe.getDurationMs() > context.getSetting(Setting.SLOW_COMMIT_MS)) {
            return Optional.of("would commit slowly too");
        }
        if (context.getState().isReloading()
                || context.stateMachine().findDamage().isPresent()) {
            return Optional.of("is reloading its state");
        }
        List<String> missing = listMissing(ProcessKind.ROUTER);
        if (missing.isEmpty()
                && context.observers().listConnected(ProcessKind.GATEWAY).isEmpty()) {
            missing = listMissing(ProcessKind.GATEWAY);
        }
        return missing.isEmpty() ? Optional.empty() : Optional.of("is cut off from " + String.join(", ", missing));
    }

    /** Returns whether this follower would commit more slowly than the primary, and than its distance explains. */
    boolean isFollowerSlower() {
        return probe.getDurationMs() > context.getSetting(Setting.SLOW_COMMIT_MS) / 2
                && isMuchSlower(probe.getDurationMs(), getWitnessedValue(HeartbeatStatistics::getDurationMs));
    }

    /** Returns whether the newest heartbeat was fast, which the statistics of a whole second show only later. */
    boolean isRecovering() {
        return !isSlow(getWitnessedValue(HeartbeatStatistics::getLatestDurationMs));
    }

    /** Returns why a failover would stop payments that the primary still makes. */
    Optional<String> findFailoverBlocker() {
        PrimaryHealth health = announcement.getHealth();
        if (health.getManualSignOff()) {
            return Optional.of("a failover would stop payments until a sign-off");
        }
        return health.getEvidenceOnly()
                ? Optional.of("a failover could leave payouts without their bodies")
                : Optional.empty();
    }

    /** Returns the number of eligible followers that go first. Those in the primary's site do. */
    int computeRank() {
        List<String> candidates = context.getSuccessors(primary).stream()
                .filter(node -> node.equals(context.getName())
                        || announcement.getHealth().getEligibleNodesList().contains(node))
                .sorted(Comparator.comparing(node -> !context.getSite(node).equals(context.getSite(primary))))
                .toList();
        return isQuarantined() ? candidates.size() : candidates.indexOf(context.getName());
    }

    boolean isQuarantined() {
        return announcement.getHealth().getQuarantinedNodesList().contains(context.getName());
    }

    private Optional<Diagnosis> findGatewayCut() {
        List<String> silent =
                context.observers().listReporting(ProcessKind.GATEWAY, report -> showsCut(report, MIN_UNREACHABLE_MS));
        if (silent.isEmpty()
                || !silent.equals(context.observers().listConnected(ProcessKind.GATEWAY))
                || !listMissing(ProcessKind.GATEWAY).isEmpty()) {
            return Optional.empty();
        }
        return Optional.of(new Diagnosis(Diagnosis.Kind.UNREACHABLE, describeCut(silent), true, "", ""));
    }

    private Optional<Diagnosis> findRouterCut() {
        int routerCount = context.observers().listConnected(ProcessKind.ROUTER).size()
                + listMissing(ProcessKind.ROUTER).size();
        boolean outage = context.observers()
                        .listReporting(
                                ProcessKind.ROUTER,
                                report -> showsCut(report, MIN_UNREACHABLE_MS) && !report.getRelayed())
                        .size()
                == routerCount;
        long minSilenceMs = outage ? MIN_UNREACHABLE_MS : MIN_PARTIAL_CUT_MS;
        List<String> silent =
                context.observers().listReporting(ProcessKind.ROUTER, report -> showsCut(report, minSilenceMs));
        if (silent.isEmpty()) {
            return Optional.empty();
        }
        boolean mayMove = context.isInOwnSite(primary) || 2 * silent.size() >= routerCount;
        return Optional.of(new Diagnosis(
                Diagnosis.Kind.UNREACHABLE,
                describeCut(silent),
                outage,
                "",
                mayMove ? "" : "is in another site, and most routers reach the primary"));
    }

    private boolean showsCut(ReachabilityReport report, long minSilenceMs) {
        long timeoutMs = Math.max(minSilenceMs, context.getSetting(Setting.FAILURE_TIMEOUT_MS) * 4 / 3);
        return report.getEpoch() == announcement.getEpoch() && report.getSilenceMs() >= timeoutMs;
    }

    private static String describeCut(List<String> observers) {
        return "The primary does not answer %s.".formatted(String.join(", ", observers));
    }

    /** Returns the observers of {@code kind} that the primary is connected to, and this follower is not. */
    private List<String> listMissing(ProcessKind kind) {
        List<String> missing = new ArrayList<>(context.getProcessNames(kind));
        missing.retainAll(announcement.getHealth().getObserversList());
        missing.removeAll(context.observers().listConnected(kind));
        return missing;
    }

    private Optional<Diagnosis> findSlowness() {
        long durationMs = getWitnessedValue(HeartbeatStatistics::getDurationMs);
        if (!isSlow(durationMs)) {
            return Optional.empty();
        }
        long othersMs = getWitnessedValue(HeartbeatStatistics::getOtherShardsDurationMs);
        String shardBlocker = "";
        // A follower that keeps up writes the same load, so its fast disk shows that the primary's is faulty.
        boolean hasFaultyDisk = announcement.getHealth().getDiskSlow() && !isFollowerLagging;
        if (!hasFaultyDisk
                && probe.getStatuses().stream()
                        .anyMatch(status -> status.getHeartbeats().getHot())) {
            shardBlocker = "the load would slow another node too";
        } else if (othersMs > context.getSetting(Setting.SLOW_COMMIT_MS) / 2 || durationMs < SLOW_FACTOR * othersMs) {
            shardBlocker = "most other shards are slow too";
        }
        return Optional.of(new Diagnosis(
                Diagnosis.Kind.SLOW,
                "Two witnesses see the primary commit slowly.",
                false,
                shardBlocker,
                isMuchSlower(durationMs, probe.getDurationMs()) ? "" : "would commit slowly too"));
    }

    /** A follower in the primary's site is as far from the witnesses, so its own duration shows what is normal. */
    private boolean isSlow(long durationMs) {
        return durationMs > context.getSetting(Setting.SLOW_COMMIT_MS)
                || (context.isInOwnSite(primary) && isMuchSlower(durationMs, probe.getDurationMs()));
    }

    private static boolean isMuchSlower(long durationMs, long referenceMs) {
        return durationMs > SLOW_FACTOR * referenceMs + SLOW_MARGIN_MS;
    }

    /** Returns the value that both answering witnesses report at least. */
    private long getWitnessedValue(ToLongFunction<HeartbeatStatistics> property) {
        return probe.getStatuses().stream()
                .map(WitnessStatus::getHeartbeats)
                .mapToLong(property)
                .min()
                .orElse(0);
    }
}
