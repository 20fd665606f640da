package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.BankResult;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.BankDetails;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.external.SimulatedBank;
import dev.payoutdb.simulation.history.CommittedRecord;
import dev.payoutdb.simulation.history.KnownChunk;
import dev.payoutdb.simulation.history.LedgerModel;
import dev.payoutdb.simulation.history.LogModel;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.runtime.Violation;
import dev.payoutdb.simulation.workload.WriteHistory;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Compares a quiescent shard's payouts with the clients' history, the committed log and the bank's receipts. */
final class PayoutAudit {
    private final SimulatedCluster cluster;
    private final WriteHistory writes;
    private final int shard;
    private final LogModel model;
    private final Set<String> withheldAccountIds;
    private final Map<String, StoredPayout> listed = new LinkedHashMap<>();

    PayoutAudit(SimulatedCluster cluster, WriteHistory writes, int shard, List<StoredPayout> payouts) {
        this.cluster = cluster;
        this.writes = writes;
        this.shard = shard;
        model = cluster.getModel(shard);
        withheldAccountIds = WithheldAccountAudit.verifyWithheldAccounts(cluster, shard);
        for (StoredPayout payout : payouts) {
            verify(listed.put(payout.getEvidence().getIdempotencyKey(), payout) == null, "listed-twice", "%s", payout);
        }
    }

    void verifyPayouts() {
        for (PayoutRequest request : writes.getAcknowledgedRequests()) {
            String key = request.getIdempotencyKey();
            if (isOwnAccount(request.getAccountId()) && !cluster.getMonitor().isDiscarded(key)) {
                StoredPayout payout = listed.get(key);
                verify(
                        payout != null
                                && payout.getEvidence()
                                        .getRequestHash()
                                        .equals(RequestHash.compute(request.toByteString())),
                        "acknowledged-payout-missing",
                        "key=%s is listed as %s",
                        key,
                        payout);
            }
        }
        for (Receipt receipt : cluster.getBank().getReceipts()) {
            String key = receipt.getIdempotencyKey();
            boolean isLostWithoutTrace = cluster.getBank().isReceiptInvalid(key)
                    && cluster.getMonitor().isDiscarded(key);
            verify(
                    cluster.getMonitor().findPayout(key) != null
                            || isLostWithoutTrace
                            || cluster.getBank().isForeign(key),
                    "receipt-without-payout",
                    "key=%s",
                    key);
            if (cluster.getBank().isReceiptInvalid(key)) {
                verifyInvalidReceiptIsContradiction(receipt);
            }
        }
        verify(
                listed.size() == model.getPayouts().size(),
                "listing-incomplete",
                "shard=%s lists %s of %s payouts",
                shard,
                listed.size(),
                model.getPayouts().size());
        listed.values().forEach(this::verifyPayout);
    }

    /** A forced shard cannot tell whose an invalid receipt is, unless it has recorded that receipt for a payout. */
    private void verifyInvalidReceiptIsContradiction(Receipt receipt) {
        String key = receipt.getIdempotencyKey();
        boolean isKeyUnreadable = cluster.getBank().isKeyUnreadable(key);
        StoredPayout payout = listed.get(key);
        if (!isKeyUnreadable && payout != null && payout.getReceiptId().equals(receipt.getReceiptId())) {
            return;
        }
        String expectedKey = isKeyUnreadable ? "" : key;
        String expectedPrefix =
                "receipt_id=%s is invalid".formatted(cluster.getBank().getLoggedReceiptId(receipt));
        for (LedgerModel ledger : model.getLedgers().values()) {
            verify(
                    !ledger.isForced()
                            || ledger.getContradictions().stream()
                                    .anyMatch(contradiction -> contradiction
                                                    .getIdempotencyKey()
                                                    .equals(expectedKey)
                                            && contradiction.getExplanation().startsWith(expectedPrefix)),
                    "invalid-receipt-without-contradiction",
                    "shard=%s had no contradiction for receipt_id=%s before the sign-off of epoch=%s",
                    shard,
                    receipt.getReceiptId(),
                    ledger.getEpoch());
        }
    }

    private void verifyPayout(StoredPayout payout) {
        String key = payout.getEvidence().getIdempotencyKey();
        PayoutModel logged = requireNonNull(model.findPayout(key), key);
        Receipt receipt = cluster.getBank().findReceipt(key);
        int claimShard = cluster.getTopology().getShardMap().getClaimShard(key);
        verify(
                payout.getEvidence()
                        .getAccountId()
                        .equals(cluster.getModel(claimShard).findClaim(key)),
                "payout-without-claim",
                "%s",
                payout);
        if (payout.getGapStatus() == GapStatus.UNRESOLVED) {
            verifyBodyIsLost(payout, logged, receipt);
        } else {
            verify(
                    SimulatedBank.hasOriginalOrEchoedBody(payout)
                            || (receipt != null && SimulatedBank.hasMaskedEcho(payout, receipt)),
                    "payout-without-body",
                    "%s",
                    payout);
        }
        if (receipt == null) {
            verifyUnsentPayout(payout, logged);
        } else if (cluster.getBank().isReceiptInvalid(key)
                && payout.getReceiptId().isEmpty()) {
            verify(
                    payout.getState() == PayoutState.UNCERTAIN || payout.hasResolvedBy(),
                    "invalid-receipt-ignored",
                    "%s",
                    payout);
        } else if (cluster.getBank().isReceiptInvalid(key)
                && PayoutLifecycle.from(payout).bank() instanceof BankResult.Submitted) {
            // The shard read the acceptance, and the result is unreadable. Only an alarm can show that.
            verify(
                    payout.getReceiptId().equals(receipt.getReceiptId())
                            && (payout.getSettlementWait() == SettlementWait.OVERDUE
                                    || payout.getSettlementWait() == SettlementWait.RESOLVED
                                    || payout.getConflictOpen()),
                    "invalid-result-ignored",
                    "%s",
                    payout);
        } else if (cluster.getBank().isReceiptInvalid(key)
                && cluster.getBank().isReturned(key)
                && !payout.hasBankReturn()) {
            // The return is unreadable too. It must show on its payout, or by itself if even its key is unreadable.
            verify(
                    payout.getState() == PayoutState.PAID
                            && payout.getReceiptId().equals(receipt.getReceiptId())
                            && (payout.getConflictOpen()
                                    || (cluster.getBank().isKeyUnreadable(key)
                                            && isReceiptReported(
                                                    cluster.getBank().getReturnReceiptId(key)))),
                    "invalid-return-ignored",
                    "%s",
                    payout);
        } else if (receipt.getRequestHash().equals(payout.getEvidence().getRequestHash())
                || SimulatedBank.hasMaskedEcho(payout, receipt)
                || (!receipt.getOrigin().isEmpty()
                        && receipt.getOrigin().equals(payout.getEvidence().getOrigin()))) {
            verifyBankDetails(payout, receipt);
            verify(
                    payout.getState() == selectExpectedState(payout, receipt)
                            && payout.getReceiptId().equals(receipt.getReceiptId()),
                    "receipt-not-recorded",
                    "The bank has receipt=%s for %s",
                    receipt.getReceiptId(),
                    payout);
        } else if (cluster.getBank().isForeign(key)) {
            verify(
                    payout.getState() == PayoutState.UNCERTAIN && payout.getConflictingReceiptsCount() > 0,
                    "foreign-receipt-hidden",
                    "%s",
                    payout);
        } else {
            throw new Violation("other-payout-paid", payout.toString());
        }
    }

    private PayoutState selectExpectedState(StoredPayout payout, Receipt receipt) {
        SimulatedBank bank = cluster.getBank();
        if (!bank.hasResult(receipt.getIdempotencyKey()) && !bank.isReturned(receipt.getIdempotencyKey())) {
            return payout.getSettlementWait() == SettlementWait.RESOLVED
                    ? payout.getResolvedState()
                    : PayoutState.SUBMITTED;
        }
        return receipt.getDeclined() || bank.isReturned(receipt.getIdempotencyKey())
                ? PayoutState.DECLINED
                : PayoutState.PAID;
    }

    private void verifyBankDetails(StoredPayout payout, Receipt receipt) {
        SimulatedBank bank = cluster.getBank();
        String key = receipt.getIdempotencyKey();
        BankDetails details = payout.getBankDetails();
        // A changing list is polled only until the payout has a result, which a return is too.
        verify(
                bank.isReceiptInvalid(key)
                        || bank.isReturned(key)
                        || !bank.hasResult(key)
                        || details.getTrace().equals(receipt.getTrace()),
                "trace-not-recorded",
                "%s",
                payout);
        verify(
                bank.isReceiptInvalid(key)
                        || Set.copyOf(details.getChangeNoticesList()).equals(Set.copyOf(bank.listChangeNotices(key))),
                "change-notice-not-recorded",
                "%s",
                payout);
    }

    private void verifyUnsentPayout(StoredPayout payout, PayoutModel logged) {
        switch (payout.getState()) {
            case PENDING ->
                verify(
                        payout.getGapStatus() == GapStatus.UNRESOLVED
                                || payout.getIsHeld()
                                || (payout.getRejection().getAlone()
                                        && cluster.getBank()
                                                .isUnacceptable(
                                                        payout.getEvidence().getIdempotencyKey())),
                        "payout-not-sent",
                        "%s",
                        payout);
            case UNCERTAIN ->
                verify(
                        isUncertaintyExplained(logged)
                                || cluster.getBank()
                                        .isRefusalUntrusted(
                                                logged.getEvidence().getIdempotencyKey(), findLastOutcomeNanos(logged))
                                || isCancellationLost(logged)
                                || model.isWithheldForBank(logged.getEvidence().getIdempotencyKey())
                                || hasPaidSibling(logged)
                                || mayCorrectForeignPayment(logged)
                                || withheldAccountIds.contains(
                                        logged.getEvidence().getAccountId()),
                        "uncertain-without-cause",
                        "%s",
                        payout);
            case CANCELLED ->
                verify(
                        payout.hasCancelledBy()
                                || payout.hasResolvedBy()
                                || !payout.getEvidence().getReplaces().isEmpty(),
                        "cancelled-without-operator",
                        "%s",
                        payout);
            // A sandbox can answer between two proofs of a bank that names no account. That must raise an alarm.
            default ->
                verify(
                        cluster.getBank().getSandbox().getReceipts().stream()
                                        .anyMatch(receipt ->
                                                receipt.getReceiptId().equals(payout.getReceiptId()))
                                && !cluster.getBank().namesAccount()
                                && isReceiptReported(payout.getReceiptId()),
                        "paid-without-receipt",
                        "%s",
                        payout);
        }
        cluster.getWorld().trace().countPath("final." + payout.getState().name().toLowerCase(Locale.ROOT));
    }

    /** Only a lost request, or a crashed gateway's batch that has no committed refusal and that no recorder can attest, may leave a payout uncertain. */
    private boolean isUncertaintyExplained(PayoutModel logged) {
        return !isResendExpected(logged)
                && (cluster.getBank().wasRequestLost(logged.getEvidence().getIdempotencyKey())
                        || (cluster.hasGatewayCrashed(logged.getLastBatch())
                                && !logged.isLastBatchRefused()
                                && !cluster.getGrantMonitor().canAttest(logged)));
    }

    /** Returns whether another system has paid an earlier payout of the account that this cluster never batched. */
    private boolean mayCorrectForeignPayment(PayoutModel logged) {
        return logged.getEvidence().getReplaces().isEmpty()
                && cluster
                        .getModel(shard)
                        .getAccountPayouts(logged.getEvidence().getAccountId())
                        .stream()
                        .takeWhile(earlier -> !earlier.equals(logged))
                        .anyMatch(earlier -> earlier.getLastBatch() == null
                                && cluster.getBank()
                                        .isForeign(earlier.getEvidence().getIdempotencyKey()));
    }

    /** Returns when the last outcome of the payout's last batch was committed, or 0. */
    private long findLastOutcomeNanos(PayoutModel logged) {
        CommittedRecord batch = logged.getLastBatch();
        return cluster.getMonitor().getHistory(shard).getRecords().stream()
                .filter(record -> batch != null && record.content().getOutcome().getBatchPosition() == batch.position())
                .mapToLong(CommittedRecord::committedAtNanos)
                .max()
                .orElse(0);
    }

    /** Returns whether some shard shows {@code receiptId} to operators, as an unexplained receipt or as a contradiction. */
    private boolean isReceiptReported(String receiptId) {
        String prefix = "receipt_id=%s is invalid".formatted(receiptId);
        return cluster.getShards().stream()
                        .flatMap(other -> cluster.getMonitor().getHistory(other).getRecords().stream())
                        .map(record -> record.content().getUnexplainedReceipt().getReceipt())
                        .anyMatch(receipt -> receipt.getReceiptId().equals(receiptId))
                || model.getLedgers().values().stream()
                        .flatMap(ledger -> ledger.getContradictions().stream())
                        .anyMatch(
                                contradiction -> contradiction.getExplanation().startsWith(prefix));
    }

    /** The provider's bound permits one resend, unless the bank has a receipt that this cluster did not cause. */
    private boolean isResendExpected(PayoutModel logged) {
        return cluster.getTopology().getSetting(Setting.PROVIDER_REQUEST_BOUND_MS) != 0
                && !logged.wasResentAfterBound()
                && cluster.getBank().getReceipts().stream()
                        .noneMatch(receipt -> cluster.getBank().isForeign(receipt.getIdempotencyKey()));
    }

    /** Returns whether the bank has another replacement of the payout that {@code logged} replaces. */
    private boolean hasPaidSibling(PayoutModel logged) {
        String replacedKey = logged.getEvidence().getReplaces();
        return !replacedKey.isEmpty()
                && model.getPayouts().stream()
                        .map(PayoutModel::getEvidence)
                        .anyMatch(sibling ->
                                sibling.getReplaces().equals(replacedKey) && sibling.getForcedLedgerEpoch() != 0);
    }

    /** Returns whether a forced failover discarded a replacement of {@code logged} that had reached the bank. */
    private boolean isCancellationLost(PayoutModel logged) {
        return cluster.getBank().getReceipts().stream()
                .filter(receipt -> cluster.getMonitor().isDiscarded(receipt.getIdempotencyKey()))
                .anyMatch(receipt -> Protos.parse(PayoutRequest.parser(), receipt.getBody())
                        .getReplaces()
                        .equals(logged.getEvidence().getIdempotencyKey()));
    }

    private void verifyBodyIsLost(StoredPayout payout, PayoutModel logged, @Nullable Receipt receipt) {
        verify(
                receipt == null
                        || !receipt.getRequestHash().equals(payout.getEvidence().getRequestHash()),
                "unresolved-with-receipt",
                "%s",
                payout);
        // A candidate cuts off what its evidence lacks, which was never acknowledged. A later candidate may still
        // select it.
        KnownChunk chunk = logged.getCreation().chunk();
        boolean isTruncationPermitted =
                !writes.isAcknowledged(payout.getEvidence().getIdempotencyKey())
                        && cluster.getMonitor().getHistory(shard).wasOmittedByLaterEpoch(chunk);
        Set<KnownChunk.DiskId> excusedDisks = isTruncationPermitted ? chunk.getTruncatedWhileUncommitted() : Set.of();
        for (KnownChunk.DiskId holder : Sets.difference(chunk.getBodyHolders(), excusedDisks)) {
            Machine machine = cluster.getMachine(holder.processName());
            verify(
                    !machine.isRunning() || !machine.getDiskId().equals(holder),
                    "unresolved-with-body",
                    "%s fsynced the body of %s, and has lost no data since",
                    holder.processName(),
                    payout);
        }
    }

    private boolean isOwnAccount(String accountId) {
        return cluster.getTopology().getShardMap().getAccountShard(accountId) == shard;
    }
}
