package dev.payoutdb.server.node.reconciliation;

import com.google.common.base.Ascii;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.BankResult;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.Contradiction;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.outbox.BatchMonitor;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.server.node.state.payout.ReceiptMatch;
import dev.payoutdb.server.node.writes.PayoutAppender;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares receipts with the shard's state, and appends what they prove or contradict. */
final class ReceiptVerifier {
    static final String PROVIDER_SOURCE = "provider";

    private static final Logger LOG = LoggerFactory.getLogger(ReceiptVerifier.class);

    private final ShardContext context;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final RestoreDetector restoreDetector;
    private final UnexplainedReceiptAppender unexplained;
    private final ShardState state;

    /** The receipts that are appended and not yet applied, by key. */
    private final Map<String, Receipt> unappliedReceipts = new HashMap<>();

    private long contradictionPosition;

    ReceiptVerifier(
            ShardContext context, CommitLog commitLog, PayoutAppender appender, RestoreDetector restoreDetector) {
        this.restoreDetector = restoreDetector;
        this.context = context;
        this.commitLog = commitLog;
        this.appender = appender;
        state = context.getState();
        unexplained = new UnexplainedReceiptAppender(state, commitLog);
    }

    /** Verifies {@code receipts} from {@code source}, and returns how many contradict the state. */
    int verify(List<Receipt> receipts, String source) {
        return verifyReceipts(receipts, source, true);
    }

    /** Verifies new receipts of the provider's log. They concern no ledger, unless one has an unknown range. */
    void verifyLogPage(List<Receipt> receipts) {
        verifyReceipts(
                receipts, PROVIDER_SOURCE, state.getLedgers().findOpenForced().isPresent());
    }

    /** Stops the keys of {@code receipts}, which are claimed for this shard although they name none of its accounts. */
    void verifyNotice(List<Receipt> receipts) {
        receipts.stream()
                .filter(Receipt::getLacksEmployerPrefix)
                .forEach(receipt -> unexplained.appendPrefixedCopy(receipt, PROVIDER_SOURCE));
        BatchOutcome.Builder outcome = BatchOutcome.newBuilder();
        addDisputedFailures(
                receipts.stream().filter(Receipt::getLacksEmployerPrefix).toList(), 0, outcome);
        if (outcome.getConflictsCount() > 0) {
            commitLog.append(LogRecord.newBuilder().setOutcome(outcome));
        }
        Map<Boolean, List<Receipt>> byHasPayout = receipts.stream()
                .filter(receipt -> !receipt.getLacksEmployerPrefix())
                .collect(Collectors.partitioningBy(
                        receipt -> state.findPayoutView(receipt.getIdempotencyKey()) != null));
        verifyReceipts(byHasPayout.getOrDefault(true, List.of()), PROVIDER_SOURCE, false);
        byHasPayout
                .getOrDefault(false, List.of())
                .forEach(receipt -> unexplained.appendUnknownKey(receipt, PROVIDER_SOURCE));
    }

    /** Withdraws the alarm of {@code returns}, which have no key, because a shard has found their payouts. */
    void recordMatchedReturns(List<Receipt> returns) {
        returns.forEach(returned -> unexplained.appendMatchedReturn(returned, PROVIDER_SOURCE));
    }

    /** Stores {@code returns}, whose payouts this shard lacks. Each may dishonor a return that is read later. */
    void recordUnmatchedReturns(List<Receipt> returns) {
        returns.forEach(returned -> unexplained.appendUnmatchedReturn(returned, PROVIDER_SOURCE));
    }

    /** Returns {@code entries}, followed by the stored entries without a key that return one of the returns among them. */
    private List<Receipt> addEarlierDishonors(List<Receipt> entries) {
        List<Receipt> all = new ArrayList<>(entries);
        for (Receipt entry : entries) {
            String returnedId = entry.getReturnedReceiptId();
            StoredPayoutOrBuilder payout = returnedId.isEmpty() || returnedId.equals(entry.getReceiptId())
                    ? null
                    : state.findPayoutView(entry.getIdempotencyKey());
            if (payout == null) {
                continue;
            }
            // Two banks may use the same ID. A payout without a batch may have been paid at any.
            List<String> bank = state.getConfiguration().listSameBank(ReceiptLookups.getProvider(state, payout));
            unexplained.listUnmatchedReturns(entry.getReceiptId()).stream()
                    .filter(dishonor -> payout.getBatchPosition() == 0 || bank.contains(dishonor.getKeylessProvider()))
                    .forEach(dishonor -> all.add(dishonor.toBuilder()
                            .setIdempotencyKey(entry.getIdempotencyKey())
                            .build()));
        }
        return all;
    }

    /** It precedes the records of the returns, so that a disputed wage is never payable in between. */
    private void addDisputedFailures(List<Receipt> entries, long forcedEpoch, BatchOutcome.Builder outcome) {
        for (Receipt entry : entries) {
            ReceiptConflicts.findDisputedFailure(entry).ifPresent(conflict -> {
                StoredPayoutOrBuilder payout = state.findPayoutView(entry.getIdempotencyKey());
                if (payout == null
                        ? forcedEpoch != 0 && appender.getUnappliedPosition(entry.getIdempotencyKey()) != 0
                        : !ReceiptConflicts.isRecorded(payout, conflict)) {
                    outcome.addConflicts(conflict);
                }
            });
        }
    }

    private int verifyReceipts(List<Receipt> entries, String source, boolean concernsLedger) {
        List<Receipt> receipts = addEarlierDishonors(entries);
        BatchOutcome.Builder outcome = BatchOutcome.newBuilder();
        long forcedEpoch =
                state.getLedgers().findOpenForced().map(Ledger::getEpoch).orElse(0L);
        int contradictionCount = 0;
        List<Receipt> returns = new ArrayList<>();
        for (Receipt received : receipts) {
            StoredPayoutOrBuilder payout = state.findPayoutView(received.getIdempotencyKey());
            Receipt receipt =
                    payout == null && forcedEpoch != 0 ? normalizeEcho(received) : markChangedResult(received, payout);
            boolean isBeingReconstructed =
                    forcedEpoch != 0 && appender.getUnappliedPosition(receipt.getIdempotencyKey()) != 0;
            if (receipt.hasChangeNotice()) {
                // It moves no money, so without a payout it is no finding.
                if (payout == null
                        ? isBeingReconstructed
                        : ReceiptMatch.classify(payout, receipt) == ReceiptMatch.UPDATE) {
                    outcome.addReceipts(receipt);
                }
                continue;
            }
            if (forcedEpoch == 0 && payout != null && isReturnOfUnsentPayout(receipt, payout)) {
                // After its return the payout no longer looks unsent, so the lagging receipt would prove nothing.
                restoreDetector.observeUnsentPayout(receipt, source);
            }
            if ((payout != null || isBeingReconstructed) && isUsableReturn(receipt, payout)) {
                returns.add(receipt);
                continue;
            }
            ReceiptMatch match = payout == null ? null : ReceiptMatch.classify(payout, receipt);
            if (payout != null && match == ReceiptMatch.UNDECIDABLE) {
                // The body may have been resubmitted and sent in an unknown range. Its conflict stops the payout.
                if (ReceiptConflicts.isRecorded(payout, ReceiptConflicts.createUndecidable(receipt))
                        && forcedEpoch == 0) {
                    continue;
                }
                if (forcedEpoch != 0 && payout.getReceiptId().isEmpty()) {
                    outcome.addConflicts(ReceiptConflicts.createUndecidable(receipt));
                    continue;
                }
            }
            Contradiction.Builder contradiction;
            if (!receipt.getInvalidReason().isEmpty()) {
                // A return is no arrival, and concerns only the shard that has the receipt that it returns.
                boolean isReturnOfOtherShard = !receipt.getReturnedReceiptId().isEmpty()
                        && !isBeingReconstructed
                        && !state.getUnexplainedReceipts().isForeignKey(receipt.getIdempotencyKey());
                contradiction = verifyInvalid(receipt, match, forcedEpoch != 0 && !isReturnOfOtherShard);
            } else {
                String explanation = payout == null || match == null
                        ? verifyUnknown(receipt, source, forcedEpoch, outcome)
                        : verifyKnown(receipt, payout, match, source, forcedEpoch != 0, outcome);
                contradiction =
                        explanation == null ? null : createContradiction(receipt.getIdempotencyKey(), explanation);
            }
            if (contradiction != null) {
                // The bank's log keeps a receipt for ever. Only after an unknown range can it mean something new.
                boolean isReviewed = forcedEpoch == 0 && payout != null && ReceiptConflicts.isReviewed(payout, receipt);
                contradictionCount += isReviewed ? 0 : 1;
                if (concernsLedger && !isReviewed) {
                    appendContradiction(contradiction, source);
                }
                if ((payout != null || isBeingReconstructed) && !isUnapplied(receipt)) {
                    outcome.addConflicts(ReceiptConflicts.create(receipt, contradiction.getExplanation()));
                }
            }
        }
        addDisputedFailures(receipts, forcedEpoch, outcome);
        if (outcome.getReceiptsCount() > 0 || outcome.getConflictsCount() > 0) {
            List<Receipt> settled = outcome.getReceiptsList().stream()
                    .filter(receipt -> !receipt.hasChangeNotice())
                    .toList();
            commitLog.awaitApplied(commitLog.append(LogRecord.newBuilder().setOutcome(outcome)), () -> {
                settled.forEach(receipt -> unappliedReceipts.remove(receipt.getIdempotencyKey()));
                if (forcedEpoch != 0) {
                    settled.forEach(unexplained::withdrawReturns);
                }
            });
        }
        returns.forEach(this::appendReturn);
        return contradictionCount;
    }

    /** An unreadable copy of the payout's receipt is no repetition if its result differs. It then counts as an unknown result. */
    private static Receipt markChangedResult(Receipt receipt, @Nullable StoredPayoutOrBuilder payout) {
        String result = receipt.getArrivalResult();
        return payout != null
                        && !result.isEmpty()
                        && payout.getReceiptId().equals(receipt.getReceiptId())
                        && !result.equals("submitted")
                        && (PayoutLifecycle.from(payout).bank() instanceof BankResult.Submitted
                                || result.equals("declined") != PayoutRules.isDeclinedOnArrival(payout))
                ? receipt.toBuilder()
                        .setMayBeReturn(true)
                        .setUnknownResult(result)
                        .build()
                : receipt;
    }

    /** Returns whether {@code receipt}, which has no payout, rebuilds none. */
    private boolean isUnexplainedInUnknownRange(Receipt receipt) {
        return receipt.getIsForeign()
                || !receipt.getReturnedReceiptId().isEmpty()
                || state.getUnexplainedReceipts().hasForeignArrival(receipt.getIdempotencyKey());
    }

    /** Returns {@code receipt} with a body that may become a payout, or as an invalid receipt if its echo cannot. */
    private Receipt normalizeEcho(Receipt receipt) {
        if (receipt.getBody().isEmpty() || isUnexplainedInUnknownRange(receipt)) {
            return receipt;
        }
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        PayoutRequest request = echo.toBuilder()
                .setCurrency(Ascii.toUpperCase(echo.getCurrency()))
                .build();
        try {
            PayoutValidator.validateEvidenceFields(request);
            return receipt.toBuilder().setBody(request.toByteString()).build();
        } catch (InvalidPayoutException e) {
            return receipt.toBuilder()
                    .clearBody()
                    .setInvalidReason(String.valueOf(e.getMessage()))
                    .setMayBeReplacement(!echo.getReplaces().isEmpty())
                    .build();
        }
    }

    /** A return without an echo counts only for a receipt that its payout is known to have. */
    private boolean isUsableReturn(Receipt receipt, @Nullable StoredPayoutOrBuilder payout) {
        String returnedId = receipt.getReturnedReceiptId();
        if (!receipt.getLacksAmount()) {
            return receipt.getInvalidReason().isEmpty() && !returnedId.isEmpty();
        }
        Receipt unapplied = unappliedReceipts.get(receipt.getIdempotencyKey());
        return (unapplied != null && unapplied.getReceiptId().equals(returnedId))
                || (payout != null && PayoutReturns.hasReceipt(payout, returnedId));
    }

    /** Returns whether {@code returned} is a return, and the first evidence that the bank has paid {@code payout}, which is in no batch. */
    private boolean isReturnOfUnsentPayout(Receipt returned, StoredPayoutOrBuilder payout) {
        return !returned.getReturnedReceiptId().isEmpty()
                && PayoutRules.hasNoSend(payout)
                && payout.getReceiptId().isEmpty()
                && !unappliedReceipts.containsKey(returned.getIdempotencyKey())
                && !PayoutReturns.hasReceipt(payout, returned.getReturnedReceiptId());
    }

    /** Applying the record decides whether the return is whole, because only then are the payout's receipts known. */
    private void appendReturn(Receipt receipt) {
        PayoutReturn returned = PayoutReturns.create(receipt);
        StoredPayoutOrBuilder payout = state.findPayoutView(returned.getIdempotencyKey());
        if (payout == null
                || !payout.getBankReturn().getReceiptId().equals(returned.getReceiptId())
                || !PayoutReturns.matchesPayout(returned, payout)) {
            commitLog.append(LogRecord.newBuilder().setPayoutReturn(returned));
        }
    }

    /** Shows each invalid one of {@code receipts} on its payout. A later readable copy of the receipt replaces it. */
    void attachInvalidReceipts(List<Receipt> receipts) {
        BatchOutcome.Builder outcome = BatchOutcome.newBuilder();
        for (Receipt receipt : receipts) {
            StoredPayoutOrBuilder payout =
                    receipt.getInvalidReason().isEmpty() ? null : state.findPayoutView(receipt.getIdempotencyKey());
            if (payout != null
                    && payout.getReceiptId().isEmpty()
                    && !receipt.getLacksAmount()
                    && !ReceiptConflicts.isRecorded(payout, ReceiptConflicts.createInvalid(receipt))) {
                outcome.addConflicts(ReceiptConflicts.createInvalid(receipt));
            }
        }
        if (outcome.getConflictsCount() > 0) {
            commitLog.append(LogRecord.newBuilder().setOutcome(outcome));
        }
    }

    /** Every shard gets an invalid receipt. Without an unknown range, it concerns only the shard with its payout. */
    private static Contradiction.@Nullable Builder verifyInvalid(
            Receipt receipt, @Nullable ReceiptMatch match, boolean hasUnknownRange) {
        boolean isRelevant =
                match == null ? hasUnknownRange && !PayoutReturns.isKeyless(receipt) : match == ReceiptMatch.INVALID;
        if (!isRelevant) {
            return null;
        }
        String consequence = "No payout with this key will be sent.";
        boolean needsKeys = match == null && (receipt.getIdempotencyKey().isEmpty() || receipt.getMayBeReplacement());
        if (receipt.getIdempotencyKey().isEmpty()) {
            consequence = "It has no key. Ask the bank which payout it is for, and which ones that replaces.";
        } else if (needsKeys) {
            consequence += " It may be a replacement. Ask the bank which payouts it replaces.";
        }
        return createContradiction(
                        receipt.getIdempotencyKey(),
                        "receipt_id=%s is invalid: %s. %s"
                                .formatted(receipt.getReceiptId(), receipt.getInvalidReason(), consequence))
                .setNeedsKeys(needsKeys);
    }

    private @Nullable String verifyKnown(
            Receipt receipt,
            StoredPayoutOrBuilder payout,
            ReceiptMatch match,
            String source,
            boolean hasUnknownRange,
            BatchOutcome.Builder outcome) {
        if (match == ReceiptMatch.OTHER_CONTENT || match == ReceiptMatch.UNDECIDABLE) {
            return ReceiptConflicts.createMismatch(receipt).getExplanation();
        }
        appender.reconstructBody(payout, receipt, source);
        if (match == ReceiptMatch.UPDATE) {
            return addToOutcome(receipt, outcome);
        }
        if (match != ReceiptMatch.FIRST) {
            return PayoutLifecycle.from(payout).bank().explainConflict(receipt).orElse(null);
        }
        String secondReceipt = addToOutcome(receipt, outcome);
        boolean isUnsent = PayoutRules.hasNoSend(payout);
        if (secondReceipt == null
                && isUnsent
                && !hasUnknownRange
                && !restoreDetector.observeUnsentPayout(receipt, source)) {
            unexplained.appendUnsentPayout(receipt, source);
            return "receipt_id=%s exists, although the log shows no send. The payout will not be sent again."
                    .formatted(receipt.getReceiptId());
        }
        return secondReceipt;
    }

    private @Nullable String verifyUnknown(
            Receipt receipt, String source, long forcedEpoch, BatchOutcome.Builder outcome) {
        boolean isUnexplained = forcedEpoch == 0
                ? state.getUnexplainedReceipts().isForeignKey(receipt.getIdempotencyKey())
                : isUnexplainedInUnknownRange(receipt);
        if (isUnexplained) {
            unexplained.appendUnknownKey(receipt, source);
            return null;
        }
        if (forcedEpoch == 0) {
            // A gateway's store still has the batches that a forced failover discarded, at positions that are used
            // again.
            // That ledger read their receipts from the provider, and withheld the keys that it could not restore.
            boolean isSettled =
                    !source.equals(PROVIDER_SOURCE) && state.getLedgers().isWithheld(receipt.getIdempotencyKey());
            if (isSettled || restoreDetector.observeUnknownKey(receipt, source)) {
                return null;
            }
            unexplained.appendUnknownKey(receipt, source);
            return "receipt_id=%s is for a payout that this shard never committed.".formatted(receipt.getReceiptId());
        }
        if (receipt.getBody().isEmpty() || appender.getUnappliedPosition(receipt.getIdempotencyKey()) != 0) {
            // The scan of the provider's log, which sign-off waits for, has the body.
            return receipt.getBody().isEmpty() ? null : addToOutcome(receipt, outcome);
        }
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        withholdReplacedPayout(request, receipt);
        withholdOtherReplacement(request, receipt, outcome);
        appender.appendRebuiltPayout(request, receipt, forcedEpoch);
        return addToOutcome(receipt, outcome);
    }

    /** A forced failover may have lost the payout that {@code request} replaces, or only its cancellation. */
    private void withholdReplacedPayout(PayoutRequest request, Receipt receipt) {
        // An original with a receipt of its own is never sent again, as when the bank declined or returned it.
        if (request.getReplaces().isEmpty() || unappliedReceipts.containsKey(request.getReplaces())) {
            return;
        }
        StoredPayoutOrBuilder original = state.findPayoutView(request.getReplaces());
        if (original == null) {
            // The lost payout may itself have been a replacement, and nothing names the payouts before it.
            appendContradiction(
                    createContradiction(
                                    request.getReplaces(),
                                    "receipt_id=%s is for a replacement of this payout, which was lost, and may have replaced others. No payout with this key will be sent, and none of account_id=%s until an operator releases the account."
                                            .formatted(receipt.getReceiptId(), request.getAccountId()))
                            .setWithheldAccountId(request.getAccountId()),
                    PROVIDER_SOURCE);
        } else if (original.getState() == PayoutState.PENDING || original.getState() == PayoutState.UNCERTAIN) {
            appendContradiction(
                    createContradiction(
                            request.getReplaces(),
                            "receipt_id=%s is for a replacement of this payout, although the log shows no cancellation. The payout will not be sent."
                                    .formatted(receipt.getReceiptId())),
                    PROVIDER_SOURCE);
        }
    }

    /** Before a restore is detected, a client can replace a payout that the lost history has replaced already. */
    private void withholdOtherReplacement(PayoutRequest request, Receipt receipt, BatchOutcome.Builder outcome) {
        StoredPayoutOrBuilder original =
                request.getReplaces().isEmpty() ? null : state.findPayoutView(request.getReplaces());
        for (String key = original == null ? "" : original.getReplacedBy();
                !key.isEmpty();
                key = state.getPayoutView(key).getReplacedBy()) {
            outcome.addConflicts(ReceiptConflicts.create(
                            receipt,
                            "receipt_id=%s is for another replacement of the same payout."
                                    .formatted(receipt.getReceiptId()))
                    .toBuilder()
                    .setIdempotencyKey(key));
        }
    }

    private @Nullable String addToOutcome(Receipt receipt, BatchOutcome.Builder outcome) {
        Receipt appended = unappliedReceipts.get(receipt.getIdempotencyKey());
        BankResult result = appended == null ? BankResult.None.INSTANCE : BankResult.from(appended);
        if (result.isAdvancedBy(receipt)) {
            unappliedReceipts.put(receipt.getIdempotencyKey(), receipt);
        } else if (result.explainConflict(receipt).isPresent() || !receipt.hasTrace()) {
            return result.explainConflict(receipt).orElse(null);
        }
        outcome.addReceipts(BatchMonitor.toEvidence(receipt));
        return null;
    }

    /** Returns whether {@code receipt} repeats the ID and the result of the unapplied receipt of its key. */
    private boolean isUnapplied(Receipt receipt) {
        Receipt appended = unappliedReceipts.get(receipt.getIdempotencyKey());
        return appended != null
                && !receipt.getMayBeReturn()
                && !BankResult.from(appended).isAdvancedBy(receipt)
                && BankResult.from(appended).explainConflict(receipt).isEmpty();
    }

    /** Returns whether this shard has a receipt that no batch explains, in its state or on the way there. */
    boolean hasUnexplainedReceipts() {
        return unexplained.hasFindings();
    }

    boolean hasUnappliedContradiction() {
        return contradictionPosition > state.getApplied().getPosition();
    }

    private static Contradiction.Builder createContradiction(String idempotencyKey, String explanation) {
        return Contradiction.newBuilder().setIdempotencyKey(idempotencyKey).setExplanation(explanation);
    }

    private void appendContradiction(Contradiction.Builder contradiction, String source) {
        List<Ledger> openLedgers = state.getLedgers().getOpen();
        // Each primary repeats a forced ledger's scan. Its findings stay in that ledger, which lists each once.
        long ledgerEpoch = openLedgers.isEmpty()
                ? commitLog.getEpoch()
                : state.getLedgers()
                        .findOpenForced()
                        .orElse(openLedgers.getLast())
                        .getEpoch();
        LOG.warn(
                "Contradiction on shard={} from source={}: {}",
                context.shard(),
                source,
                contradiction.getExplanation());
        contradictionPosition = commitLog.append(LogRecord.newBuilder()
                .setLedgerUpdate(LedgerUpdate.newBuilder()
                        .setLedgerEpoch(ledgerEpoch)
                        .setContradiction(contradiction.setSource(source))));
    }
}
