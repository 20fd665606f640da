package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.BatchQuery;
import dev.payoutdb.core.proto.BatchReport;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.PullRange;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.topology.ProcessKind;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Fences the gateways as soon as the witnesses are sealed, and keeps their reports until the tail is applied and shows which
 * batches are open. {@link BatchMonitor} asks again about each batch that these reports do not settle.
 */
public final class GatewayFence {
    /**
     * What became of the batches that older epochs left open.
     *
     * @param matchedPositions the batches whose receipts all match their payouts
     * @param mismatchedGateways the gateways that reported any other receipt
     * @param mayLeaveUncertain whether an appended outcome leaves a member with neither a receipt nor a proof that it is unsent
     */
    public record Result(Set<Long> matchedPositions, Set<String> mismatchedGateways, boolean mayLeaveUncertain) {}

    private record GatewayPull(String gateway, PullId pull) {}

    private final Map<GatewayPull, PullStatus> statuses = new HashMap<>();
    private final Map<String, PullRange> attestedRanges = new HashMap<>();

    /** Needs a seal quorum: if the old primary could still commit, it would outlive a dead candidate without any gateway. */
    public static void sendQueries(ShardContext context, long epoch) {
        for (String gateway : context.getProcessNames(ProcessKind.GATEWAY)) {
            context.send(
                    gateway,
                    context.createMessage()
                            .setBatchQuery(
                                    BatchQuery.newBuilder().setEpoch(epoch).setAllPulls(true)));
        }
    }

    void addReport(String gateway, BatchReport report) {
        for (PullStatus status : report.getStatusesList()) {
            statuses.merge(
                    new GatewayPull(gateway, status.getPull()),
                    status,
                    (earlier, later) -> isFinal(earlier) ? earlier : later);
        }
        if (report.hasAttestedRange()) {
            attestedRanges.put(gateway, report.getAttestedRange());
        }
    }

    /** Returns the final status of {@code batch}, if a report has shown it. */
    Optional<PullStatus> findFinalStatus(OutboxBatch batch) {
        PullId pull = batch.getPull();
        PullStatus status = statuses.get(new GatewayPull(batch.getGateway(), pull));
        if (status != null) {
            return Optional.of(status).filter(GatewayFence::isFinal);
        }
        return Optional.ofNullable(attestedRanges.get(batch.getGateway()))
                .filter(range -> range.getGatewayIncarnation() == pull.getGatewayIncarnation()
                        && range.getFloorSequence() <= pull.getSequence()
                        && pull.getSequence() < range.getEndSequence())
                .map(_ -> PullStatus.newBuilder()
                        .setPull(pull)
                        .setState(PullStatus.State.ABANDONED)
                        .build());
    }

    private static boolean isFinal(PullStatus status) {
        return status.getState() == PullStatus.State.WRITTEN
                || status.getState() == PullStatus.State.REFUSED
                || status.getState() == PullStatus.State.ABANDONED;
    }
}
