package dev.payoutdb.server.node.state;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.RecoveredBody;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import java.util.List;
import java.util.Optional;

/** Applies the records that open, fill and sign off gap ledgers. */
final class LedgerTransitions {
    static final int OPENING_SLICE_ENTRIES = 1_024;
    private static final int MAX_LISTED_CONTRADICTIONS = 100;

    private final ShardState state;
    private final PayoutUpdater updater;
    private final OutboxTransitions outbox;

    LedgerTransitions(ShardState state, PayoutUpdater updater, OutboxTransitions outbox) {
        this.state = state;
        this.updater = updater;
        this.outbox = outbox;
    }

    /**
     * Applies one slice of an epoch start, and returns whether it is complete. Every node drops the bodies of the gap,
     * whether it had them or not, so that all nodes agree on each entry's status.
     */
    boolean applyEpochStart(EpochStart start, RecordStamp stamp) {
        StateHeader.Builder header = state.tables.header;
        long endPosition = stamp.position() - 1;
        if (!header.hasLedgerOpeningPosition()) {
            state.ledgers.add(StoredLedger.newBuilder()
                    .setNewEpoch(stamp.epoch())
                    .setOldEpoch(state.getApplied().getEpoch())
                    .setStart(start)
                    .setEndPosition(endPosition)
                    .setBodySearchPosition(start.getReplayPosition())
                    .setLastBodyPosition(endPosition)
                    .build());
            header.setLedgerOpeningPosition(start.getReplayPosition());
            if (EpochStarts.hasUnknownRange(start)) {
                state.ledgers.supersedeAssumptions(stamp.epoch());
            }
        }
        Ledger ledger = state.ledgers.getForUpdate(stamp.epoch());
        List<IndexEntry> entries =
                state.scanPositions(header.getLedgerOpeningPosition(), endPosition, OPENING_SLICE_ENTRIES);
        entries.forEach(entry -> openEntry(ledger, entry, stamp));
        if (!entries.isEmpty()) {
            header.setLedgerOpeningPosition(entries.getLast().position());
            return false;
        }
        header.clearLedgerOpeningPosition();
        if (start.getReplayPosition() < header.getFirstBodilessPosition()) {
            header.clearFirstBodilessPosition();
        }
        return true;
    }

    private void openEntry(Ledger ledger, IndexEntry entry, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
        if (PayoutRules.getEntryPosition(payout, ledger.getEpoch()) != 0) {
            return;
        }
        updater.update(payout, stamp, row -> {
            row.setGapStatus(GapStatus.UNRESOLVED)
                    .clearGapSource()
                    .addLedgers(createMembership(ledger.getEpoch(), entry.position()));
            if (!row.getBody().isEmpty()) {
                row.setWithheldBody(row.getBody()).clearBody();
            }
        });
        ledger.row.setBodySearchPosition(Math.min(ledger.getBodySearchPosition(), payout.getCommitPosition() - 1));
    }

    /** Makes {@code payout}, which is known only from its receipt, an entry of the forced ledger that it names. */
    void addForcedEntry(StoredPayout.Builder payout, RecordStamp stamp) {
        long ledgerEpoch = payout.getEvidence().getForcedLedgerEpoch();
        payout.setGapStatus(GapStatus.RECONSTRUCTED)
                .setGapSource("provider")
                .addLedgers(createMembership(ledgerEpoch, stamp.position()));
        state.ledgers.getForUpdate(ledgerEpoch).row.setLastBodyPosition(stamp.position());
    }

    private static LedgerMembership createMembership(long ledgerEpoch, long entryPosition) {
        return LedgerMembership.newBuilder()
                .setLedgerEpoch(ledgerEpoch)
                .setEntryPosition(entryPosition)
                .build();
    }

    /** Restores a body. If {@code body} is empty, this record is in a later gap, whose epoch start reopens the entry. */
    void applyRecoveredBody(RecoveredBody recovered, ByteString body, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(recovered.getIdempotencyKey());
        if (payout.getGapStatus() != GapStatus.UNRESOLVED) {
            return;
        }
        updater.update(payout, stamp, row -> {
            row.setGapStatus(recovered.getStatus()).setGapSource(recovered.getSource());
            if (!body.isEmpty()) {
                row.setBody(body).clearWithheldBody();
            }
        });
        state.tables.positions.append(stamp.position(), payout.getEvidence().getIdempotencyKey());
        for (int index = 0; index < payout.getLedgersCount(); index++) {
            state.ledgers
                    .getForUpdate(payout.getLedgers(index).getLedgerEpoch())
                    .row
                    .setLastBodyPosition(stamp.position());
        }
    }

    void applyUpdate(LedgerUpdate update, RecordStamp stamp) {
        Ledger ledger = state.ledgers.getForUpdate(update.getLedgerEpoch());
        switch (update.getUpdateCase()) {
            case STEP -> applyStep(ledger, update, stamp);
            case CONTRADICTION -> applyContradiction(ledger, update.getContradiction(), stamp);
            case COMPARISON -> ledger.row.setComparison(update.getComparison());
            case UPDATE_NOT_SET ->
                throw new IllegalStateException("Unknown ledger update at position=" + stamp.position());
        }
    }

    private void applyStep(Ledger ledger, LedgerUpdate update, RecordStamp stamp) {
        switch (update.getStep()) {
            case PROMOTED -> ledger.row.setPromotedAtMs(stamp.timestampMs());
            case RECONCILED ->
                ledger.row
                        .setReconciledAtMs(stamp.timestampMs())
                        .addAllCheckedSources(update.getCheckedSourcesList())
                        .addAllUnreachableSources(update.getUnreachableSourcesList());
            case SIGNED_OFF -> state.ledgers.signOff(ledger, stamp.timestampMs(), null);
            case RECEIPTS_READ -> ledger.row.setReceiptsRead(!ledger.isAssumptionDisproved());
            case CLAIMS_REBUILT -> ledger.row.setClaimsRebuilt(true);
            case RESTORE_DETECTED ->
                ledger.row.setRestoreReason(update.getReason()).setReceiptsRead(false);
            case STEP_UNSPECIFIED, UNRECOGNIZED ->
                throw new IllegalStateException("Unknown ledger step=" + update.getStepValue());
        }
    }

    private void applyContradiction(Ledger ledger, Contradiction contradiction, RecordStamp stamp) {
        if (ledger.row.getContradictionsList().contains(contradiction)) {
            return;
        }
        ledger.row.setContradictionCount(ledger.row.getContradictionCount() + 1);
        if (ledger.row.getContradictionsCount() < MAX_LISTED_CONTRADICTIONS) {
            ledger.row.addContradictions(contradiction);
        }
        if (contradiction.getNeedsKeys()) {
            ledger.row.setNeedsKeys(true);
        }
        if (!contradiction.getWithheldAccountId().isEmpty()) {
            state.ledgers.withholdAccount(ledger, contradiction.getWithheldAccountId());
        }
        withholdKey(state.ledgers.findOpenForced(), contradiction.getIdempotencyKey(), stamp);
    }

    /** Stops the payout of {@code idempotencyKey}. If there is none, {@code forced} keeps the key for a later one. */
    private void withholdKey(Optional<Ledger> forced, String idempotencyKey, RecordStamp stamp) {
        outbox.withholdContradicted(idempotencyKey, stamp);
        if (state.findPayoutView(idempotencyKey) == null) {
            forced.ifPresent(ledger -> state.ledgers.withholdKey(ledger, idempotencyKey));
        }
    }

    void applySettlement(OperatorAction action, RecordStamp stamp) {
        Ledger ledger = state.ledgers.getForUpdate(action.getSettleContradictionsLedgerEpoch());
        StoredLedger.Builder row = ledger.row;
        row.setSettledContradictionCount(Math.clamp(
                action.getReviewedContradictionCount(),
                row.getSettledContradictionCount(),
                row.getContradictionCount()));
        action.getWithholdKeys().getIdempotencyKeysList().forEach(key -> withholdKey(Optional.of(ledger), key, stamp));
        // The operator's statement does not cover a contradiction that was found after the review.
        if (action.getReviewedContradictionCount() >= row.getContradictionCount()) {
            row.setNeedsKeys(row.getNeedsKeys() && !action.hasWithholdKeys());
            state.ledgers.releaseAccounts(ledger, action.getReleaseAccountIdsList());
        }
    }
}
