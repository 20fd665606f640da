package dev.payoutdb.server.node.state.transitions;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredQuarantine;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.Quarantines;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.legacy.LegacyRecordApplier;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.rows.TableRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import dev.payoutdb.storage.kv.DamagedStoreException;
import java.util.List;

/**
 * Applies committed chunks to the state. The result depends on the evidence alone, apart from the bytes of bodies, so
 * a node that copied a gap agrees with one that had the original records.
 */
public final class RecordApplier {
    /** Every write of the header includes them. */
    private static final int MAX_ACTION_ID_COUNT = 64;

    /**
     * Release 0.7.0 put any number of sweeps into one chunk, which is applied in parts of this size. No chunk of a later primary
     * reaches it, so a primary never decides on a partly applied state.
     */
    private static final int MAX_PART_DIRTY_BYTES = 32 << 20;

    private final ShardState state;
    private final ShardRows rows;
    private final ResultTransitions results;
    private final CancellationTransitions cancellations;
    private final ReplacementTransitions replacements;
    private final OutboxTransitions outbox;
    private final LedgerTransitions ledgers;
    private final SalvageTransitions salvage;
    private final UnexplainedReceiptTransitions unexplained;
    private final LegacyRecordApplier legacy;

    public RecordApplier(ShardState state) {
        this.state = state;
        rows = new TableRows(state);
        salvage = new SalvageTransitions(state, rows);
        legacy = new LegacyRecordApplier(state, rows);
        PayoutUpdater updater = new PayoutUpdater(state, rows);
        results = new ResultTransitions(state, updater);
        cancellations = new CancellationTransitions(state, updater);
        replacements = new ReplacementTransitions(state, updater);
        outbox = new OutboxTransitions(state, updater, results);
        unexplained = new UnexplainedReceiptTransitions(state, results);
        ledgers = new LedgerTransitions(state, updater, outbox);
    }

    /** Applies a chunk. Returns false if it is an epoch start or an oversized chunk with work left, which must be applied again. */
    public boolean applyChunk(ParsedChunk parsed) {
        LogChunk chunk = parsed.chunk();
        StateHeader.Builder header = rows.getHeader();
        checkState(
                chunk.getFirstPosition() == header.getApplied().getPosition() + 1,
                "first_position=%s does not follow applied position=%s",
                chunk.getFirstPosition(),
                header.getApplied().getPosition());

        if (chunk.getBodiesMissing() && header.getFirstBodilessPosition() == 0) {
            header.setFirstBodilessPosition(chunk.getFirstPosition());
        }
        long position = chunk.getFirstPosition();
        long resumedPosition = findResumedPosition(chunk);
        long dirtyBytesLimit = rows.getDirtyBytes() + MAX_PART_DIRTY_BYTES;
        List<PayoutRow> newPayouts = parsed.newPayouts();
        int payoutIndex = 0;
        for (ParsedChunk.Entry entry : parsed.entries()) {
            if (position < resumedPosition) {
                payoutIndex += entry instanceof ParsedChunk.Payout ? 1 : 0;
                position++;
                continue;
            }
            if (isSweepOrAdoption(entry) && rows.getDirtyBytes() >= dirtyBytesLimit) {
                header.setPartlyApplied(Protos.getLastPoint(chunk).toBuilder().setPosition(position - 1));
                return false;
            }
            if (entry instanceof ParsedChunk.Payout) {
                if (payoutIndex % ShardRows.GROUP_SIZE == 0) {
                    rows.prepareInsertions(newPayouts.subList(
                            payoutIndex, Math.min(newPayouts.size(), payoutIndex + ShardRows.GROUP_SIZE)));
                }
                payoutIndex++;
            }
            if (!applyEntry(
                    entry, chunk.getEpochId(), new RecordStamp(chunk.getEpoch(), position++, chunk.getTimestampMs()))) {
                return false;
            }
        }
        rows.finishChunk(chunk);
        if (header.hasRestoredFrom()) {
            header.clearRestoredFrom();
        }
        if (header.hasPartlyApplied()) {
            header.clearPartlyApplied();
        }
        header.setApplied(Protos.getLastPoint(chunk));
        return true;
    }

    /** Returns the position of the first record of {@code chunk} that the rows lack. */
    private long findResumedPosition(LogChunk chunk) {
        if (!rows.getHeader().hasPartlyApplied()) {
            return chunk.getFirstPosition();
        }
        LogPoint part = rows.getHeader().getPartlyApplied();
        if (!Epoch.of(part).equals(Epoch.of(Protos.getLastPoint(chunk)))) {
            throw new DamagedStoreException(
                    "The rows have a part of a lost chunk of epoch=%d, up to position=%d"
                            .formatted(part.getEpoch(), part.getPosition()),
                    null);
        }
        return part.getPosition() + 1;
    }

    private static boolean isSweepOrAdoption(ParsedChunk.Entry entry) {
        return entry instanceof ParsedChunk.Other other
                && (other.record().hasPayRunSweep() || other.record().hasPayRunAdoption());
    }

    /** An epoch start or a version change selects the rules from its position on. The version never decreases. */
    private boolean applyEntry(ParsedChunk.Entry entry, int epochId, RecordStamp stamp) {
        int rulesVersion = rows.getHeader().getRulesVersion();
        switch (entry) {
            case ParsedChunk.Claim(String key, String accountId) -> rows.insertClaim(key, accountId, stamp);
            case ParsedChunk.Payout payout
            when isLegacy(rulesVersion) ->
                legacy.applyRecord(
                        LogRecord.newBuilder()
                                .setPayout(payout.row().getEvidence())
                                .build(),
                        payout.row()::getBody,
                        stamp);
            case ParsedChunk.Payout payout -> applyPayout(payout.row(), stamp);
            case ParsedChunk.Other(LogRecord record, ByteString body) -> {
                int startVersion = record.getEpochStart().getRulesVersion();
                state.checkRulesVersion(startVersion);
                return isLegacy(Math.max(rulesVersion, startVersion))
                        ? legacy.applyRecord(record, () -> body, stamp)
                        : applyRecord(record, body, epochId, stamp);
            }
        }
        return true;
    }

    private static boolean isLegacy(int rulesVersion) {
        return rulesVersion <= LegacyRecordApplier.LAST_RULES_VERSION;
    }

    /** Returns false if {@code record} is an epoch start with work left. */
    private boolean applyRecord(LogRecord record, ByteString body, int epochId, RecordStamp stamp) {
        StateHeader.Builder header = rows.getHeader();
        switch (record.getKindCase()) {
            case CLAIM, PAYOUT ->
                throw new IllegalArgumentException(
                        "A record of kind=%s is read in place".formatted(record.getKindCase()));
            case BATCH -> outbox.applyBatch(record.getBatch(), stamp);
            case OUTCOME -> outbox.applyOutcome(record.getOutcome(), stamp);
            case EPOCH_START -> {
                // An epoch start is alone in its chunk, so repeating the chunk repeats nothing else.
                applyHistory(record.getEpochStart());
                legacy.applyRulesVersion(record.getEpochStart().getRulesVersion(), stamp);
                if (record.getEpochStart().hasSetPinned()) {
                    applyPin(
                            record.getEpochStart().getSetPinned(),
                            record.getEpochStart().getAttribution());
                }
                if (!ledgers.applyEpochStart(record.getEpochStart(), epochId, stamp)) {
                    return false;
                }
                applyQuarantine(record.getEpochStart(), stamp);
            }
            case RECOVERED_BODY -> ledgers.applyRecoveredBody(record.getRecoveredBody(), body, stamp);
            case LEDGER_UPDATE -> {
                // Every epoch has such a record before its first batch.
                repairLegacyRowsOnce(stamp);
                ledgers.applyUpdate(record.getLedgerUpdate(), stamp);
            }
            case OPERATOR_ACTION -> applyOperatorAction(record.getOperatorAction(), stamp);
            case UNEXPLAINED_RECEIPT -> unexplained.applyFinding(record.getUnexplainedReceipt(), stamp);
            case RECEIPT_LOG_PROGRESS -> state.getUnexplainedReceipts().setProgress(record.getReceiptLogProgress());
            case CONFIGURATION ->
                header.setConfiguration(
                        state.getConfiguration().applyChange(record.getConfiguration(), stamp.position()));
            case SALVAGE -> salvage.applySalvage(record.getSalvage(), stamp);
            case BANK_UPDATE ->
                rows.getHeader().setBank(BankState.applyUpdate(rows.getHeader().getBank(), record.getBankUpdate()));
            case CLAIM_FENCE -> applyClaimFence(record.getClaimFence());
            case PAYOUT_RETURN -> results.applyReturn(record.getPayoutReturn(), stamp);
            case PAY_RUN_SWEEP -> cancellations.applySweep(record.getPayRunSweep(), stamp);
            case HOLD_RELEASE ->
                record.getHoldRelease().getPartsList().forEach(part -> {
                    part.getAmendedKeysList()
                            .forEach(key -> cancellations.cancelPayout(key, ReplacementRules.AMENDMENT, stamp));
                    rows.releaseHold(part, stamp);
                });
            case PAY_RUN_ADOPTION -> cancellations.applyAdoption(record.getPayRunAdoption(), stamp);
            case PAY_RUN_CLOSURE -> state.getPayRuns().applyClosure(record.getPayRunClosure());
            case HOME_UPDATE -> state.getHomeTable().applyUpdate(record.getHomeUpdate());
            case MANIFEST_UPDATE -> state.getManifests().applyUpdate(record.getManifestUpdate());
            case VERSION_CHANGE -> {
                state.checkRulesVersion(record.getVersionChange().getRulesVersion());
                legacy.applyRulesVersion(record.getVersionChange().getRulesVersion(), stamp);
            }
            case KIND_NOT_SET ->
                throw new IllegalStateException(
                        "The record at position=%d is from a newer release".formatted(stamp.position()));
        }
        return true;
    }

    /** The first ID in the committed log stays, so a successor reuses one that its predecessor appended. */
    private void applyHistory(EpochStart start) {
        if (rows.getHeader().getHistory().getId() == 0) {
            rows.getHeader().setHistory(start.hasHistory() ? start.getHistory() : Histories.UNIDENTIFIED);
        }
    }

    /** The primary appends a payout only for a key that has none, so that is not checked here. */
    private void applyPayout(PayoutRow payout, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        if (!evidence.getReplaces().isEmpty()) {
            legacy.repairChain(evidence.getReplaces(), stamp);
        }
        PayoutLifecycle lifecycle = replacements.linkNewPayout(evidence, stamp);
        // If the payout is not cancellable yet, the batch that would admit it cancels it.
        Attribution runCancellation = state.getPayRuns().findCancellation(evidence);
        if (runCancellation != null && state.knowsSends(evidence.getAccountId()) && !state.defersCancellations()) {
            lifecycle = lifecycle.apply(new PayoutEvent.PayRunCancelled(runCancellation, false));
        }
        if (!lifecycle.equals(payout.getLifecycle())) {
            payout.setLifecycle(lifecycle);
        }
        if (evidence.getForcedLedgerEpoch() != 0) {
            payout.editFields(row -> ledgers.addForcedEntry(row, stamp));
        }
        rows.insertPayout(payout, true, stamp);
        recordReissue(evidence, stamp);
        unexplained.applyEarlierFindings(evidence, stamp);
        if (!evidence.getReplaces().isEmpty() && !lifecycle.chain().replacedBy().isEmpty()) {
            // The payout connects two chains, each of which may have a payment.
            unexplained.removeConflictsOfLinkedChain(evidence, stamp);
            replacements.openConflictIfPaidTwice(evidence.getIdempotencyKey(), stamp);
        }
        salvage.countNewPayout(evidence);
    }

    /** A reissue sends money on an operator's decision. One that was rebuilt from its receipt has no known actor or time. */
    private void recordReissue(PayoutEvidence evidence, RecordStamp stamp) {
        if (!evidence.getReplaces().isEmpty()
                && evidence.getForcedLedgerEpoch() == 0
                && Reissues.isReissue(evidence.getIdempotencyKey(), evidence.getReplaces())) {
            rows.insertAction(
                    OperatorAction.newBuilder()
                            .setAttribution(Attribution.newBuilder().setActor(evidence.getSubmittedBy()))
                            .setReissueIdempotencyKey(evidence.getReplaces())
                            .build(),
                    stamp);
        }
    }

    private void repairLegacyRowsOnce(RecordStamp stamp) {
        if (!rows.getHeader().getLegacyRowsRepaired()) {
            rows.getHeader().setLegacyRowsRepaired(true);
            legacy.repairRows(stamp);
            replacements.reopenSettledChains(stamp);
            cancellations.openConflictsOfEarlierStops(stamp);
        }
    }

    private void applyOperatorAction(OperatorAction action, RecordStamp stamp) {
        rows.insertAction(action, stamp);
        if (action.getActionId() != 0) {
            recordActionId(action.getActionId());
        }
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
                if (rows.getHeader().getOutboxPaused() && !action.getSetOutboxPaused()) {
                    rows.getHeader()
                            .setBank(BankState.applyResume(
                                    rows.getHeader().getBank(), rows.getHeader().getPendingCount()));
                }
                rows.getHeader().setOutboxPaused(action.getSetOutboxPaused());
                if (action.getSetOutboxPaused()) {
                    rows.getHeader().setLastPause(Protos.createPoint(stamp.epoch(), stamp.position()));
                } else {
                    state.getLedgers().clearAwaitedResumes();
                }
            }
            case DISMISS_SALVAGE -> salvage.applyDismissal(action.getDismissSalvage(), operator, stamp);
            case WAIVE_BANK -> ledgers.applyBankWaiver(action.getWaiveBank());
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
            case CONFIRM_CONFIGURATION -> applyConfirmation(action.getConfirmConfiguration(), stamp);
            case UPDATE_EMPLOYER -> {}
            case REISSUE_IDEMPOTENCY_KEY, ACTION_NOT_SET ->
                throw new IllegalStateException("Unknown operator action at position=" + stamp.position());
        }
    }

    private void recordActionId(long actionId) {
        List<Long> earlierIds = rows.getHeader().getRecentActionIdsList();
        List<Long> keptIds = List.copyOf(
                earlierIds.subList(Math.max(0, earlierIds.size() + 1 - MAX_ACTION_ID_COUNT), earlierIds.size()));
        rows.getHeader().clearRecentActionIds().addAllRecentActionIds(keptIds).addRecentActionIds(actionId);
    }

    private void applyConfirmation(ConfigurationConfirmation confirmation, RecordStamp stamp) {
        StateHeader.Builder header = rows.getHeader();
        if (BankState.concernsBank(confirmation)) {
            header.setBank(BankState.applyConfirmation(header.getBank(), confirmation, stamp.position()));
        } else {
            header.setConfiguration(state.getConfiguration().applyConfirmation(confirmation));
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
}
