package dev.payoutdb.simulation.history;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.RowListener;
import java.util.ArrayList;
import java.util.List;

/** Records the row changes of one node with the committed chunks that caused them, so a discarded chunk's changes are discarded too. */
public final class PayoutChangeObserver implements RowListener {
    private record Observation(LogPoint point, PayoutChange change) {}

    private final ShardHistory history;

    /** The changes of the current slice. A storage fault can interrupt a record between two changes of one row. */
    private final List<Observation> pendingObservations = new ArrayList<>();

    public PayoutChangeObserver(ShardHistory history) {
        this.history = history;
    }

    @Override
    public void onPayoutChanged(StoredPayoutOrBuilder payout, long position) {
        if (payout.getVersion() != position) {
            return;
        }
        boolean mayBePaid = payout.getState() == PayoutState.PAID
                || payout.getState() == PayoutState.SUBMITTED
                || payout.getConflictingReceiptsList().stream()
                        .anyMatch(receipt -> !receipt.getDeclined() && !receipt.getReversed());
        pendingObservations.add(new Observation(
                Protos.createPoint(payout.getVersionEpoch(), position),
                new PayoutChange(
                        payout.getEvidence().getIdempotencyKey(),
                        position,
                        mayBePaid,
                        payout.hasCancelledBy(),
                        payout.hasResolvedBy(),
                        payout.getEvidence().getPayRunId())));
    }

    @Override
    public void onApplied() {
        for (Observation observation : pendingObservations) {
            if (history.isCommitted(observation.point())) {
                history.getRecord(observation.point().getPosition()).chunk().recordPayoutChange(observation.change());
            }
        }
        pendingObservations.clear();
    }

    @Override
    public void onReload() {
        pendingObservations.clear();
    }
}
