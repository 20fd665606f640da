package dev.payoutdb.server.router.api.health;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.HealthReport;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.VersionAnnouncement;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.version.ClusterVersion;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.operator.ShardView;
import dev.payoutdb.server.router.api.operator.UpgradeRequest;
import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows the cluster versions of all processes, and finalizes a version that all of them support. */
public final class UpgradeEndpoints {
    private static final Logger LOG = LoggerFactory.getLogger(UpgradeEndpoints.class);
    private static final int MAX_NAMED_BLOCKERS = 20;

    private final Environment environment;
    private final HealthMonitor monitor;

    public UpgradeEndpoints(Environment environment, HealthMonitor monitor) {
        this.environment = environment;
        this.monitor = monitor;
    }

    public void getStatus(Exchange exchange) {
        pollStatus(exchange, status -> exchange.replyObject(json -> writeStatus(json, status)));
    }

    public void finalizeUpgrade(Exchange exchange) {
        UpgradeRequest.readBody(
                exchange,
                request -> pollStatus(exchange, status -> {
                    int version = request.clusterVersion();
                    checkVersion(status, version);
                    exchange.recordChange();
                    if (version > environment.clusterVersion().getVersionInEffect()) {
                        LOG.info(
                                "Finalizing cluster_version={}: actor={} reason={}",
                                version,
                                request.attribution().getActor(),
                                request.attribution().getReason());
                        environment.clusterVersion().finalizeVersion(version);
                    }
                    // The announcement precedes each query, and a process stores it before it answers.
                    pollStatus(exchange, result -> {
                        if (!result.isStored(version)) {
                            throw new Problem(
                                            ProblemCode.SHARD_UNAVAILABLE,
                                            "No process has confirmed cluster_version=%d. It may be finalized, so do not roll back. Send the request again."
                                                    .formatted(version))
                                    .markOutcomeUnknown();
                        }
                        exchange.replyObject(json -> writeStatus(json, result));
                    });
                }));
    }

    /** A repetition passes, also while processes are down. */
    private static void checkVersion(UpgradeStatus status, int version) {
        if (version < status.getClusterVersion() || version > status.getNewestVersion()) {
            throw new Problem(
                    ProblemCode.PRECONDITION_FAILED,
                    "Cannot finalize cluster_version=%d. The cluster has version %d, and the newest that a process supports is %d."
                            .formatted(version, status.getClusterVersion(), status.getNewestVersion()));
        }
        List<String> blockers = status.listBlockers(version);
        if (version > status.getClusterVersion() && !blockers.isEmpty()) {
            throw new Problem(
                    ProblemCode.PRECONDITION_FAILED,
                    "Cannot finalize cluster_version=%d, because %d of the processes lack it or do not answer: %s. Start them with the new release, or remove them from the topology."
                            .formatted(
                                    version,
                                    blockers.size(),
                                    String.join(
                                            ", ", blockers.subList(0, Math.min(blockers.size(), MAX_NAMED_BLOCKERS)))));
        }
    }

    private void pollStatus(Exchange exchange, Continuation<UpgradeStatus> continuation) {
        Consumer<UpgradeStatus> callback = exchange.createCallback(continuation);
        monitor.requestAssessment(assessment -> environment
                .loop()
                .execute(() -> callback.accept(new UpgradeStatus(assessment.processes(), assessment.shards()))));
    }

    private static void writeStatus(JsonGenerator json, UpgradeStatus status) throws IOException {
        json.writeStringField("state", JsonValues.getLabel(status.getState()));
        json.writeNumberField("cluster_version", status.getClusterVersion());
        json.writeNumberField("newest_version", status.getNewestVersion());
        JsonValues.writeStrings(json, "blockers", status.listBlockers(status.getNewestVersion()));
        JsonValues.writeArray(json, "processes", status.processes(), UpgradeEndpoints::writeProcess);
        JsonValues.writeArray(json, "shards", status.shards(), UpgradeEndpoints::writeShard);
    }

    private static void writeProcess(JsonGenerator json, ProcessView view) throws IOException {
        HealthReport report = view.report().orElse(HealthReport.getDefaultInstance());
        VersionAnnouncement versions = report.getClusterVersion();
        json.writeStartObject();
        json.writeStringField("name", view.getName());
        json.writeBooleanField("reachable", view.isReachable());
        JsonValues.writeOptionalString(json, "release", report.getVersion());
        JsonValues.writeOptionalNumber(json, "oldest_version", view.isReachable(), versions.getOldestSupported());
        JsonValues.writeOptionalNumber(json, "newest_version", view.isReachable(), versions.getNewestSupported());
        JsonValues.writeOptionalNumber(
                json, "cluster_version", view.isReachable(), ClusterVersion.getVersionInEffect(versions));
        json.writeEndObject();
    }

    private static void writeShard(JsonGenerator json, ShardView view) throws IOException {
        json.writeStartObject();
        json.writeNumberField("shard", view.shard());
        JsonValues.writeOptionalNumber(
                json,
                "rules_version",
                view.confirmedStatus().isPresent(),
                view.confirmedStatus().map(NodeStatus::getRulesVersion).orElse(0));
        json.writeEndObject();
    }
}
