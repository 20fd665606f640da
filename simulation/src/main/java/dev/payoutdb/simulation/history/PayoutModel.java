package dev.payoutdb.simulation.history;

import dev.payoutdb.core.proto.PayoutEvidence;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** What the committed log says about one key. */
public final class PayoutModel {
    private final CommittedRecord creation;
    /** Positions that are known to have changed a visible field. A reader that has applied one must show it. */
    final NavigableSet<Long> changePositions = new TreeSet<>();

    @Nullable
    CommittedRecord lastBatch;

    private @Nullable CommittedRecord adoption;

    boolean hasReceipt;

    /** The batch that the provider's bound has proven unsent, or 0. */
    long refusedBatchPosition;

    long provenUnsentBatchPosition;

    PayoutModel(CommittedRecord creation) {
        this.creation = creation;
    }

    public CommittedRecord getCreation() {
        return creation;
    }

    public PayoutEvidence getEvidence() {
        return creation.content().getPayout();
    }

    /** Returns the evidence that a row of {@code version} has. Only a rebuilt payout gains a pay run, and only once. */
    PayoutEvidence getEvidenceAt(long version) {
        return adoption == null || version < adoption.position()
                ? getEvidence()
                : getEvidence().toBuilder()
                        .setPayRunId(adoption.content().getPayRunAdoption().getPayRunId())
                        .build();
    }

    void applyAdoption(CommittedRecord record) {
        if (adoption == null
                && getEvidence().getForcedLedgerEpoch() != 0
                && getEvidence().getPayRunId().isEmpty()) {
            adoption = record;
            changePositions.add(record.position());
        }
    }

    public @Nullable CommittedRecord getLastBatch() {
        return lastBatch;
    }

    /** Returns whether a receipt is committed. */
    public boolean hasReceipt() {
        return hasReceipt;
    }

    public boolean wasResentAfterBound() {
        return provenUnsentBatchPosition != 0;
    }

    /** Returns whether the log has the bank's refusal of the payout's last batch. */
    public boolean isLastBatchRefused() {
        return lastBatch != null && lastBatch.position() == refusedBatchPosition;
    }
}
