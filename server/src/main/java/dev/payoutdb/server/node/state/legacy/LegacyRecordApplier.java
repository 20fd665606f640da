package dev.payoutdb.server.node.state.legacy;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.StoredQuarantine;
import dev.payoutdb.server.node.state.Quarantines;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.function.Supplier;

/**
 * Applies the records of epochs that a release up to 0.6.1 started. Other nodes may have applied them with that release, so
 * <b>nothing in this package may change its result.</b> A fix belongs in the current rules. Those also call the other public methods,
 * which convert and correct the rows of these rules.
 */
public final class LegacyRecordApplier {
    /** The {@code rules_version} of release 0.6.1. */
    public static final int LAST_RULES_VERSION = 5;

    private final ShardState state;
    private final ShardRows rows;
    private final LegacyShardRules rules;
    private final LegacyPayoutUpdater updater;
    private final LegacyResultTransitions results;
    private final LegacyCancellationTransitions cancellations;
    private final LegacyReplacementTransitions replacements;
    private final LegacyOutboxTransitions outbox;
    private final LegacyLedgerTransitions ledgers;
    private final LegacyUnexplainedReceiptTransitions unexplained;
    private final LegacyReturnRepair returnRepair;

    public LegacyRecordApplier(ShardState state, ShardRows rows) {
        this.state = state;
        this.rows = rows;
        rules = new LegacyShardRules(state);
        updater = new LegacyPayoutUpdater(state, rows);
        results = new LegacyResultTransitions(state, updater);
        cancellations = new LegacyCancellationTransitions(state, updater);
        replacements = new LegacyReplacementTransitions(state, updater);
        outbox = new LegacyOutboxTransitions(state, updater, results);
        returnRepair = new LegacyReturnRepair(state, results);
        unexplained = new LegacyUnexplainedReceiptTransitions(state, results);
        ledgers = new LegacyLedgerTransitions(state, updater, outbox);
    }

    /** Applies a record. Returns false if it is an epoch start with work left, which must be applied again. */
    public boolean applyRecord(LogRecord record, Supplier<ByteString> bodies, RecordStamp stamp) {
        StateHeader.Builder header = rows.getHeader();
        switch (record.getKindCase()) {
            case CLAIM ->
                rows.insertClaim(
                        record.getClaim().getIdempotencyKey(), record.getClaim().getAccountId(), stamp);
            case PAYOUT -> applyPayout(record.getPayout(), bodies.get(), stamp);
            case BATCH -> outbox.applyBatch(record.getBatch(), stamp);
            case OUTCOME -> outbox.applyOutcome(record.getOutcome(), stamp);
            case EPOCH_START -> {
                // An epoch start is alone in its chunk, so repeating the chunk repeats nothing else.
                applyHistory(record.getEpochStart());
                applyRulesVersion(record.getEpochStart().getRulesVersion(), stamp);
                if (record.getEpochStart().hasSetPinned()) {
                    applyPin(
                            record.getEpochStart().getSetPinned(),
                            record.getEpochStart().getAttribution());
                }
                if (!ledgers.applyEpochStart(record.getEpochStart(), stamp)) {
                    return false;
                }
                applyQuarantine(record.getEpochStart(), stamp);
            }
            case RECOVERED_BODY -> ledgers.applyRecoveredBody(record.getRecoveredBody(), bodies.get(), stamp);
            case LEDGER_UPDATE -> {
                // Every epoch has such a record before its first batch.
                repairEarlierRowsOnce(stamp);
                ledgers.applyUpdate(record.getLedgerUpdate(), stamp);
            }
            case OPERATOR_ACTION -> applyOperatorAction(record.getOperatorAction(), stamp);
            case UNEXPLAINED_RECEIPT -> unexplained.applyFinding(record.getUnexplainedReceipt(), stamp);
            case RECEIPT_LOG_PROGRESS -> state.getUnexplainedReceipts().setProgress(record.getReceiptLogProgress());
            case CONFIGURATION ->
                header.setConfiguration(
                        state.getConfiguration().applyChange(record.getConfiguration(), stamp.position()));
            case CLAIM_FENCE -> applyClaimFence(record.getClaimFence());
            case PAYOUT_RETURN -> results.applyReturn(record.getPayoutReturn(), stamp);
            case PAY_RUN_SWEEP -> cancellations.applySweep(record.getPayRunSweep(), stamp);
            case PAY_RUN_ADOPTION -> cancellations.applyAdoption(record.getPayRunAdoption(), stamp);
            case PAY_RUN_CLOSURE -> state.getPayRuns().applyClosure(record.getPayRunClosure());
            case MANIFEST_UPDATE -> state.getManifests().applyUpdate(record.getManifestUpdate());
            default ->
                throw new IllegalStateException("The record at position=%d has kind=%s, which rules_version=%d lacks"
                        .formatted(stamp.position(), record.getKindCase(), header.getRulesVersion()));
        }
        return true;
    }

    /** Raises the rules version of the header, and derives the fields that the rules in between lack. */
    public void applyRulesVersion(int rulesVersion, RecordStamp stamp) {
        boolean usedEarlierRules = !rules.usesRulesOfVersion4();
        boolean lacksCancellationPositions = !rules.usesRulesOfVersion5();
        StateHeader.Builder header = rows.getHeader();
        header.setRulesVersion(Math.max(header.getRulesVersion(), rulesVersion));
        if (usedEarlierRules && rules.usesRulesOfVersion4()) {
            // An outcome can close a batch before repairEarlierRowsOnce runs.
            cancellations.markEarlierBatchMembers(stamp);
        }
        if (lacksCancellationPositions && rules.usesRulesOfVersion5()) {
            cancellations.deriveCancellationPositions();
        }
    }

    /** The first ID in the committed log stays, so a successor reuses one that its predecessor appended. */
    private void applyHistory(EpochStart start) {
        if (rows.getHeader().getHistory().getId() == 0) {
            rows.getHeader().setHistory(start.hasHistory() ? start.getHistory() : Histories.UNIDENTIFIED);
        }
    }

    private void applyPayout(PayoutEvidence evidence, ByteString body, RecordStamp stamp) {
        StoredPayout.Builder payout =
                StoredPayout.newBuilder().setEvidence(evidence).setBody(body).setState(PayoutState.PENDING);
        if (state.getLedgers().isWithheld(evidence.getIdempotencyKey())
                || (rules.usesRulesOfVersion4() && state.getLedgers().isAccountWithheld(evidence.getAccountId()))) {
            payout.setState(PayoutState.UNCERTAIN);
        }
        returnRepair.repairChain(evidence.getReplaces(), stamp);
        replacements.linkToOriginal(payout, stamp);
        if (evidence.getForcedLedgerEpoch() != 0) {
            // Its receipt follows in the next record. Until then it must not look unsent.
            ledgers.addForcedEntry(payout.setState(PayoutState.UNCERTAIN), stamp);
        }
        // If the payout is not cancellable yet, the batch that would admit it cancels it.
        Attribution runCancellation = state.getPayRuns().findCancellation(evidence);
        if (runCancellation != null && rules.isCancellable(payout) && !rules.defersCancellations()) {
            LegacyCancellationTransitions.markCancelled(payout, runCancellation);
        }
        updater.insert(payout, stamp);
        unexplained.applyEarlierFindings(evidence, stamp);
        unexplained.removeConflictsOfLinkedChain(evidence, stamp);
        StoredPayoutOrBuilder inserted = state.getPayoutView(evidence.getIdempotencyKey());
        if (!evidence.getReplaces().isEmpty() && !inserted.getReplacedBy().isEmpty()) {
            // The payout connects two chains, each of which may have a payment.
            replacements.openConflictIfPaidTwice(inserted, stamp);
        }
    }

    /** Corrects the rows of the rules before version 4, once in a shard's history. */
    private void repairEarlierRowsOnce(RecordStamp stamp) {
        if (rules.usesRulesOfVersion4() && !rows.getHeader().getReturnsRepaired()) {
            rows.getHeader().setReturnsRepaired(true);
            cancellations.markEarlierCancellations(stamp);
            returnRepair.repairAll(stamp);
        }
    }

    private void applyOperatorAction(OperatorAction action, RecordStamp stamp) {
        rows.insertAction(action, stamp);
        Attribution operator = action.getAttribution();
        switch (action.getActionCase()) {
            case RESOLVE -> results.applyResolution(action.getResolve(), operator, stamp);
            case SETTLE_CONFLICT -> results.applySettlement(action.getSettleConflict(), operator, stamp);
            case CANCEL_IDEMPOTENCY_KEY ->
                cancellations.cancelPayout(action.getCancelIdempotencyKey(), operator, stamp);
            case CANCEL_PAY_RUN_ID -> cancellations.cancelPayRun(action.getCancelPayRunId(), operator, stamp);
            case WRITE_OFF_IDEMPOTENCY_KEY ->
                cancellations.writeOffPayout(action.getWriteOffIdempotencyKey(), operator, stamp);
            case SET_OUTBOX_PAUSED -> {
                rows.getHeader().setOutboxPaused(action.getSetOutboxPaused());
                if (action.getSetOutboxPaused()) {
                    rows.getHeader().setLastPause(Protos.createPoint(stamp.epoch(), stamp.position()));
                } else {
                    state.getLedgers().clearAwaitedResumes();
                }
            }
            case SET_PRIMARY_PINNED -> applyPin(action.getSetPrimaryPinned(), operator);
            case SIGN_OFF_LEDGER_EPOCH -> ledgers.applySignOff(action, stamp);
            case SETTLE_CONTRADICTIONS_LEDGER_EPOCH -> {
                ledgers.applySettlement(action, stamp);
                action.getWithholdKeys()
                        .getIdempotencyKeysList()
                        .forEach(key -> unexplained.applyWithheldKey(key, stamp));
            }
            case CONFIRM_FENCE_LEDGER_EPOCH -> {
                Ledger ledger = state.getLedgers().getForUpdate(action.getConfirmFenceLedgerEpoch());
                if (!ledger.isFenceConfirmed()) {
                    ledger.row.setFenceConfirmedBy(operator);
                }
            }
            case ACCEPT_RECEIPTS_THROUGH_SEQUENCE ->
                state.getUnexplainedReceipts().acceptThrough(action.getAcceptReceiptsThroughSequence());
            case DECLARE_OTHER_SYSTEMS ->
                state.getUnexplainedReceipts().setOtherSystems(action.getDeclareOtherSystems());
            case CONFIRM_CONFIGURATION ->
                rows.getHeader()
                        .setConfiguration(state.getConfiguration().applyConfirmation(action.getConfirmConfiguration()));
            default -> throw new IllegalStateException("Unknown operator action at position=" + stamp.position());
        }
    }

    private void applyQuarantine(EpochStart start, RecordStamp stamp) {
        StoredQuarantine previous = rows.getHeader().getQuarantine();
        StoredQuarantine next = Quarantines.applyEpochStart(
                previous, start, stamp.timestampMs(), state.getConfiguration().getNodeSites());
        if (!next.equals(previous)) {
            rows.getHeader().setQuarantine(next);
        }
    }

    private void applyPin(boolean pinned, Attribution operator) {
        if (pinned) {
            rows.getHeader().setPinnedBy(operator);
        } else {
            rows.getHeader().clearPinnedBy();
        }
    }

    private void applyClaimFence(ClaimFence fence) {
        StateHeader.Builder header = rows.getHeader();
        header.putMinimumClaimEpochs(
                fence.getClaimShard(),
                Math.max(fence.getMinimumEpoch(), header.getMinimumClaimEpochsOrDefault(fence.getClaimShard(), 0)));
    }

    /** Repairs the partial returns of {@code idempotencyKey}, which may be empty, and of the payouts that it replaces. */
    public void repairChain(String idempotencyKey, RecordStamp stamp) {
        returnRepair.repairChain(idempotencyKey, stamp);
    }

    /** Corrects the rows of all these rules. The first later epoch calls this before its first batch. */
    public void repairRows(RecordStamp stamp) {
        repairEarlierRowsOnce(stamp);
        returnRepair.repairDishonoredReturns(stamp);
    }
}
