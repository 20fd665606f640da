package dev.payoutdb.server.state;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayout;
import java.util.List;

/** Applies the records that move a payout toward the bank: batches, outcomes, receipts and resolutions. */
final class OutboxTransitions {
    private final ShardState state;
    private final PayoutWriter writer;

    OutboxTransitions(ShardState state, PayoutWriter writer) {
        this.state = state;
        this.writer = writer;
    }

    /** Admits only the members that are sendable now, because earlier records may have overtaken the primary's choice. */
    void applyBatch(OutboxBatch batch, RecordStamp stamp) {
        if (!state.isOutboxOpen()) {
            return;
        }
        OutboxBatch.Builder admitted = batch.toBuilder().clearIdempotencyKeys();
        for (String key : batch.getIdempotencyKeysList()) {
            StoredPayout payout = state.getPayout(key);
            if (PayoutRules.isSendable(payout)) {
                writer.setBatchPosition(payout, stamp.position(), stamp);
                admitted.addIdempotencyKeys(key);
            }
        }
        if (admitted.getIdempotencyKeysCount() > 0) {
            StoredBatch stored = StoredBatch.newBuilder().setBatch(admitted).build();
            state.openBatches.put(stamp.position(), stored);
            state.tables.batches.insert(stamp.position(), stored);
        }
    }

    void applyOutcome(BatchOutcome outcome, RecordStamp stamp) {
        outcome.getReceiptsList().forEach(receipt -> applyReceipt(receipt, stamp));
        long batchPosition = outcome.getBatchPosition();
        switch (outcome.getDisposition()) {
            case RECEIPTS_ONLY -> {}
            case ABANDONED -> closeBatch(batchPosition).forEach(key -> releaseMember(key, batchPosition, stamp));
            case CLOSED -> closeBatch(batchPosition).forEach(key -> markUncertain(key, stamp));
            case OVERDUE -> markOverdue(batchPosition, stamp);
            case PROVEN_UNSENT -> outcome.getUnsentKeysList().forEach(key -> releaseMember(key, batchPosition, stamp));
            case UNRECOGNIZED ->
                throw new IllegalStateException("Unknown disposition=" + outcome.getDispositionValue());
        }
    }

    /** Removes an open batch, and returns its members. A second final outcome finds none. */
    private List<String> closeBatch(long batchPosition) {
        StoredBatch batch = state.openBatches.remove(batchPosition);
        if (batch == null) {
            return List.of();
        }
        state.tables.batches.delete(batchPosition);
        return batch.getBatch().getIdempotencyKeysList();
    }

    private void markOverdue(long batchPosition, RecordStamp stamp) {
        StoredBatch batch = state.openBatches.get(batchPosition);
        if (batch != null) {
            StoredBatch overdue = batch.toBuilder().setOverdue(true).build();
            state.openBatches.put(batchPosition, overdue);
            state.tables.batches.put(batchPosition, overdue);
            batch.getBatch().getIdempotencyKeysList().forEach(key -> markUncertain(key, stamp));
        }
    }

    private void markUncertain(String key, RecordStamp stamp) {
        StoredPayout payout = state.getPayout(key);
        if (payout.getState() == PayoutState.PENDING) {
            writer.update(payout, payout.toBuilder().setState(PayoutState.UNCERTAIN), stamp);
        }
    }

    /** Takes a payout out of every batch for good, because a source reports an arrival that the log cannot explain. */
    void withholdContradicted(String key, RecordStamp stamp) {
        StoredPayout payout = state.findPayout(key);
        if (payout != null
                && (payout.getState() == PayoutState.PENDING || payout.getState() == PayoutState.UNCERTAIN)) {
            writer.update(
                    payout, payout.toBuilder().setState(PayoutState.UNCERTAIN).setBatchPosition(0), stamp);
        }
    }

    /** Returns a payout that {@code batchPosition} never sent to the outbox. */
    private void releaseMember(String key, long batchPosition, RecordStamp stamp) {
        StoredPayout payout = state.getPayout(key);
        if (payout.getBatchPosition() != batchPosition || !payout.getReceiptId().isEmpty()) {
            return;
        }
        if (payout.getState() == PayoutState.CANCELLED
                || payout.getState() == PayoutState.PAID
                || payout.getState() == PayoutState.DECLINED) {
            writer.setBatchPosition(payout, 0, stamp);
            return;
        }
        StoredPayout original = state.findReplacedPayout(payout.getEvidence());
        PayoutState next = original != null && original.getState() == PayoutState.PAID
                ? PayoutState.CANCELLED
                : PayoutState.PENDING;
        if (next == payout.getState()) {
            writer.setBatchPosition(payout, 0, stamp);
        } else {
            writer.update(payout, payout.toBuilder().setState(next).setBatchPosition(0), stamp);
        }
    }

    private void applyReceipt(Receipt receipt, RecordStamp stamp) {
        StoredPayout payout = state.getPayout(receipt.getIdempotencyKey());
        if (!payout.getReceiptId().isEmpty()) {
            return;
        }
        PayoutState result = receipt.getDeclined() ? PayoutState.DECLINED : PayoutState.PAID;
        boolean isFinal = payout.getState() == PayoutState.PAID || payout.getState() == PayoutState.DECLINED;
        writer.update(
                payout,
                payout.toBuilder()
                        .setState(isFinal ? payout.getState() : result)
                        .setReceiptId(receipt.getReceiptId())
                        .setLateReceipt(payout.hasResolvedBy() && payout.getState() != result),
                stamp);
        if (result == PayoutState.PAID) {
            cancelUnsentReplacement(payout, stamp);
        }
    }

    /** Stops the newest payout in the chain of replacements of {@code original}, which turned out to be paid. */
    private void cancelUnsentReplacement(StoredPayout original, RecordStamp stamp) {
        StoredPayout replacement = original;
        while (!replacement.getReplacedBy().isEmpty()) {
            replacement = state.getPayout(replacement.getReplacedBy());
            if (PayoutRules.isProvenUnsent(replacement)) {
                writer.update(replacement, replacement.toBuilder().setState(PayoutState.CANCELLED), stamp);
            }
        }
    }

    void applyResolution(Resolution resolution, Attribution operator, RecordStamp stamp) {
        StoredPayout payout = state.getPayout(resolution.getIdempotencyKey());
        if (payout.getVersion() == resolution.getExpectedVersion() && PayoutRules.isResolvable(payout)) {
            writer.update(
                    payout,
                    payout.toBuilder()
                            .setState(resolution.getState())
                            .setResolvedBy(operator)
                            .setBankConfirmation(resolution.getBankConfirmation()),
                    stamp);
        }
    }
}
