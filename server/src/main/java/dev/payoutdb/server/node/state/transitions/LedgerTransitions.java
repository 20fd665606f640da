package dev.payoutdb.server.node.state.transitions;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.BankWaiver;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.RecoveredBody;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.BankWaivers;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerRanges;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Applies the records that open, fill and sign off gap ledgers. */
final class LedgerTransitions {
    static final int OPENING_SLICE_ENTRIES = 1_024;
    private static final int MAX_LISTED_CONTRADICTIONS = 100;

    private final ShardState state;
    private final ShardRows rows;
    private final PayoutUpdater updater;
    private final OutboxTransitions outbox;

    LedgerTransitions(ShardState state, PayoutUpdater updater, OutboxTransitions outbox) {
        this.state = state;
        rows = updater.getRows();
        this.updater = updater;
        this.outbox = outbox;
    }

    /** Applies one slice of an epoch start, and returns whether it is complete. A recent, whole gap takes one slice. */
    boolean applyEpochStart(EpochStart start, int epochId, RecordStamp stamp) {
        StateHeader.Builder header = rows.getHeader();
        if (!header.hasLedgerOpeningPosition()) {
            addLedger(start, epochId, stamp);
            header.setLedgerOpeningPosition(start.getReplayPosition());
        }
        Ledger ledger = state.getLedgers().getForUpdate(stamp.epoch());
        long position = header.getLedgerOpeningPosition();
        position = position < ledger.getWholeThroughPosition()
                ? rows.sumWholeRange(ledger, position, OPENING_SLICE_ENTRIES)
                : openUnresolvedEntries(ledger, position, stamp);
        if (position < ledger.getEndPosition()) {
            header.setLedgerOpeningPosition(position);
            return false;
        }
        header.clearLedgerOpeningPosition();
        if (ledger.getWholeThroughPosition() < header.getFirstBodilessPosition()) {
            header.clearFirstBodilessPosition();
        }
        return true;
    }

    private void addLedger(EpochStart start, int epochId, RecordStamp stamp) {
        long endPosition = stamp.position() - 1;
        state.getLedgers()
                .add(StoredLedger.newBuilder()
                        .setNewEpoch(stamp.epoch())
                        .setEpochId(epochId)
                        .setOldEpoch(state.getApplied().getEpoch())
                        .setStart(start)
                        .setEndPosition(endPosition)
                        .setBodySearchPosition(start.getReplayPosition())
                        .setLastBodyPosition(endPosition)
                        .build());
        if (EpochStarts.hasUnknownRange(start)) {
            state.getLedgers().supersedeAssumptions(stamp.epoch());
        }
    }

    /** Opens the next entries whose bodies the new primary lacks, and returns the position reached. */
    private long openUnresolvedEntries(Ledger ledger, long afterPosition, RecordStamp stamp) {
        List<IndexEntry> entries = state.scanPositions(afterPosition, ledger.getEndPosition(), OPENING_SLICE_ENTRIES);
        entries.forEach(entry -> openEntry(ledger, entry, stamp));
        return entries.isEmpty() ? ledger.getEndPosition() : entries.getLast().position();
    }

    /** Every node drops the body, whether it had it or not, so that all nodes agree on the entry's status. */
    private void openEntry(Ledger ledger, IndexEntry entry, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.getPayoutView(entry.idempotencyKey());
        // The payout's own record may lie in the whole range, and its recovered body after it.
        boolean isListed = PayoutRules.getEntryPosition(payout, ledger.getEpoch()) != 0
                || state.getLedgers().ranges.findLedgers(payout).contains(ledger);
        if (isListed && payout.getGapStatus() == GapStatus.UNRESOLVED) {
            return;
        }
        updater.update(payout, stamp, row -> {
            row.setGapStatus(GapStatus.UNRESOLVED).clearGapSource();
            if (!isListed) {
                row.addLedgers(LedgerRanges.createMembership(ledger.getEpoch(), entry.position()));
            }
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
                .addLedgers(LedgerRanges.createMembership(ledgerEpoch, stamp.position()));
        state.getLedgers().getForUpdate(ledgerEpoch).row.setLastBodyPosition(stamp.position());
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
        rows.addPosition(stamp.position(), payout.getEvidence().getIdempotencyKey());
        for (Ledger ledger : state.getLedgers().ranges.findLedgers(payout)) {
            state.getLedgers().getForUpdate(ledger.getEpoch()).row.setLastBodyPosition(stamp.position());
        }
        for (int index = 0; index < payout.getLedgersCount(); index++) {
            state.getLedgers()
                    .getForUpdate(payout.getLedgers(index).getLedgerEpoch())
                    .row
                    .setLastBodyPosition(stamp.position());
        }
    }

    void applyUpdate(LedgerUpdate update, RecordStamp stamp) {
        Ledger ledger = state.getLedgers().getForUpdate(update.getLedgerEpoch());
        switch (update.getUpdateCase()) {
            case STEP -> applyStep(ledger, update, stamp);
            case CONTRADICTION -> applyContradiction(ledger, update.getContradiction(), stamp);
            case COMPARISON -> ledger.row.setComparison(update.getComparison());
            case WITHHOLD ->
                update.getWithhold().getIdempotencyKeysList().forEach(key -> outbox.withholdContradicted(key, stamp));
            case WAIVED_PROVIDER -> completeBankWaiver(ledger, update.getWaivedProvider(), stamp);
            case UPDATE_NOT_SET ->
                throw new IllegalStateException("Unknown ledger update at position=" + stamp.position());
        }
    }

    /** The ledger still waits for the bank, until the primary has withheld what it may have paid. */
    void applyBankWaiver(BankWaiver waiver) {
        Ledger ledger = state.getLedgers().getForUpdate(waiver.getLedgerEpoch());
        if (BankWaivers.findRefusal(state, ledger, waiver.getProvider()).isEmpty()
                && !ledger.row.getWaivedProvidersList().contains(waiver.getProvider())) {
            ledger.row.addWaivedProviders(waiver.getProvider()).addWithholdingProviders(waiver.getProvider());
        }
    }

    private void completeBankWaiver(Ledger ledger, String provider, RecordStamp stamp) {
        List<String> remaining = ledger.row.getWithholdingProvidersList().stream()
                .filter(other -> !other.equals(provider))
                .toList();
        ledger.row.clearWithholdingProviders().addAllWithholdingProviders(remaining);
        rows.getHeader().setConfiguration(state.getConfiguration().applyWaiver(provider, stamp.position()));
    }

    private void applyStep(Ledger ledger, LedgerUpdate update, RecordStamp stamp) {
        switch (update.getStep()) {
            case PROMOTED -> ledger.row.setPromotedAtMs(stamp.timestampMs());
            case RECONCILED ->
                ledger.row
                        .setReconciledAtMs(stamp.timestampMs())
                        .addAllCheckedSources(update.getCheckedSourcesList())
                        .addAllUnreachableSources(update.getUnreachableSourcesList());
            case SIGNED_OFF -> state.getLedgers().signOff(ledger, stamp.timestampMs(), null);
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
            ledger.row.setNeedsKeys(true).setHasUnidentifiedReceipt(!Ledger.isOfEarlierRules(ledger));
        }
        if (!contradiction.getWithheldAccountId().isEmpty()) {
            state.getLedgers().withholdAccount(ledger, contradiction.getWithheldAccountId());
            withholdUnsentPayouts(contradiction.getWithheldAccountId(), stamp);
        }
        withholdKey(state.getLedgers().findOpenForced(), contradiction.getIdempotencyKey(), stamp);
    }

    /** Stops the payout of {@code idempotencyKey}. If there is none, {@code forced} keeps the key for a later one. */
    private void withholdKey(Optional<Ledger> forced, String idempotencyKey, RecordStamp stamp) {
        outbox.withholdContradicted(idempotencyKey, stamp);
        if (state.findPayoutView(idempotencyKey) == null) {
            forced.ifPresent(ledger -> state.getLedgers().withholdKey(ledger, idempotencyKey));
        }
    }

    /** The primary appends a pause just before the sign-off of a forced ledger. */
    void applySignOff(OperatorAction action, RecordStamp stamp) {
        Ledger ledger = state.getLedgers().getForUpdate(action.getSignOffLedgerEpoch());
        boolean wasOpen = !ledger.isSignedOff();
        state.getLedgers().signOff(ledger, stamp.timestampMs(), action.getAttribution());
        if (wasOpen
                && ledger.isSignedOff()
                && ledger.mayHaveLostActions()
                && rows.getHeader().getOutboxPaused()) {
            ledger.row.setAwaitsResume(true);
        }
    }

    /** Makes the unsent payouts of a withheld account uncertain. During a pause, no batch does that. */
    private void withholdUnsentPayouts(String accountId, RecordStamp stamp) {
        if (!state.getLedgers().isAccountWithheld(accountId)) {
            return;
        }
        StoredAccount account = state.findAccount(accountId);
        String key = account == null ? "" : account.getNewestKey();
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            String previousKey = payout.getPreviousKey();
            if (PayoutRules.isProvenUnsent(payout)) {
                outbox.withholdContradicted(key, stamp);
            }
            key = previousKey;
        }
    }

    /** The keys of a settlement are only those of lost chains if it releases accounts, and no invalid receipt awaits its keys. */
    private void recordUnidentifiedReceiptKeys(Ledger ledger, OperatorAction settlement) {
        if (!Ledger.isOfEarlierRules(ledger)
                && (settlement.getReleaseAccountIdsCount() == 0
                        || state.getLedgers().needsKeys())) {
            Set<String> keys = new LinkedHashSet<>(ledger.row.getUnidentifiedReceiptKeysList());
            keys.addAll(settlement.getWithholdKeys().getIdempotencyKeysList());
            ledger.row.clearUnidentifiedReceiptKeys().addAllUnidentifiedReceiptKeys(keys);
        }
    }

    void applySettlement(OperatorAction action, RecordStamp stamp) {
        Ledger ledger = state.getLedgers().getForUpdate(action.getSettleContradictionsLedgerEpoch());
        StoredLedger.Builder row = ledger.row;
        row.setSettledContradictionCount(Math.clamp(
                action.getReviewedContradictionCount(),
                row.getSettledContradictionCount(),
                row.getContradictionCount()));
        action.getWithholdKeys().getIdempotencyKeysList().forEach(key -> withholdKey(Optional.of(ledger), key, stamp));
        recordUnidentifiedReceiptKeys(ledger, action);
        // The operator's statement does not cover a contradiction that was found after the review.
        if (action.getReviewedContradictionCount() >= row.getContradictionCount()) {
            row.setNeedsKeys(row.getNeedsKeys() && !action.hasWithholdKeys());
            // A batch may have returned a payout since, and an earlier release left such payouts pending.
            action.getReleaseAccountIdsList().forEach(accountId -> withholdUnsentPayouts(accountId, stamp));
            state.getLedgers().releaseAccounts(ledger, action.getReleaseAccountIdsList());
        }
    }
}
