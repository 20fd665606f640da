package dev.payoutdb.server.node.state.transitions;

import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Applies the records that move a payout toward the bank: batches and their outcomes. */
final class OutboxTransitions {
    private final ShardState state;
    private final PayoutUpdater updater;
    private final ResultTransitions results;

    OutboxTransitions(ShardState state, PayoutUpdater updater, ResultTransitions results) {
        this.state = state;
        this.updater = updater;
        this.results = results;
    }

    /** Admits only the members that are sendable now, because earlier records may have overtaken the primary's choice. */
    void applyBatch(OutboxBatch batch, RecordStamp stamp) {
        if (!state.permits(ShardOperation.SEND)) {
            return;
        }
        OutboxBatch.Builder admitted = batch.toBuilder().clearIdempotencyKeys();
        for (String key : batch.getIdempotencyKeysList()) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            if (!PayoutRules.isSendable(payout)) {
                continue;
            }
            Attribution cancellation = findCancellation(payout);
            if (state.ledgers.isAccountWithheld(payout.getEvidence().getAccountId())) {
                withholdContradicted(key, stamp);
            } else if (cancellation != null) {
                updater.update(payout, stamp, row -> CancellationTransitions.markCancelled(row, cancellation));
            } else if (isCountermanded(payout)) {
                updater.update(payout, stamp, row -> row.setState(PayoutState.CANCELLED));
            } else {
                updater.setBatchPosition(payout, stamp.position(), stamp);
                admitted.addIdempotencyKeys(key);
            }
        }
        if (admitted.getIdempotencyKeysCount() > 0) {
            StoredBatch stored = StoredBatch.newBuilder().setBatch(admitted).build();
            state.openBatches.put(stamp.position(), stored);
            state.tables.batches.insert(stamp.position(), stored);
        }
    }

    private @Nullable Attribution findCancellation(StoredPayoutOrBuilder payout) {
        return payout.hasDeferredCancellation()
                ? payout.getDeferredCancellation()
                : state.tables.payRuns.findCancellation(payout.getEvidence());
    }

    /** Release 0.4.0 accepted such replacements. They stay owed, so that an operator reviews them. */
    private boolean isCountermanded(StoredPayoutOrBuilder payout) {
        PayoutEvidence evidence = payout.getEvidence();
        return state.usesRulesOfVersion4()
                && ReplacementRules.findCountermand(state, evidence.getIdempotencyKey(), evidence.getReplaces())
                        .isPresent();
    }

    void applyOutcome(BatchOutcome outcome, RecordStamp stamp) {
        outcome.getReceiptsList().forEach(receipt -> results.applyReceipt(receipt, stamp));
        outcome.getConflictsList().forEach(conflict -> results.applyConflict(conflict, stamp));
        if (outcome.getFalseRefusalVersion() > state.tables.header.getFalseRefusalVersion()) {
            state.tables.header.setFalseRefusalVersion(outcome.getFalseRefusalVersion());
        }
        long batchPosition = outcome.getBatchPosition();
        switch (outcome.getDisposition()) {
            case RECEIPTS_ONLY -> {}
            case ABANDONED -> {
                countRefusal(batchPosition, stamp);
                closeBatch(outcome, stamp).forEach(key -> releaseMember(key, batchPosition, stamp));
            }
            case CLOSED -> closeBatch(outcome, stamp).forEach(key -> markUncertain(key, stamp));
            case OVERDUE ->
                updateBatch(batchPosition, batch -> batch.setOverdue(true)).forEach(key -> markUncertain(key, stamp));
            case REFUSED -> updateBatch(batchPosition, batch -> batch.setRefusal(outcome.getRefusal()));
            case PROVEN_UNSENT ->
                outcome.getUnsentKeysList().forEach(key -> {
                    releaseMember(key, batchPosition, stamp);
                    updater.markResentAfterBound(state.getPayoutView(key));
                });
            case UNRECOGNIZED ->
                throw new IllegalStateException("Unknown disposition=" + outcome.getDispositionValue());
        }
    }

    private void countRefusal(long batchPosition, RecordStamp stamp) {
        StoredBatch batch = state.openBatches.get(batchPosition);
        if (batch != null && batch.hasRefusal() && state.usesRulesOfVersion4()) {
            for (String key : batch.getBatch().getIdempotencyKeysList()) {
                updater.updateWithoutVersion(state.getPayoutView(key), stamp, row -> {
                    row.setRefusalCount(row.getRefusalCount() + 1);
                    if (batch.getRefusal().hasIsolation()) {
                        long position =
                                row.hasIsolation() ? row.getIsolation().getFirstReturnPosition() : stamp.position();
                        row.setIsolation(
                                batch.getRefusal().getIsolation().toBuilder().setFirstReturnPosition(position));
                    }
                });
            }
        }
    }

    /** Removes an open batch, and returns its members. A second final outcome finds none. */
    private List<String> closeBatch(BatchOutcome outcome, RecordStamp stamp) {
        long batchPosition = outcome.getBatchPosition();
        StoredBatch batch = state.openBatches.remove(batchPosition);
        if (batch == null) {
            return List.of();
        }
        state.tables.batches.delete(batchPosition);
        for (StateListener listener : state.getListeners()) {
            listener.onBatchClosed(batch.getBatch(), outcome, stamp.position());
        }
        return batch.getBatch().getIdempotencyKeysList();
    }

    /** Changes a batch if it is open, and returns its members. */
    private List<String> updateBatch(long batchPosition, UnaryOperator<StoredBatch.Builder> change) {
        StoredBatch batch = state.openBatches.get(batchPosition);
        if (batch == null) {
            return List.of();
        }
        StoredBatch changed = change.apply(batch.toBuilder()).build();
        state.openBatches.put(batchPosition, changed);
        state.tables.batches.put(batchPosition, changed);
        return batch.getBatch().getIdempotencyKeysList();
    }

    private void markUncertain(String key, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        if (payout.getState() == PayoutState.PENDING) {
            updater.update(payout, stamp, row -> row.setState(PayoutState.UNCERTAIN));
        }
    }

    /** Takes a payout out of every batch permanently, because a source reports an arrival that the log cannot explain. */
    void withholdContradicted(String key, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.findPayoutView(key);
        if (payout != null
                && (payout.getState() == PayoutState.PENDING || payout.getState() == PayoutState.UNCERTAIN)) {
            updater.update(
                    payout, stamp, row -> row.setState(PayoutState.UNCERTAIN).setBatchPosition(0));
        }
    }

    /** Returns a payout that {@code batchPosition} never sent to the outbox. */
    private void releaseMember(String key, long batchPosition, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        if (payout.getBatchPosition() != batchPosition || !payout.getReceiptId().isEmpty()) {
            return;
        }
        if (payout.getState() == PayoutState.CANCELLED
                || payout.getState() == PayoutState.PAID
                || payout.getState() == PayoutState.DECLINED
                || payout.getConflictingReceiptsCount() > 0) {
            updater.setBatchPosition(payout, 0, stamp);
            return;
        }
        Attribution cancellation = findCancellation(payout);
        if (cancellation != null) {
            updater.update(payout, stamp, row -> CancellationTransitions.markCancelled(row, cancellation));
            return;
        }
        PayoutState next = state.replacesPaidPayout(payout.getEvidence()) ? PayoutState.CANCELLED : PayoutState.PENDING;
        if (next == payout.getState()) {
            updater.setBatchPosition(payout, 0, stamp);
        } else {
            updater.update(payout, stamp, row -> row.setState(next).setBatchPosition(0));
        }
    }
}
