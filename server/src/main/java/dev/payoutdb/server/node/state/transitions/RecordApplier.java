package dev.payoutdb.server.node.state.transitions;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredQuarantine;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.Iterator;
import java.util.function.Supplier;

/**
 * Applies committed chunks to the state. The result depends on the evidence alone, apart from the bytes of bodies, so
 * a node that copied a gap agrees with one that had the original records.
 */
public final class RecordApplier {
    private final ShardState state;
    private final PayoutUpdater updater;
    private final ResultTransitions results;
    private final CancellationTransitions cancellations;
    private final ReplacementTransitions replacements;
    private final OutboxTransitions outbox;
    private final LedgerTransitions ledgers;
    private final UnexplainedReceiptTransitions unexplained;
    private final ReturnRepair returnRepair;

    public RecordApplier(ShardState state) {
        this.state = state;
        updater = new PayoutUpdater(state);
        results = new ResultTransitions(state, updater);
        cancellations = new CancellationTransitions(state, updater);
        replacements = new ReplacementTransitions(state, updater);
        outbox = new OutboxTransitions(state, updater, results);
        returnRepair = new ReturnRepair(state, results);
        unexplained = new UnexplainedReceiptTransitions(state, results);
        ledgers = new LedgerTransitions(state, updater, outbox);
    }

    /** Applies a chunk. Returns false if it is an epoch start with work left, which must be applied again. */
    public boolean applyChunk(ParsedChunk parsed) {
        LogChunk chunk = parsed.chunk();
        StateHeader.Builder header = state.tables.header;
        checkState(
                chunk.getFirstPosition() == header.getApplied().getPosition() + 1,
                "first_position=%s does not follow applied position=%s",
                chunk.getFirstPosition(),
                header.getApplied().getPosition());
        if (chunk.getBodiesMissing() && header.getFirstBodilessPosition() == 0) {
            header.setFirstBodilessPosition(chunk.getFirstPosition());
        }
        Iterator<ByteString> storedBodies = parsed.bodies().iterator();
        Supplier<ByteString> bodies = chunk.getBodiesMissing() ? () -> ByteString.EMPTY : storedBodies::next;
        long position = chunk.getFirstPosition();
        for (LogRecord record : parsed.records()) {
            RecordStamp stamp = new RecordStamp(chunk.getEpoch(), position++, chunk.getTimestampMs());
            switch (record.getKindCase()) {
                case CLAIM -> applyClaim(record.getClaim(), stamp);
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
                    if (!ledgers.applyEpochStart(record.getEpochStart(), chunk.getEpochId(), stamp)) {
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
                case PAY_RUN_CLOSURE -> state.tables.payRuns.applyClosure(record.getPayRunClosure());
                case MANIFEST_UPDATE -> state.tables.manifests.applyUpdate(record.getManifestUpdate());
                case KIND_NOT_SET ->
                    throw new IllegalStateException(
                            "The record at position=%d is from a newer release".formatted(stamp.position()));
            }
        }
        updater.packFinishedPayouts();
        if (header.hasRestoredFrom()) {
            header.clearRestoredFrom();
        }
        header.setApplied(Protos.getLastPoint(chunk));
        return true;
    }

    private void applyRulesVersion(int rulesVersion, RecordStamp stamp) {
        boolean usedEarlierRules = !state.usesRulesOfVersion4();
        boolean lacksCancellationPositions = !state.usesRulesOfVersion5();
        StateHeader.Builder header = state.tables.header;
        header.setRulesVersion(Math.max(header.getRulesVersion(), rulesVersion));
        if (usedEarlierRules && state.usesRulesOfVersion4()) {
            // An outcome can close a batch before repairEarlierRowsOnce runs.
            cancellations.markEarlierBatchMembers(stamp);
        }
        if (lacksCancellationPositions && state.usesRulesOfVersion5()) {
            cancellations.deriveCancellationPositions();
        }
    }

    /** The first ID in the committed log stays, so a successor reuses one that its predecessor appended. */
    private void applyHistory(EpochStart start) {
        if (state.tables.header.getHistory().getId() == 0) {
            state.tables.header.setHistory(start.hasHistory() ? start.getHistory() : Histories.UNIDENTIFIED);
        }
    }

    /** The primary appends a claim or a payout only for a key that has none, so neither is looked up here. */
    private void applyClaim(KeyClaim claim, RecordStamp stamp) {
        state.tables.claims.addPacked(claim.getIdempotencyKey(), claim.getAccountId());

        for (StateListener listener : state.getListeners()) {
            listener.onClaimAdded(claim.getIdempotencyKey(), stamp.position());
        }
    }

    private void applyPayout(PayoutEvidence evidence, ByteString body, RecordStamp stamp) {
        StoredPayout.Builder payout =
                StoredPayout.newBuilder().setEvidence(evidence).setBody(body).setState(PayoutState.PENDING);
        if (state.ledgers.isWithheld(evidence.getIdempotencyKey())
                || (state.usesRulesOfVersion4() && state.ledgers.isAccountWithheld(evidence.getAccountId()))) {
            payout.setState(PayoutState.UNCERTAIN);
        }
        returnRepair.repairChain(evidence.getReplaces(), stamp);
        replacements.linkToOriginal(payout, stamp);
        if (evidence.getForcedLedgerEpoch() != 0) {
            // Its receipt follows in the next record. Until then it must not look unsent.
            ledgers.addForcedEntry(payout.setState(PayoutState.UNCERTAIN), stamp);
        }
        // If the payout is not cancellable yet, the batch that would admit it cancels it.
        Attribution runCancellation = state.tables.payRuns.findCancellation(evidence);
        if (runCancellation != null && state.isCancellable(payout) && !state.defersCancellations()) {
            CancellationTransitions.markCancelled(payout, runCancellation);
        }
        updater.insert(payout, stamp);
        if (runCancellation != null && state.usesRulesOfVersion4()) {
            updater.addCancelledRunKey(payout, stamp);
        }
        unexplained.applyEarlierFindings(evidence, stamp);
        unexplained.removeConflictsOfLinkedChain(evidence, stamp);
        if (!evidence.getReplaces().isEmpty() && !payout.getReplacedBy().isEmpty()) {
            // The payout connects two chains, each of which may have a payment.
            replacements.openConflictIfPaidTwice(payout, stamp);
        }
    }

    /** Corrects the rows of the rules before version 4, once in a shard's history. */
    private void repairEarlierRowsOnce(RecordStamp stamp) {
        if (state.usesRulesOfVersion4() && !state.tables.header.getReturnsRepaired()) {
            state.tables.header.setReturnsRepaired(true);
            cancellations.markEarlierCancellations(stamp);
            returnRepair.repairAll(stamp);
        }
    }

    private void applyOperatorAction(OperatorAction action, RecordStamp stamp) {
        state.tables.actions.put(
                stamp.position(),
                StoredOperatorAction.newBuilder()
                        .setAction(action)
                        .setPosition(stamp.position())
                        .setTimestampMs(stamp.timestampMs())
                        .build());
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
                state.tables.header.setOutboxPaused(action.getSetOutboxPaused());
                if (action.getSetOutboxPaused()) {
                    state.tables.header.setLastPause(Protos.createPoint(stamp.epoch(), stamp.position()));
                } else {
                    state.ledgers.clearAwaitedResumes();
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
                Ledger ledger = state.ledgers.getForUpdate(action.getConfirmFenceLedgerEpoch());
                if (!ledger.isFenceConfirmed()) {
                    ledger.row.setFenceConfirmedBy(operator);
                }
            }
            case ACCEPT_RECEIPTS_THROUGH_SEQUENCE ->
                state.getUnexplainedReceipts().acceptThrough(action.getAcceptReceiptsThroughSequence());
            case DECLARE_OTHER_SYSTEMS ->
                state.getUnexplainedReceipts().setOtherSystems(action.getDeclareOtherSystems());
            case CONFIRM_CONFIGURATION ->
                state.tables.header.setConfiguration(
                        state.getConfiguration().applyConfirmation(action.getConfirmConfiguration()));
            case ACTION_NOT_SET ->
                throw new IllegalStateException("Unknown operator action at position=" + stamp.position());
        }
    }

    private void applyQuarantine(EpochStart start, RecordStamp stamp) {
        StoredQuarantine previous = state.tables.header.getQuarantine();
        StoredQuarantine next = Quarantines.applyEpochStart(
                previous, start, stamp.timestampMs(), state.getConfiguration().getNodeSites());
        if (!next.equals(previous)) {
            state.tables.header.setQuarantine(next);
        }
    }

    private void applyPin(boolean pinned, Attribution operator) {
        if (pinned) {
            state.tables.header.setPinnedBy(operator);
        } else {
            state.tables.header.clearPinnedBy();
        }
    }

    private void applyClaimFence(ClaimFence fence) {
        StateHeader.Builder header = state.tables.header;
        header.putMinimumClaimEpochs(
                fence.getClaimShard(),
                Math.max(fence.getMinimumEpoch(), header.getMinimumClaimEpochsOrDefault(fence.getClaimShard(), 0)));
    }
}
