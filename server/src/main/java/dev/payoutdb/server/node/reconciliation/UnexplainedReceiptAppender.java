package dev.payoutdb.server.node.reconciliation;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.EmployerReceipts;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.core.proto.UnexplainedReceipt.Kind;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.ShardState;
import java.util.List;

/** Appends the receipts that no batch explains, unless the state has them. */
final class UnexplainedReceiptAppender {
    /** Precedes the ID that an unmatched return names, in the key of its finding. No idempotency key has this character. */
    private static final String RETURNED_ID_PREFIX = "\2";

    private final ShardState state;
    private final CommitLog commitLog;
    private boolean hasAppendedFinding;

    UnexplainedReceiptAppender(ShardState state, CommitLog commitLog) {
        this.state = state;
        this.commitLog = commitLog;
    }

    boolean hasFindings() {
        return hasAppendedFinding || state.getUnexplainedReceipts().getState().getRowCount() > 0;
    }

    /** Stops the key of {@code receipt}, which has no payout, and the key that it replaces. */
    void appendUnknownKey(Receipt receipt, String source) {
        Kind kind = receipt.getInvalidReason().isEmpty() ? Kind.UNKNOWN_KEY : Kind.INVALID;
        appendFinding(receipt.getIdempotencyKey(), kind, receipt, source);
        appendReplacedKey(receipt, source);
    }

    /** Stores {@code receipt} for an employer's payout, which may come later. The finding without the prefix has raised the alarm. */
    void appendPrefixedCopy(Receipt receipt, String source) {
        appendFinding(receipt.getIdempotencyKey(), Kind.MATCHED_RETURN, receipt, source);
        if (state.findPayoutView(receipt.getIdempotencyKey()) == null) {
            appendReplacedKey(receipt, source);
        }
    }

    private void appendReplacedKey(Receipt receipt, String source) {
        String replacedKey =
                Protos.parse(PayoutRequest.parser(), receipt.getBody()).getReplaces();
        if (!replacedKey.isEmpty() && receipt.getReturnedReceiptId().isEmpty()) {
            appendFinding(replacedKey, Kind.UNKNOWN_REPLACEMENT, receipt, source);
        }
    }

    void appendUnsentPayout(Receipt receipt, String source) {
        appendFinding(receipt.getIdempotencyKey(), Kind.NEVER_SENT, receipt, source);
    }

    void appendMatchedReturn(Receipt returned, String source) {
        appendFinding("", Kind.MATCHED_RETURN, returned, source);
    }

    /** Stores {@code returned}, which has no key, without an alarm. The shard of the empty key raises that. */
    void appendUnmatchedReturn(Receipt returned, String source) {
        appendFinding(RETURNED_ID_PREFIX + returned.getReturnedReceiptId(), Kind.MATCHED_RETURN, returned, source);
    }

    List<Receipt> listUnmatchedReturns(String returnedReceiptId) {
        return Lists.transform(
                state.getUnexplainedReceipts().findByKey(RETURNED_ID_PREFIX + returnedReceiptId),
                UnexplainedReceipt::getReceipt);
    }

    /** Withdraws the alarm of each stored return of {@code receipt}, whose payout has applied that return. */
    void withdrawReturns(Receipt receipt) {
        for (UnexplainedReceipt finding : state.getUnexplainedReceipts().findByKey(receipt.getIdempotencyKey())) {
            String returnedId = finding.getReceipt().getReturnedReceiptId();
            if (finding.getKind() == Kind.UNKNOWN_KEY
                    && !returnedId.isEmpty()
                    && returnedId.equals(receipt.getReceiptId())) {
                commitLog.append(LogRecord.newBuilder()
                        .setUnexplainedReceipt(finding.toBuilder().setKind(Kind.MATCHED_RETURN)));
            }
        }
    }

    private void appendFinding(String idempotencyKey, Kind kind, Receipt receipt, String source) {
        PayoutRequest received = Protos.parse(PayoutRequest.parser(), receipt.getBody());
        // The payment hash of an employer's payout with this key can be computed only from the bank numbers.
        boolean keepsPayment = kind != Kind.NEVER_SENT
                && !receipt.getBody().isEmpty()
                && EmployerReceipts.lacksPrefix(receipt.getIdempotencyKey());
        UnexplainedReceipt finding = UnexplainedReceipt.newBuilder()
                .setIdempotencyKey(idempotencyKey)
                .setKind(kind)
                .setReceipt(receipt.toBuilder()
                        .setBody(
                                keepsPayment
                                        ? EmployerReceipts.selectPayment(received)
                                                .toByteString()
                                        : ByteString.EMPTY))
                .setAccountId(received.getAccountId())
                .setAmountMinor(received.getAmountMinor())
                .setCurrency(received.getCurrency())
                .setSource(source)
                .build();
        if (!state.getUnexplainedReceipts().contains(finding)) {
            hasAppendedFinding = true;
            commitLog.append(LogRecord.newBuilder().setUnexplainedReceipt(finding));
        }
    }
}
