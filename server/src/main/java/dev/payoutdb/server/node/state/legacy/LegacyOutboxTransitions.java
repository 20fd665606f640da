package dev.payoutdb.server.node.state.legacy;

import com.google.common.collect.Lists;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Applies the records that move a payout toward the bank: batches and their outcomes. */
final class LegacyOutboxTransitions {
    private final ShardState state;
    private final LegacyShardRules rules;
    private final ShardRows rows;
    private final LegacyPayoutUpdater updater;
    private final LegacyResultTransitions results;

    LegacyOutboxTransitions(ShardState state, LegacyPayoutUpdater updater, LegacyResultTransitions results) {
        this.state = state;
        rules = new LegacyShardRules(state);
        rows = updater.getRows();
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
            if (!LegacyPayoutRules.isSendable(payout)) {
                continue;
            }
            Attribution cancellation = findCancellation(payout);
            if (state.getLedgers().isAccountWithheld(payout.getEvidence().getAccountId())) {
                withholdContradicted(key, stamp);
            } else if (cancellation != null) {
                updater.update(payout, stamp, row -> LegacyCancellationTransitions.markCancelled(row, cancellation));
            } else if (isCountermanded(payout)) {
                updater.update(payout, stamp, row -> row.setState(PayoutState.CANCELLED));
            } else {
                updater.setBatchPosition(payout, stamp.position(), stamp);
                admitted.addIdempotencyKeys(key);
            }
        }
        if (admitted.getIdempotencyKeysCount() > 0) {
            rows.insertBatch(
                    stamp.position(),
                    StoredBatch.newBuilder().setBatch(admitted).build());
        }
    }

    private @Nullable Attribution findCancellation(StoredPayoutOrBuilder payout) {
        return payout.hasDeferredCancellation()
                ? payout.getDeferredCancellation()
                : state.getPayRuns().findCancellation(payout.getEvidence());
    }

    /** Release 0.4.0 accepted such replacements. They stay owed, so that an operator reviews them. */
    private boolean isCountermanded(StoredPayoutOrBuilder payout) {
        PayoutEvidence evidence = payout.getEvidence();
        return rules.usesRulesOfVersion4()
                && rules.isCountermanded(evidence.getIdempotencyKey(), evidence.getReplaces());
    }

    void applyOutcome(BatchOutcome outcome, RecordStamp stamp) {
        outcome.getReceiptsList().forEach(receipt -> results.applyReceipt(receipt, stamp));
        outcome.getConflictsList().forEach(conflict -> results.applyConflict(conflict, stamp));
        if (outcome.getFalseRefusalVersion() > rows.getHeader().getFalseRefusalVersion()) {
            rows.getHeader().setFalseRefusalVersion(outcome.getFalseRefusalVersion());
        }
        long batchPosition = outcome.getBatchPosition();
        List<PayoutRow> answered =
                Lists.transform(outcome.getReceiptsList(), receipt -> state.getPayoutView(receipt.getIdempotencyKey()));
        switch (outcome.getDisposition()) {
            case RECEIPTS_ONLY -> {}
            case ABANDONED -> {
                countRefusal(batchPosition, stamp);
                rows.closeBatch(outcome, answered, stamp).forEach(key -> releaseMember(key, batchPosition, stamp));
            }
            case CLOSED -> rows.closeBatch(outcome, answered, stamp).forEach(key -> markUncertain(key, stamp));
            case OVERDUE ->
                rows.updateBatch(batchPosition, batch -> batch.setOverdue(true))
                        .forEach(key -> markUncertain(key, stamp));
            case REFUSED -> rows.updateBatch(batchPosition, batch -> batch.setRefusal(outcome.getRefusal()));
            case PROVEN_UNSENT ->
                outcome.getUnsentKeysList().forEach(key -> {
                    releaseMember(key, batchPosition, stamp);
                    rows.markResentAfterBound(state.getPayoutView(key));
                });
            case UNRECOGNIZED ->
                throw new IllegalStateException("Unknown disposition=" + outcome.getDispositionValue());
        }
    }

    private void countRefusal(long batchPosition, RecordStamp stamp) {
        StoredBatch batch = state.getOpenBatches().get(batchPosition);
        if (batch != null && batch.hasRefusal() && rules.usesRulesOfVersion4()) {
            for (String key : batch.getBatch().getIdempotencyKeysList()) {
                rows.updatePayoutWithoutVersion(state.getPayoutView(key), stamp, row -> {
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
            updater.update(payout, stamp, row -> LegacyCancellationTransitions.markCancelled(row, cancellation));
            return;
        }
        PayoutState next = rules.replacesPaidPayout(payout.getEvidence()) ? PayoutState.CANCELLED : PayoutState.PENDING;
        if (next == payout.getState()) {
            updater.setBatchPosition(payout, 0, stamp);
        } else {
            updater.update(payout, stamp, row -> row.setState(next).setBatchPosition(0));
        }
    }
}
