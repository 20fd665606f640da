package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.VersionAnnouncement;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.core.version.ClusterVersion;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** The progress of an upgrade, from the reports of all processes. The router's own report is always among them. */
record UpgradeStatus(List<ProcessView> processes, List<ShardView> shards) {
    enum State {
        /** No process supports a newer version. */
        CURRENT,
        /** Some processes support a newer version. The others do not, or do not answer. */
        INSTALLING,
        READY_TO_FINALIZE,
        /** Some processes or shards have the finalized version, and others do not yet. */
        FINALIZING
    }

    private Stream<VersionAnnouncement> streamAnnouncements() {
        return processes.stream().flatMap(view -> view.report().stream()).map(HealthReport::getClusterVersion);
    }

    /** Returns whether any process has answered, without which no version is known. A starved router's own report can time out too. */
    boolean hasReports() {
        return streamAnnouncements().findAny().isPresent();
    }

    int getClusterVersion() {
        return streamAnnouncements()
                .mapToInt(ClusterVersion::getVersionInEffect)
                .max()
                .orElseThrow();
    }

    /** Returns the newest version that any process supports. */
    int getNewestVersion() {
        return streamAnnouncements()
                .mapToInt(VersionAnnouncement::getNewestSupported)
                .max()
                .orElseThrow();
    }

    State getState() {
        int version = getClusterVersion();
        if (streamAnnouncements().anyMatch(announcement -> ClusterVersion.getVersionInEffect(announcement) < version)
                || shards.stream()
                        .flatMap(shard -> shard.confirmedStatus().stream())
                        .anyMatch(status -> status.getRulesVersion() < version)) {
            return State.FINALIZING;
        }
        if (getNewestVersion() == version) {
            return State.CURRENT;
        }
        return listBlockers(getNewestVersion()).isEmpty() ? State.READY_TO_FINALIZE : State.INSTALLING;
    }

    /** Returns the processes that have not reported that they support {@code version}. */
    List<String> listBlockers(int version) {
        return processes.stream()
                .filter(Predicate.not(view -> view.report()
                        .filter(report -> ClusterVersion.getSupported(report.getClusterVersion())
                                .contains(version))
                        .isPresent()))
                .map(ProcessView::getName)
                .toList();
    }

    /** Returns whether a process with a data directory has {@code version}, from which it reaches all others. */
    boolean isStored(int version) {
        return processes.stream()
                .filter(view -> view.process().kind() != ProcessKind.ROUTER)
                .flatMap(view -> view.report().stream())
                .anyMatch(report -> ClusterVersion.getVersionInEffect(report.getClusterVersion()) >= version);
    }

    void reportConditions(Conditions.Sink sink) {
        if (hasReports() && getState() == State.READY_TO_FINALIZE) {
            sink.add(
                    "upgrade_not_finalized",
                    Severity.INFO,
                    "cluster",
                    "Every process supports cluster_version=%d, but %d is in force, so the new formats and rules are not in use."
                            .formatted(getNewestVersion(), getClusterVersion()),
                    "Once you no longer need to roll back, run: payoutdb upgrade finalize");
        }
    }
}
