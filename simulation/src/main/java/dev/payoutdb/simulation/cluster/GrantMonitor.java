package dev.payoutdb.simulation.cluster;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.GrantRequest;
import dev.payoutdb.core.proto.GrantStatus;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.runtime.Packet;
import dev.payoutdb.simulation.runtime.SimulatedEventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Rebuilds the recorders' decisions from their messages, and checks that each is final and that every send has its grants. */
public final class GrantMonitor {
    private record DecisionKey(long recorderIncarnation, int shard, PullId pull) {}

    private final SimulatedCluster cluster;
    private final Map<Long, GrantRequest> requestsById = new HashMap<>();
    private final Map<DecisionKey, GrantStatus.State> decisions = new HashMap<>();
    /** Each start of a process has a new loop. */
    private final Map<Long, SimulatedEventLoop> loopsByRecorderIncarnation = new HashMap<>();

    GrantMonitor(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getNetwork().addSendObserver(this::observePacket);
        cluster.getBank().addSendObserver(this::checkSend);
    }

    /** Returns whether a recorder that is still running never granted the last batch of {@code payout}. */
    public boolean canAttest(PayoutModel payout) {
        return findRecordersWithoutGrant(payout).stream().anyMatch(recorder -> {
            Machine machine = cluster.getMachine(recorder.getName());
            return machine.isRunning()
                    && machine.getLoop().equals(loopsByRecorderIncarnation.get(recorder.getIncarnation()));
        });
    }

    private List<RecorderId> findRecordersWithoutGrant(PayoutModel payout) {
        CommittedRecord record = payout.getLastBatch();
        if (record == null) {
            return List.of();
        }
        OutboxBatch batch = record.content().getBatch();
        int shard = cluster.getTopology()
                .getShardMap()
                .getAccountShard(payout.getEvidence().getAccountId());
        return batch.getRecordersList().stream()
                .filter(recorder -> decisions.get(new DecisionKey(recorder.getIncarnation(), shard, batch.getPull()))
                        != GrantStatus.State.GRANTED)
                .toList();
    }

    private void checkSend(String gatewayName, PayoutRequest request) {
        PayoutModel payout = cluster.getMonitor().findPayout(request.getIdempotencyKey());
        List<RecorderId> missing = payout == null ? List.of() : findRecordersWithoutGrant(payout);
        verify(
                missing.isEmpty(),
                "send-without-grant",
                "%s sends key=%s without a grant of recorders=%s",
                gatewayName,
                request.getIdempotencyKey(),
                missing);
    }

    private void observePacket(Packet packet) {
        Envelope envelope = packet.envelope();
        switch (packet.getKind()) {
            case RECORDER_PROBE_REPLY ->
                loopsByRecorderIncarnation.putIfAbsent(
                        envelope.getRecorderProbeReply().getRecorderIncarnation(),
                        cluster.getMachine(packet.source()).getLoop());
            case GRANT_REQUEST -> requestsById.put(envelope.getRequestId(), envelope.getGrantRequest());
            case GRANT_REPLY -> observeGrantReply(envelope);
            case GRANT_REPORT ->
                envelope.getGrantReport()
                        .getStatusesList()
                        .forEach(status -> observeStatus(envelope.getShard(), status));
            default -> {}
        }
    }

    private void observeGrantReply(Envelope reply) {
        if (!reply.getGrantReply().getGranted()) {
            cluster.getWorld().trace().countPath("grant.refused");
            return;
        }
        GrantRequest request = requireNonNull(requestsById.get(reply.getRequestId()));
        for (GrantRequest.Member member : request.getMembersList()) {
            PullId pull = PullId.newBuilder()
                    .setGatewayIncarnation(request.getGatewayIncarnation())
                    .setSequence(member.getSequence())
                    .build();
            recordDecision(
                    new DecisionKey(request.getRecorderIncarnation(), member.getShard(), pull),
                    GrantStatus.State.GRANTED);
        }
    }

    private void observeStatus(int shard, GrantStatus status) {
        cluster.getWorld()
                .trace()
                .countPath("recorder.report."
                        + status.getState().name().toLowerCase(Locale.ROOT).replace('_', '-'));
        if (status.getState() == GrantStatus.State.ABANDONED) {
            recordDecision(
                    new DecisionKey(
                            status.getPull().getRecorderIncarnation(),
                            shard,
                            status.getPull().getPull()),
                    status.getState());
        }
    }

    private void recordDecision(DecisionKey key, GrantStatus.State decision) {
        GrantStatus.State previous = decisions.put(key, decision);
        verify(
                previous == null || previous == decision,
                "grant-not-final",
                "%s was %s, and is now %s",
                key,
                String.valueOf(previous),
                decision);
    }
}
