package dev.payoutdb.server.transport;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.VersionAnnouncement;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.version.ClusterVersion;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Consumer;

/** Refuses the peers that cannot use the cluster version of this process. All its event loops share one instance. */
public final class VersionGuard {
    /** A refused process that still runs dials again much sooner. */
    private static final Duration REFUSAL_RETENTION = Duration.ofSeconds(30);

    private record Refusal(String message, long refusedAtNanos) {}

    private final ClusterVersion clusterVersion;
    private final Consumer<String> exitHandler;
    private final Map<String, Refusal> refusalsByProcessName = new ConcurrentSkipListMap<>();

    /** {@code exitHandler} ends this process with a message, if it has started in a cluster whose version it lacks. */
    public VersionGuard(ClusterVersion clusterVersion, Consumer<String> exitHandler) {
        this.clusterVersion = clusterVersion;
        this.exitHandler = exitHandler;
    }

    public ClusterVersion getClusterVersion() {
        return clusterVersion;
    }

    /** Returns why the connection on which {@code processName} has sent {@code announcement} must be closed, if it must. */
    Optional<String> receiveAnnouncement(String processName, VersionAnnouncement announcement) {
        ClusterVersion.Verdict verdict = clusterVersion.receiveAnnouncement(announcement);
        if (verdict == ClusterVersion.Verdict.ACCEPT) {
            refusalsByProcessName.remove(processName);
            return Optional.empty();
        }
        int peerVersion = ClusterVersion.getVersionInEffect(announcement);
        if (verdict == ClusterVersion.Verdict.EXIT) {
            exitHandler.accept(
                    "%s has finalized cluster_version=%d, and this release supports only version %s. Install the release that the cluster runs."
                            .formatted(processName, peerVersion, clusterVersion.getSupported()));
        }
        String message =
                "It has cluster_version=%d and supports version %s, so the processes with cluster_version=%d refuse its connections."
                        .formatted(
                                peerVersion,
                                ClusterVersion.getSupported(announcement),
                                clusterVersion.getVersionInEffect());
        refusalsByProcessName.put(processName, new Refusal(message, System.nanoTime()));
        return Optional.of(message);
    }

    public void reportRefusals(Conditions.Sink sink) {
        refusalsByProcessName
                .values()
                .removeIf(refusal -> System.nanoTime() - refusal.refusedAtNanos() > REFUSAL_RETENTION.toNanos());
        refusalsByProcessName.forEach(
                (processName, refusal) -> sink.add(
                        "version_refused",
                        Severity.WARNING,
                        processName,
                        refusal.message(),
                        "Run a release that supports the finalized cluster version on every machine. See: payoutdb upgrade status"));
    }
}
