package dev.payoutdb.server.router.api.operator;

import static dev.payoutdb.server.router.api.http.JsonValues.writeArray;
import static dev.payoutdb.server.router.api.http.JsonValues.writeOptionalNumber;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PeerHealth;
import dev.payoutdb.core.proto.PrimaryStatus;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.NodeReport;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A shard as a router last heard of it from its nodes.
 *
 * @param confirmedStatus the status of a primary that has just confirmed its epoch, which alone supplies state and counts
 */
record ShardView(int shard, List<NodeReport> nodes, Optional<NodeStatus> confirmedStatus) {
    /** Returns the newest epoch whose primary any node has reported. */
    long getEpoch() {
        return nodes.stream()
                .mapToLong(node -> getStatus(node).getEpoch())
                .max()
                .orElse(0);
    }

    /** Returns the primary of {@link #getEpoch}, if it is reachable. */
    Optional<NodeReport> findPrimary() {
        return nodes.stream().filter(node -> getRole(node).equals("primary")).findFirst();
    }

    /** Returns the reachable standby, or else the reachable follower that is furthest ahead. */
    Optional<NodeReport> findFailoverTarget() {
        return nodes.stream()
                .filter(node -> node.reachable() && !getRole(node).equals("primary"))
                .max(Comparator.comparing((NodeReport node) -> getRole(node).equals("standby"))
                        .thenComparing(compareProgress()));
    }

    /** Returns the reachable node that is furthest ahead. Without witnesses, promoting any other would lose more. */
    Optional<NodeReport> findForcedFailoverTarget() {
        return nodes.stream()
                .filter(NodeReport::reachable)
                .max(compareProgress().thenComparing(node -> getRole(node).equals("standby")));
    }

    private static Comparator<NodeReport> compareProgress() {
        return Comparator.comparing(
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

    void write(JsonGenerator json, Topology topology) throws IOException {
        Optional<NodeReport> primary = findPrimary();
        boolean known = confirmedStatus.isPresent();
        NodeStatus primaryNode =
                confirmedStatus.or(() -> primary.map(ShardView::getStatus)).orElse(NodeStatus.getDefaultInstance());
        PrimaryStatus status = primaryNode.getPrimaryStatus();
        json.writeStartObject();
        json.writeNumberField("shard", shard);
        json.writeNumberField("epoch", getEpoch());
        json.writeStringField(
                "state", JsonValues.getLabel(known ? status.getState() : NodeStatus.ShardState.UNAVAILABLE));
        json.writeStringField(
                "primary", primary.map(node -> node.process().name()).orElse(null));
        JsonValues.writeOptionalString(json, "standby", status.getStandby());
        writeOptionalNumber(json, "payouts_at_risk", known, status.getPayoutsAtRisk());
        writeOptionalNumber(json, "payout_count", known, primaryNode.getAppliedPayoutCount());
        writeOptionalNumber(json, "pending_count", known, status.getPendingCount());
        writeOptionalNumber(json, "uncertain_count", known, status.getUncertainCount());
        writeOptionalNumber(json, "unresolved_count", known, status.getUnresolvedCount());
        writeOptionalNumber(json, "late_receipt_count", known, status.getLateReceiptCount());
        json.writeObjectField("outbox_paused", known ? status.getOutboxPaused() : null);
        writeOptionalNumber(json, "pause_version", known, status.getPauseVersion());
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

    private void writeNode(JsonGenerator json, NodeReport node) throws IOException {
        NodeStatus status = getStatus(node);
        boolean known = node.status() != null;
        json.writeStartObject();
        json.writeStringField("name", node.process().name());
        json.writeStringField("role", getRole(node));
        json.writeBooleanField("candidate", node.reachable() && status.getRole() == NodeStatus.Role.CANDIDATE);
        json.writeStringField("site", node.process().site());
        writeOptionalNumber(json, "epoch", known, status.getEpoch());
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
