package dev.payoutdb.simulation.history;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.node.admin.OperatorActions;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * An interpretation of one committed log that shares no code with the production state machine. It checks the rules
 * that the log alone can break: one record for a key, and no batch before every ledger is signed off.
 */
public final class LogModel {
    private final int shard;
    private final boolean manualSignOff;
    private final Map<String, PayoutModel> payouts = new LinkedHashMap<>();
    private final Map<String, List<PayoutModel>> payoutsByAccount = new LinkedHashMap<>();
    private final Map<String, String> claims = new HashMap<>();
    private final NavigableMap<Long, String> keysByBodyPosition = new TreeMap<>();
    private final NavigableMap<Long, LedgerModel> ledgers = new TreeMap<>();
    private final Set<String> unresolvedKeys = new HashSet<>();
    private final Set<String> withheldKeys = new HashSet<>();
    private final Set<String> possiblyRepeatedKeys = new HashSet<>();

    /** The payment hashes of the returns that were read without a payout, by key. */
    private final SetMultimap<String, ByteString> returnedPaymentHashes = HashMultimap.create();

    private final Set<String> writtenOffKeys = new HashSet<>();
    private final Set<String> cancelledPayRunIds = new HashSet<>();

    private long promotedEpoch;
    private long pauseVersion;
    private boolean awaitsLostActions;

    LogModel(int shard, boolean manualSignOff) {
        this.shard = shard;
        this.manualSignOff = manualSignOff;
    }

    public @Nullable PayoutModel findPayout(String idempotencyKey) {
        return payouts.get(idempotencyKey);
    }

    public Collection<PayoutModel> getPayouts() {
        return payouts.values();
    }

    /** Returns the payouts of {@code accountId}, oldest first. */
    public List<PayoutModel> getAccountPayouts(String accountId) {
        return payoutsByAccount.getOrDefault(accountId, List.of());
    }

    public Set<String> getAccountIds() {
        return payoutsByAccount.keySet();
    }

    public @Nullable String findClaim(String idempotencyKey) {
        return claims.get(idempotencyKey);
    }

    public NavigableMap<Long, LedgerModel> getLedgers() {
        return ledgers;
    }

    /** Returns the newest epoch with a committed start, or 0. */
    public long getEpoch() {
        return ledgers.isEmpty() ? 0 : ledgers.lastKey();
    }

    /** Returns the newest epoch whose promotion was reported, or 0. */
    public long getPromotedEpoch() {
        return promotedEpoch;
    }

    /** Returns the position of the last pause of the outbox, or 0. */
    public long getPauseVersion() {
        return pauseVersion;
    }

    /** Returns whether a forced ledger was signed off, and no resume has followed. */
    public boolean awaitsLostActions() {
        return awaitsLostActions;
    }

    /** Returns whether the payout was created between a possible loss of orders and the resume. */
    public boolean mayRepeatLostPayout(String idempotencyKey) {
        return possiblyRepeatedKeys.contains(idempotencyKey);
    }

    /** Returns whether a waived bank may have paid the payout. */
    public boolean isWithheldForBank(String idempotencyKey) {
        return withheldKeys.contains(idempotencyKey);
    }

    public boolean areLedgersSignedOff() {
        return !ledgers.isEmpty() && ledgers.values().stream().allMatch(LedgerModel::isSignedOff);
    }

    /** Returns whether no forced failover and no restore has lost records. */
    public boolean hasWholeHistory() {
        return ledgers.values().stream().noneMatch(LedgerModel::isForced);
    }

    void applyRecord(CommittedRecord record) {
        LogRecord content = record.content();
        switch (content.getKindCase()) {
            case CLAIM ->
                claims.putIfAbsent(
                        content.getClaim().getIdempotencyKey(),
                        content.getClaim().getAccountId());
            case PAYOUT -> applyPayout(record);
            case PAY_RUN_ADOPTION ->
                content.getPayRunAdoption()
                        .getIdempotencyKeysList()
                        .forEach(key -> requireNonNull(payouts.get(key)).applyAdoption(record));
            case BATCH -> applyBatch(record);
            case OUTCOME -> applyOutcome(content.getOutcome(), record.position());
            case UNEXPLAINED_RECEIPT -> applyFinding(content.getUnexplainedReceipt(), record.position());
            case EPOCH_START -> openLedger(record);
            case RECOVERED_BODY -> applyRecoveredBody(record);
            case LEDGER_UPDATE -> applyLedgerUpdate(content.getLedgerUpdate());
            case OPERATOR_ACTION -> applyOperatorAction(content.getOperatorAction(), record.position());
            default -> {}
        }
    }

    private void applyFinding(UnexplainedReceipt finding, long position) {
        if (finding.getKind() == UnexplainedReceipt.Kind.NEVER_SENT) {
            applyReceipt(finding.getIdempotencyKey(), position);
        } else if (finding.getKind() == UnexplainedReceipt.Kind.UNKNOWN_KEY
                && !finding.getReceipt().getReturnedReceiptId().isEmpty()) {
            returnedPaymentHashes.put(
                    finding.getIdempotencyKey(), finding.getReceipt().getPaymentHash());
        }
    }

    private void applyPayout(CommittedRecord record) {
        PayoutModel payout = new PayoutModel(record);
        String key = payout.getEvidence().getIdempotencyKey();
        verify(!payouts.containsKey(key), "second-record", "shard=%s committed key=%s twice", shard, key);
        verifyReplacement(payout.getEvidence());
        payout.changePositions.add(record.position());
        // A whole return implies its receipt, whose own record then changes nothing.
        payout.hasReceipt =
                returnedPaymentHashes.containsEntry(key, payout.getEvidence().getPaymentHash());
        payouts.put(key, payout);
        if (awaitsLostActions
                || ledgers.values().stream().anyMatch(ledger -> !ledger.isSignedOff() && ledger.needsOperator())) {
            possiblyRepeatedKeys.add(key);
        }
        payoutsByAccount
                .computeIfAbsent(payout.getEvidence().getAccountId(), _ -> new ArrayList<>())
                .add(payout);
        keysByBodyPosition.put(record.position(), key);
        if (payout.getEvidence().getForcedLedgerEpoch() != 0) {
            getLedger(payout.getEvidence().getForcedLedgerEpoch()).getKeys().add(key);
        }
    }

    /** After a loss of records, a replacement may be rebuilt or repeated behind the order that followed it. */
    private void verifyReplacement(PayoutEvidence payout) {
        PayoutModel original = payouts.get(payout.getReplaces());
        if (original != null && hasWholeHistory()) {
            String key = payout.getIdempotencyKey();
            verify(!writtenOffKeys.contains(payout.getReplaces()), "written-off-payout-replaced", "key=%s", key);
            verify(
                    !Reissues.isReissue(key, payout.getReplaces())
                            || !cancelledPayRunIds.contains(
                                    original.getEvidence().getPayRunId()),
                    "cancelled-pay-run-reissued",
                    "key=%s",
                    key);
        }
    }

    /** Only the first body after a ledger has opened the entry counts. */
    private void applyRecoveredBody(CommittedRecord record) {
        String key = record.content().getRecoveredBody().getIdempotencyKey();
        if (unresolvedKeys.remove(key)) {
            keysByBodyPosition.put(record.position(), key);
            requireNonNull(payouts.get(key)).changePositions.add(record.position());
        }
    }

    private void applyBatch(CommittedRecord record) {
        verify(
                areLedgersSignedOff(),
                "batch-before-sign-off",
                "shard=%s committed a batch at position=%s while a ledger was open",
                shard,
                record.position());
        verify(
                !awaitsLostActions,
                "batch-before-lost-orders",
                "shard=%s committed a batch at position=%s, with no resume since the sign-off of a forced ledger",
                shard,
                record.position());
        for (String key : record.content().getBatch().getIdempotencyKeysList()) {
            PayoutModel payout = payouts.get(key);
            verify(payout != null, "batch-of-unknown-key", "shard=%s batched key=%s", shard, key);
            requireNonNull(payout).lastBatch = record;
        }
    }

    private void applyOutcome(BatchOutcome outcome, long position) {
        outcome.getReceiptsList().stream()
                .filter(receipt -> !receipt.hasChangeNotice())
                .forEach(receipt -> applyReceipt(receipt.getIdempotencyKey(), position));
        if (outcome.getDisposition() == BatchOutcome.Disposition.REFUSED) {
            payouts.values().stream()
                    .filter(payout ->
                            payout.lastBatch != null && payout.lastBatch.position() == outcome.getBatchPosition())
                    .forEach(payout -> payout.refusedBatchPosition = outcome.getBatchPosition());
        }
        for (String key : outcome.getUnsentKeysList()) {
            PayoutModel payout = requireNonNull(payouts.get(key));
            verify(
                    !payout.wasResentAfterBound() || payout.provenUnsentBatchPosition == outcome.getBatchPosition(),
                    "second-resend",
                    "key=%s",
                    key);
            payout.provenUnsentBatchPosition = outcome.getBatchPosition();
        }
    }

    private void applyReceipt(String idempotencyKey, long position) {
        PayoutModel payout = payouts.get(idempotencyKey);
        if (payout != null && !payout.hasReceipt) {
            payout.hasReceipt = true;
            payout.changePositions.add(position);
        }
    }

    private void openLedger(CommittedRecord record) {
        long replayPosition = record.content().getEpochStart().getReplayPosition();
        long wholeThroughPosition =
                Math.max(replayPosition, record.content().getEpochStart().getWholeThroughPosition());
        Set<String> keys = new LinkedHashSet<>();
        keysByBodyPosition.tailMap(replayPosition, false).forEach((position, key) -> {
            if (position > wholeThroughPosition) {
                unresolvedKeys.add(key);
                keys.add(key);
            } else if (requireNonNull(payouts.get(key)).getCreation().position() == position) {
                keys.add(key);
            }
        });
        keys.forEach(key -> requireNonNull(payouts.get(key)).changePositions.add(record.position()));
        LedgerModel opened = new LedgerModel(record, keys);
        ledgers.values()
                .forEach(ledger -> ledger.superseded |=
                        opened.isForced() && !ledger.steps.contains(LedgerUpdate.Step.RECEIPTS_READ));
        ledgers.put(record.getEpoch(), opened);
    }

    private void applyLedgerUpdate(LedgerUpdate update) {
        LedgerModel ledger = getLedger(update.getLedgerEpoch());
        ledger.steps.add(update.getStep());
        ledger.waivesBank |= update.hasWaivedProvider();
        withheldKeys.addAll(update.getWithhold().getIdempotencyKeysList());
        if (update.hasContradiction()) {
            ledger.addContradiction(update.getContradiction());
        } else if (update.getStep() == LedgerUpdate.Step.PROMOTED) {
            promotedEpoch = Math.max(promotedEpoch, ledger.getEpoch());
        } else if (update.getStep() == LedgerUpdate.Step.SIGNED_OFF) {
            verify(
                    ledger.isSignedOff()
                            || (!ledger.needsOperator() && (!manualSignOff || ledger.isExemptFromManualSignOff())),
                    "sign-off-without-operator",
                    "shard=%s signed off the ledger of epoch=%s, which needs an operator",
                    shard,
                    ledger.getEpoch());
            ledger.signOffIfReady();
        }
    }

    private void applyOperatorAction(OperatorAction action, long position) {
        if (action.getSetOutboxPaused()) {
            pauseVersion = OperatorActions.computePauseVersion(Protos.createPoint(getEpoch(), position));
        } else if (action.hasSetOutboxPaused()) {
            awaitsLostActions = false;
        } else if (action.hasWriteOffIdempotencyKey()) {
            writtenOffKeys.add(action.getWriteOffIdempotencyKey());
        } else if (action.hasCancelPayRunId()) {
            cancelledPayRunIds.add(action.getCancelPayRunId());
        } else if (action.hasSignOffLedgerEpoch()) {
            LedgerModel ledger = getLedger(action.getSignOffLedgerEpoch());
            boolean wasOpen = !ledger.isSignedOff();
            ledger.signOffIfReady();
            awaitsLostActions |= wasOpen && ledger.isSignedOff() && ledger.needsOperator();
        } else if (action.hasSettleContradictionsLedgerEpoch()) {
            getLedger(action.getSettleContradictionsLedgerEpoch()).settleContradictions(action);
        } else if (action.hasConfirmFenceLedgerEpoch()) {
            getLedger(action.getConfirmFenceLedgerEpoch()).fenceConfirmed = true;
        }
    }

    private LedgerModel getLedger(long epoch) {
        LedgerModel ledger = ledgers.get(epoch);
        verify(ledger != null, "unknown-ledger", "shard=%s has no ledger of epoch=%s", shard, epoch);
        return requireNonNull(ledger);
    }
}
