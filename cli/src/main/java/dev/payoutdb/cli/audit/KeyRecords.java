package dev.payoutdb.cli.audit;

import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.model.PayoutState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The payout and the receipts of one key. */
final class KeyRecords {
    /** The money that a return has brought back. */
    record ReturnedAmount(long amountMinor, String currency) {}

    final String key;
    final List<AuditRecord> receipts = new ArrayList<>(1);

    @Nullable
    AuditRecord payout;

    /** A return is no arrival. */
    final List<AuditRecord> returns = new ArrayList<>(0);

    /** While {@link #isPaidAndReplaced}: the furthest known payout of the chain of replacements. */
    @Nullable
    AuditRecord replacement;

    private boolean hasSeveralPayouts;
    private final List<AuditRecord> acceptances = new ArrayList<>(0);
    private final List<AuditRecord> invalidReceipts = new ArrayList<>(0);

    KeyRecords(String key) {
        this.key = key;
    }

    void add(AuditRecord record) {
        if (!record.isValid()) {
            invalidReceipts.add(record);
        } else if (record.isReceipt() && record.isReturn()) {
            if (returns.stream().noneMatch(record::isSameReturn)) {
                returns.add(record);
            }
        } else if (record.isReceipt()) {
            addReceipt(record);
        } else {
            hasSeveralPayouts |= payout != null;
            payout = record;
        }
    }

    /** An acceptance and its result are one arrival, in any order and however often the bank repeats them. */
    private void addReceipt(AuditRecord receipt) {
        if (receipt.state() == PayoutState.SUBMITTED) {
            acceptances.add(receipt);
        }
        receipts.add(receipt);
        if (acceptances.stream().anyMatch(receipt::isSameArrival)) {
            List<AuditRecord> results = receipts.stream()
                    .filter(other -> other.isSameArrival(receipt) && other.state() != PayoutState.SUBMITTED)
                    .distinct()
                    .toList();
            receipts.removeIf(receipt::isSameArrival);
            receipts.addAll(results.isEmpty() ? List.of(receipt) : results);
        }
    }

    /** Returns the result of {@code receipt} for the sums, in which a return is subtracted from the payments. */
    PayoutState getResultForSums(AuditRecord receipt) {
        return receipt.state() == PayoutState.SUBMITTED
                        && returns.stream().anyMatch(bankReturn -> bankReturn.namesReceipt(receipt))
                ? PayoutState.PAID
                : receipt.state();
    }

    /** Returns whether the payout has a result of the bank that the log, when it was read, did not show yet. */
    boolean isResultMissing() {
        return payout != null
                && payout.state() != PayoutState.SUBMITTED
                && !payout.isOperatorResolved()
                && !payout.isReturn()
                && !payout.receiptId().isEmpty()
                && !receipts.isEmpty()
                && selectOwnReceipt().state() == PayoutState.SUBMITTED;
    }

    /** Adds a receipt from a lookup, unless the scan or an earlier lookup has found it. */
    void addIfAbsent(AuditRecord receipt) {
        if (!(receipt.isValid() ? receipts : invalidReceipts).contains(receipt)) {
            add(receipt);
        }
    }

    boolean hasValidRecord() {
        return payout != null || !returns.isEmpty() || !receipts.isEmpty();
    }

    /** Returns the receipt that the payout has recorded, or else the first. {@code receipts} must not be empty. */
    private AuditRecord selectOwnReceipt() {
        return receipts.stream()
                .filter(receipt -> payout != null && receipt.receiptId().equals(payout.receiptId()))
                .findFirst()
                .orElse(receipts.getFirst());
    }

    /** Returns the receipt that {@code bankReturn} names, preferably of the same bank. Without one, it returns {@code bankReturn}. */
    private AuditRecord selectReturnedReceipt(AuditRecord bankReturn) {
        return receipts.stream()
                .filter(bankReturn::namesReceipt)
                .findFirst()
                .or(() -> findByReturnedId(receipts, bankReturn))
                .orElse(bankReturn);
    }

    private static Optional<AuditRecord> findByReturnedId(List<AuditRecord> candidates, AuditRecord bankReturn) {
        return candidates.stream()
                .filter(receipt -> receipt.receiptId().equals(bankReturn.returnedReceiptId()))
                .findFirst();
    }

    /** A return of an unknown amount is whole only if it is the key's only return, and the database has recorded it. */
    private boolean isAmountUnknown(AuditRecord bankReturn) {
        return bankReturn.hasUnknownAmount() && !(returns.size() == 1 && payout != null && payout.isReturn());
    }

    /** A return that states no amount or currency has that of the payment. An unknown amount is 0. */
    ReturnedAmount getReturnedAmount(AuditRecord bankReturn) {
        AuditRecord payment = selectReturnedReceipt(bankReturn);
        long amountMinor = bankReturn.amountMinor() > 0 ? bankReturn.amountMinor() : payment.amountMinor();
        return new ReturnedAmount(
                isAmountUnknown(bankReturn) || payment.hasUnknownAmount() ? 0 : amountMinor,
                bankReturn.currency().isEmpty() ? payment.currency() : bankReturn.currency());
    }

    /** As {@link #getReturnedAmount}. The amount of a return that has neither a known receipt nor a currency is in the payout's currency. */
    ReturnedAmount getAmountForSums(AuditRecord bankReturn) {
        ReturnedAmount amount = getReturnedAmount(bankReturn);
        return amount.currency().isEmpty() && amount.amountMinor() != 0 && payout != null
                ? new ReturnedAmount(amount.amountMinor(), payout.currency())
                : amount;
    }

    private boolean isWholeReturn(AuditRecord bankReturn) {
        AuditRecord payment = selectReturnedReceipt(bankReturn);
        // Without its receipt, a return has no amount to differ from.
        return payment.equals(bankReturn)
                || getReturnedAmount(bankReturn).equals(new ReturnedAmount(payment.amountMinor(), payment.currency()));
    }

    /** As in the database, only one return of the whole amount undoes {@code receipt}. */
    private boolean isReturned(AuditRecord receipt) {
        return returns.stream()
                .anyMatch(bankReturn -> selectReturnedReceipt(bankReturn).equals(receipt) && isWholeReturn(bankReturn));
    }

    /** Returns whether a receipt exists that the payout, when it was read, did not reflect yet. */
    boolean isPayoutBehind() {
        return !receipts.isEmpty()
                && (payout == null
                        || payout.state() == PayoutState.PENDING
                        || payout.state() == PayoutState.UNCERTAIN
                        || (payout.state() == PayoutState.SUBMITTED
                                && selectOwnReceipt().state() != PayoutState.SUBMITTED)
                        || (!returns.isEmpty() && !payout.isClosedUnpaid() && isReturned(selectOwnReceipt())));
    }

    /** Returns whether the payout may be in a request that a slow bank has not answered yet. */
    boolean mayBeInFlight() {
        return receipts.isEmpty() && payout != null && payout.state() == PayoutState.UNCERTAIN;
    }

    /** Returns whether the payout has recorded a return that the log, when it was read, did not show. */
    boolean isReturnMissing() {
        return payout != null
                && payout.isReturn()
                && (receipts.isEmpty() ? returns.isEmpty() : !isReturned(selectOwnReceipt()));
    }

    boolean isPaidAndReplaced() {
        return payout != null
                && !payout.replacedBy().isEmpty()
                && receipts.stream().anyMatch(receipt -> !receipt.isClosedUnpaid() && !isReturned(receipt));
    }

    /** Returns whether the payout claims a receipt that the log, when it was read, did not show. */
    boolean isReceiptMissing() {
        return receipts.isEmpty()
                && payout != null
                && (payout.state() == PayoutState.PAID
                        || payout.state() == PayoutState.SUBMITTED
                        || (payout.state() == PayoutState.DECLINED && !payout.isOperatorResolved()));
    }

    List<Finding> listFindings() {
        List<Finding> findings = new ArrayList<>(0);
        if (hasSeveralPayouts) {
            findings.add(
                    new Finding(Finding.Kind.DUPLICATE, key, "the database has more than one payout with this key"));
        }
        invalidReceipts.forEach(
                receipt -> findings.add(new Finding(Finding.Kind.INVALID_RECEIPT, key, describeReceipt(receipt))));
        // An entry beside broken JSON can be invalid in the log, and valid in a lookup.
        List<AuditRecord> arrivals = new ArrayList<>(receipts);
        for (AuditRecord invalid : invalidReceipts) {
            if (!invalid.isReturn()
                    && receipts.stream()
                            .noneMatch(receipt -> receipt.receiptId().equals(invalid.receiptId()))) {
                arrivals.add(invalid);
            }
        }
        int arrivalCount = arrivals.size();
        // All receipts without a readable key are under the empty one.
        if (arrivalCount > 1 && !key.isEmpty()) {
            findings.add(new Finding(
                    Finding.Kind.DUPLICATE,
                    key,
                    arrivalCount + " arrivals: "
                            + arrivals.stream()
                                    .limit(10)
                                    .map(KeyRecords::describeReceipt)
                                    .collect(Collectors.joining("; "))));
        }
        for (AuditRecord bankReturn : returns) {
            if (!receipts.isEmpty() && findByReturnedId(arrivals, bankReturn).isEmpty()) {
                findings.add(new Finding(
                        Finding.Kind.DIFFERING_RECORD,
                        key,
                        "receipt %s returns receipt %s, which the log lacks for this key"
                                .formatted(bankReturn.receiptId(), bankReturn.returnedReceiptId())));
            } else if (!isWholeReturn(bankReturn)) {
                ReturnedAmount amount = getReturnedAmount(bankReturn);
                findings.add(new Finding(
                        Finding.Kind.DIFFERING_AMOUNT,
                        key,
                        "%s, and receipt %s returned %s"
                                .formatted(
                                        describeReceipt(selectReturnedReceipt(bankReturn)),
                                        bankReturn.receiptId(),
                                        isAmountUnknown(bankReturn)
                                                ? "an unknown amount: it has further fields, but no amount_minor"
                                                : Text.formatAmount(amount.amountMinor(), amount.currency()) + " "
                                                        + amount.currency())));
            }
        }
        if (returns.size() > Math.max(1, arrivalCount) && !key.isEmpty()) {
            findings.add(new Finding(
                    Finding.Kind.DIFFERING_RECORD,
                    key,
                    "the log has %d returns, more than its payments: %s"
                            .formatted(
                                    returns.size(),
                                    returns.stream()
                                            .limit(10)
                                            .map(AuditRecord::receiptId)
                                            .toList())));
        }
        if (payout == null) {
            if (!receipts.isEmpty()) {
                findings.add(
                        new Finding(Finding.Kind.RECEIPT_WITHOUT_PAYOUT, key, describeReceipt(receipts.getFirst())));
            } else if (!returns.isEmpty()) {
                findings.add(new Finding(
                        Finding.Kind.RECEIPT_WITHOUT_PAYOUT,
                        key,
                        "receipt %s is the return of a payment that the log lacks"
                                .formatted(returns.getFirst().receiptId())));
            }
        } else if (isReceiptMissing()) {
            findings.add(new Finding(
                    payout.state() == PayoutState.PAID
                            ? Finding.Kind.PAID_WITHOUT_RECEIPT
                            : Finding.Kind.DIFFERING_RECORD,
                    key,
                    describePayout(payout) + (payout.isOperatorResolved() ? " was resolved by an operator, and" : "")
                            + " has no receipt in the log"));
        } else if (!receipts.isEmpty()) {
            compareReceipts(payout, findings);
        }
        if (payout != null && isPaidAndReplaced() && (replacement == null || !replacement.isClosedUnpaid())) {
            findings.add(new Finding(
                    Finding.Kind.PAID_AND_REPLACED,
                    key,
                    "%s, and its replacement %s is %s"
                            .formatted(
                                    describeReceipt(receipts.getFirst()),
                                    replacement == null ? payout.replacedBy() : replacement.key(),
                                    replacement == null ? "missing" : replacement.state())));
        }
        if (payout != null && payout.hasConflict() && findings.isEmpty()) {
            findings.add(new Finding(
                    Finding.Kind.DIFFERING_RECORD,
                    key,
                    describePayout(payout) + " has a conflicting receipt that no operator has reviewed"
                            + (payout.replacedBy().isEmpty() ? "" : ", and is replaced by " + payout.replacedBy())));
        }
        if (payout != null && payout.needsOperator() && findings.isEmpty()) {
            findings.add(new Finding(
                    Finding.Kind.UNPAID,
                    key,
                    describePayout(payout)
                            + switch (payout.state()) {
                                case PENDING -> " is unresolved: its destination is unknown";
                                case SUBMITTED -> " has no result in the log, and is overdue";
                                case UNCERTAIN -> " has no receipt in the log";
                                default ->
                                    payout.isReturn() ? " was returned, and has no replacement" : " has no replacement";
                            }));
        }
        return findings;
    }

    private void compareReceipts(AuditRecord payout, List<Finding> findings) {
        AuditRecord ownReceipt = selectOwnReceipt();
        for (AuditRecord receipt : receipts) {
            if (receipt.amountMinor() != payout.amountMinor()
                    || !receipt.currency().equals(payout.currency())) {
                findings.add(createDifference(Finding.Kind.DIFFERING_AMOUNT, payout, receipt));
            }
        }
        if (isPayoutBehind()) {
            findings.add(createDifference(Finding.Kind.UNRECORDED_RECEIPT, payout, ownReceipt));
            return;
        }
        PayoutState bankResult = isReturned(ownReceipt) ? PayoutState.DECLINED : ownReceipt.state();
        boolean resultsAgree =
                bankResult == PayoutState.DECLINED ? payout.isClosedUnpaid() : payout.state() == bankResult;
        if (!resultsAgree
                || !payout.accountId().equals(ownReceipt.accountId())
                || (!payout.receiptId().isEmpty() && !payout.receiptId().equals(ownReceipt.receiptId()))) {
            findings.add(createDifference(Finding.Kind.DIFFERING_RECORD, payout, ownReceipt));
        }
    }

    private Finding createDifference(Finding.Kind kind, AuditRecord payout, AuditRecord receipt) {
        return new Finding(kind, key, describePayout(payout) + "; " + describeReceipt(receipt));
    }

    private static String describePayout(AuditRecord payout) {
        return "the %s payout of %s to %s%s"
                .formatted(
                        payout.state(),
                        payout.formatAmount(),
                        payout.accountId(),
                        payout.receiptId().isEmpty() ? "" : " (" + payout.receiptId() + ")");
    }

    private static String describeReceipt(AuditRecord receipt) {
        if (!receipt.isValid()) {
            return "receipt %s is invalid: %s"
                    .formatted(
                            receipt.receiptId().isEmpty() ? "without an ID" : receipt.receiptId(),
                            receipt.invalidReason());
        }
        return "receipt %s %s %s to %s"
                .formatted(receipt.receiptId(), receipt.state(), receipt.formatAmount(), receipt.accountId());
    }
}
