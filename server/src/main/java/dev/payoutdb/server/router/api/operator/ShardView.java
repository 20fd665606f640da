package dev.payoutdb.server.router.api.operator;

import static dev.payoutdb.server.router.api.http.JsonValues.writeArray;
import static dev.payoutdb.server.router.api.http.JsonValues.writeOptionalNumber;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.Placement;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.JsonValues;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * A shard as a router last heard of it from its nodes.
 *
 * @param confirmedStatus the status of a primary that has just confirmed its epoch, which alone supplies state and counts
 */
public record ShardView(int shard, List<NodeReport> nodes, Optional<NodeStatus> confirmedStatus) {
    /** An idle follower proves its freshness once a second, and is polled twice a second. */
    private static final long MAX_PROOF_AGE_MS = 2_500;

    /** A dead primary's last status precedes its death by at most this. */
    private static final long MAX_POLL_DELAY_MS = 700;

    /** Asks the primaries now. A polled status is up to seconds old, and would understate the payouts at risk. */
    public static Future<List<ShardView>> readCurrent(Router router, int firstShard, int endShard) {
        List<Future<ShardView>> views = IntStream.range(firstShard, endShard)
                .mapToObj(shard -> Future.<ShardView>future(promise -> router.awaitPrimaryStatus(
                        shard, status -> promise.complete(new ShardView(shard, router.getNodeReports(shard), status)))))
                .toList();
        return Future.all(views).map(all -> all.<ShardView>list());
    }

    /** Returns the confirmed status, or else the last one of the reachable primary, or else an empty one. */
    public PrimaryStatus getPrimaryStatus() {
        return getPrimaryNodeStatus().getPrimaryStatus();
    }

    private NodeStatus getPrimaryNodeStatus() {
        return confirmedStatus
                .or(() -> findPrimary().map(ShardView::getStatus))
                .orElse(NodeStatus.getDefaultInstance());
    }

    public boolean hasCandidate() {
        return nodes.stream().anyMatch(ShardView::isCandidate);
    }

    private static boolean isCandidate(NodeReport node) {
        return node.reachable() && getStatus(node).getRole() == NodeStatus.Role.CANDIDATE;
    }

    /** Returns whether the primary has just answered a follower, after it stopped answering this router. */
    public boolean isPrimaryHeardByFollower() {
        return nodes.stream()
                .filter(node -> node.reachable() && getStatus(node).hasStalenessMs())
                .filter(node -> getProofAgeMs(node) <= MAX_PROOF_AGE_MS)
                .anyMatch(follower -> nodes.stream()
                        .filter(node ->
                                node.process().name().equals(getStatus(follower).getPrimary()))
                        .anyMatch(primary -> primary.status() == null
                                || primary.statusAgeMs() > getProofAgeMs(follower) + MAX_POLL_DELAY_MS));
    }

    private static long getProofAgeMs(NodeReport follower) {
        return getStatus(follower).getStalenessMs() + follower.statusAgeMs();
    }

    /** Returns the newest epoch whose primary any node has reported. A forked node's counts only if every reachable node is forked. */
    public long getEpoch() {
        boolean ignoresForks = nodes.stream()
                .anyMatch(node -> node.reachable() && !getStatus(node).getForked());
        return nodes.stream()
                .map(ShardView::getStatus)
                .filter(status -> !(ignoresForks && status.getForked()))
                .mapToLong(NodeStatus::getEpoch)
                .max()
                .orElse(0);
    }

    /** Returns the primary of {@link #getEpoch}, if it is reachable. */
    public Optional<NodeReport> findPrimary() {
        return nodes.stream().filter(node -> getRole(node).equals("primary")).findFirst();
    }

    /** Returns the reachable standby if it has caught up since it started, or else the reachable follower that is furthest ahead. */
    Optional<NodeReport> findFailoverTarget() {
        return nodes.stream()
                .filter(node -> node.reachable() && !getRole(node).equals("primary"))
                .max(Comparator.comparing((NodeReport node) -> getRole(node).equals("standby")
                                && getStatus(node).hasStalenessMs())
                        .thenComparing(compareProgress())
                        .thenComparing(node -> getRole(node).equals("standby")));
    }

    /** Returns the reachable node that is furthest ahead. Without witnesses, promoting any other would lose more. */
    Optional<NodeReport> findForcedFailoverTarget() {
        return nodes.stream()
                .filter(NodeReport::reachable)
                .max(compareProgress().thenComparing(node -> getRole(node).equals("standby")));
    }

    private static Comparator<NodeReport> compareProgress() {
        return Comparator.comparing((NodeReport node) -> !getStatus(node).getForked())
                .thenComparing(
                        node -> getStatus(node).getApplied(),
                        Comparator.comparingLong(LogPoint::getEpoch).thenComparingLong(LogPoint::getPosition));
    }

    private String getRole(NodeReport node) {
        if (!node.reachable() || node.status() == null) {
            return "unreachable";
        }
        return switch (getStatus(node).getRole()) {
            // A primary of an older epoch is sealed out, although it has not learned that yet.
            case PRIMARY -> getStatus(node).getEpoch() == getEpoch() ? "primary" : "fenced";
            case FENCED -> "fenced";
            case STANDBY, CANDIDATE -> "standby";
            case REPLICA, ROLE_UNSPECIFIED, UNRECOGNIZED -> "replica";
        };
    }

    private static NodeStatus getStatus(NodeReport node) {
        return Objects.requireNonNullElse(node.status(), NodeStatus.getDefaultInstance());
    }

    public void write(JsonGenerator json, Topology topology) throws IOException {
        Optional<NodeReport> primary = findPrimary();
        boolean known = confirmedStatus.isPresent();
        NodeStatus primaryNode = getPrimaryNodeStatus();
        PrimaryStatus status = primaryNode.getPrimaryStatus();
        json.writeStartObject();
        json.writeNumberField("shard", shard);
        json.writeNumberField("epoch", getEpoch());
        json.writeStringField(
                "state", JsonValues.getLabel(known ? status.getState() : NodeStatus.ShardState.UNAVAILABLE));
        json.writeStringField(
                "primary", primary.map(node -> node.process().name()).orElse(null));
        JsonValues.writeOptionalString(json, "standby", status.getStandby());
        writeOptionalNumber(
                json, "payouts_at_risk", known && !status.getLacksStandbyReport(), status.getPayoutsAtRisk());
        writeOptionalNumber(json, "payout_count", known, primaryNode.getAppliedPayoutCount());
        writeOptionalNumber(json, "pending_count", known, status.getPendingCount());
        writeOptionalNumber(json, "held_count", known, status.getHeldCount());
        writeOptionalNumber(json, "uncertain_count", known, status.getUncertainCount());
        writeOptionalNumber(json, "overdue_count", known, status.getOverdueCount());
        writeOptionalNumber(json, "unresolved_count", known, status.getUnresolvedCount());
        writeOptionalNumber(json, "late_receipt_count", known, status.getLateReceiptCount());
        json.writeObjectField("outbox_paused", known ? status.getOutboxPaused() : null);
        json.writeStringField(
                "write_blocker",
                status.getWriteBlocker() == Blocker.NO_BLOCKER ? null : JsonValues.getLabel(status.getWriteBlocker()));
        writeOptionalNumber(json, "pause_version", known, status.getPauseVersion());
        writeOptionalNumber(json, "pause_age_ms", known, status.getPauseAgeMs());
        writePlacement(json, status);
        writeArray(json, "nodes", nodes, this::writeNode);
        writeArray(json, "witnesses", status.getWitnessesList(), (_, witness) -> {
            startPeer(json, witness, topology);
            json.writeBooleanField("readmitted", witness.getReadmitted());
            json.writeNumberField("matched_position", witness.getMatchedPosition());
            json.writeNumberField("used_capacity_percent", witness.getUsedCapacityPercent());
            json.writeEndObject();
        });
        writeArray(json, "gateways", status.getGatewaysList(), (_, gateway) -> {
            startPeer(json, gateway, topology);
            json.writeEndObject();
        });
        json.writeEndObject();
    }

    private static void writePlacement(JsonGenerator json, PrimaryStatus status) throws IOException {
        if (!status.hasPlacement()) {
            json.writeNullField("placement");
            return;
        }
        Placement placement = status.getPlacement();
        json.writeObjectFieldStart("placement");
        json.writeStringField("preferred_site", placement.getPreferredSite());
        JsonValues.writeAttribution(json, "pinned_by", placement.getPinnedBy());
        JsonValues.writeOptionalString(json, "return_blocker", placement.getReturnBlocker());
        json.writeEndObject();
    }

    private void writeNode(JsonGenerator json, NodeReport node) throws IOException {
        NodeStatus status = getStatus(node);
        boolean known = node.status() != null;
        json.writeStartObject();
        json.writeStringField("name", node.process().name());
        json.writeStringField("role", getRole(node));
        json.writeBooleanField("candidate", isCandidate(node));
        json.writeStringField("site", node.process().site());
        writeOptionalNumber(json, "epoch", known, status.getEpoch());
        writeOptionalNumber(json, "applied_epoch", known, status.getApplied().getEpoch());
        writeOptionalNumber(json, "applied_position", known, status.getApplied().getPosition());
        writeOptionalNumber(json, "payout_count", known, status.getAppliedPayoutCount());
        writeOptionalNumber(json, "staleness_ms", node.reachable() && status.hasStalenessMs(), status.getStalenessMs());
        json.writeEndObject();
    }

    private static void startPeer(JsonGenerator json, PeerHealth peer, Topology topology) throws IOException {
        json.writeStartObject();
        json.writeStringField("name", peer.getName());
        json.writeStringField(
                "site",
                topology.findProcess(peer.getName()).map(ProcessSpec::site).orElse(null));
        json.writeBooleanField("reachable", peer.getReachable());
    }
}
