package dev.payoutdb.server.node.state.transitions;

import com.google.common.collect.Lists;
import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.SendStatus;
import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Refusal;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.StoredBatch;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/** Applies the records that move a payout toward the bank: batches and their outcomes. */
final class OutboxTransitions {
    private final ShardState state;
    private final ShardRows rows;
    private final PayoutUpdater updater;
    private final ResultTransitions results;

    OutboxTransitions(ShardState state, PayoutUpdater updater, ResultTransitions results) {
        this.state = state;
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
        rows.forEachPayout(batch.getIdempotencyKeysList(), false, (payout, index) -> {
            if (PayoutRules.isSendable(payout)
                    && !state.isHeld(payout)
                    && updater.applyEvent(payout, createBatchEvent(payout.getEvidence(), stamp), stamp)
                                    .after()
                                    .send()
                            instanceof SendStatus.InBatch) {
                admitted.addIdempotencyKeys(batch.getIdempotencyKeys(index));
            }
        });
        if (admitted.getIdempotencyKeysCount() > 0) {
            rows.insertBatch(
                    stamp.position(),
                    StoredBatch.newBuilder().setBatch(admitted).build());
        }
    }

    /** Release 0.4.0 accepted countermanded replacements. They stay owed, so that an operator reviews them. */
    private PayoutEvent createBatchEvent(PayoutEvidence payout, RecordStamp stamp) {
        return state.getLedgers().isAccountWithheld(payout.getAccountId())
                ? new PayoutEvent.Contradicted()
                : new PayoutEvent.Batched(
                        stamp.position(),
                        state.getPayRuns().findCancellation(payout),
                        ReplacementRules.findCountermand(state, payout.getIdempotencyKey(), payout.getReplaces())
                                .isPresent());
    }

    void applyOutcome(BatchOutcome outcome, RecordStamp stamp) {
        AppliedReceipts receipts = applyReceipts(outcome, stamp);
        outcome.getConflictsList().forEach(conflict -> results.applyConflict(conflict, stamp));
        outcome.getOverdueKeysList().forEach(key -> results.markOverdue(key, stamp));
        if (outcome.getFalseRefusalVersion() > rows.getHeader().getFalseRefusalVersion()) {
            rows.getHeader().setFalseRefusalVersion(outcome.getFalseRefusalVersion());
        }
        long batchPosition = outcome.getBatchPosition();
        switch (outcome.getDisposition()) {
            case RECEIPTS_ONLY -> {}
            case ABANDONED -> {
                countRefusal(batchPosition, stamp);
                rows.closeBatch(outcome, receipts.payouts, stamp)
                        .forEach(key -> releaseMember(key, batchPosition, stamp));
            }
            case CLOSED -> {
                List<String> members = rows.closeBatch(outcome, receipts.payouts, stamp);
                if (receipts.answeredMemberCount < members.size()) {
                    members.forEach(key -> markUncertain(key, stamp));
                }
            }
            case OVERDUE ->
                rows.updateBatch(batchPosition, batch -> batch.setOverdue(true))
                        .forEach(key -> markUncertain(key, stamp));
            case REFUSED ->
                addRejection(
                        rows.updateBatch(batchPosition, batch -> batch.setRefusal(outcome.getRefusal())),
                        outcome.getRefusal(),
                        stamp);
            case PROVEN_UNSENT ->
                outcome.getUnsentKeysList().forEach(key -> {
                    releaseMember(key, batchPosition, stamp);
                    rows.markResentAfterBound(state.getPayoutView(key));
                });
            case UNRECOGNIZED ->
                throw new IllegalStateException("Unknown disposition=" + outcome.getDispositionValue());
        }
    }

    private static final class AppliedReceipts {
        final List<PayoutRow> payouts = new ArrayList<>();

        /** The members of the outcome's batch that were pending until their receipt. */
        int answeredMemberCount;
    }

    private AppliedReceipts applyReceipts(BatchOutcome outcome, RecordStamp stamp) {
        AppliedReceipts applied = new AppliedReceipts();
        rows.forEachPayout(
                Lists.transform(outcome.getReceiptsList(), Receipt::getIdempotencyKey), true, (payout, index) -> {
                    boolean wasPendingMember = payout.getState() == PayoutState.PENDING
                            && payout.getBatchPosition() == outcome.getBatchPosition();
                    results.applyReceipt(payout, outcome.getReceipts(index), stamp);
                    applied.payouts.add(payout);
                    if (wasPendingMember && payout.getState() != PayoutState.PENDING) {
                        applied.answeredMemberCount++;
                    }
                });
        return applied;
    }

    private void addRejection(List<String> members, Refusal refusal, RecordStamp stamp) {
        boolean wasAlone = members.size() == 1 && !refusal.getSharesRequest();
        updateRejections(
                members,
                refusal,
                stamp,
                rejection -> Rejections.addRejection(rejection, refusal.getError(), wasAlone, stamp.timestampMs()));
    }

    private void updateRejections(
            List<String> members, Refusal refusal, RecordStamp stamp, UnaryOperator<Rejection> change) {
        if (refusal.getError().isEmpty()) {
            return;
        }
        for (String key : members) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            if (payout.getReceiptId().isEmpty()) {
                updater.update(payout, stamp, row -> row.setRejection(change.apply(row.getRejection())));
            }
        }
    }

    private void countRefusal(long batchPosition, RecordStamp stamp) {
        StoredBatch batch = state.getOpenBatches().get(batchPosition);
        if (batch != null && batch.hasRefusal()) {
            updateRejections(
                    batch.getBatch().getIdempotencyKeysList(),
                    batch.getRefusal(),
                    stamp,
                    rejection -> Rejections.markVerified(rejection, stamp.timestampMs()));
            for (String key : batch.getBatch().getIdempotencyKeysList()) {
                rows.updatePayoutWithoutVersion(state.getPayoutView(key), stamp, row -> {
                    row.setRefusalCount(row.getRefusalCount() + 1);
                    if (batch.getRefusal().hasIsolation()) {
                        row.setIsolation(batch.getRefusal().getIsolation());
                    }
                });
            }
        }
    }

    private void markUncertain(String key, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        // Most members have their receipt, and are not decoded.
        if (payout.getState() == PayoutState.PENDING) {
            updater.applyEvent(payout, new PayoutEvent.Unanswered(), stamp);
        }
    }

    /** Takes a payout out of every batch permanently, because a source reports an arrival that the log cannot explain. */
    void withholdContradicted(String key, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.findPayoutView(key);
        if (payout != null) {
            updater.applyEvent(payout, new PayoutEvent.Contradicted(), stamp);
        }
    }

    /** Returns a payout that {@code batchPosition} never sent to the outbox. */
    private void releaseMember(String key, long batchPosition, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(key);
        Attribution runCancellation = state.getPayRuns().findCancellation(payout.getEvidence());
        updater.applyEvent(payout, new PayoutEvent.ProvenUnsent(batchPosition, runCancellation), stamp);
    }
}
