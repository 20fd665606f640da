package dev.payoutdb.server.node.state.transitions;

import dev.payoutdb.core.lifecycle.Conflicts;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.core.proto.UnexplainedReceipt.Kind;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.payout.ReceiptConflicts;
import dev.payoutdb.server.node.state.payout.ReceiptMatch;
import dev.payoutdb.server.node.state.store.RecordStamp;

/** Applies what an unexplained receipt means for the payout with its key, whether that exists already or comes later. */
final class UnexplainedReceiptTransitions {
    /** Stands for a receipt that only an operator's inquiry has connected with a key. */
    private static final Receipt UNIDENTIFIED_RECEIPT =
            Receipt.newBuilder().setReceiptId(Conflicts.UNIDENTIFIED_RECEIPT_ID).build();

    private final ShardState state;
    private final ResultTransitions results;

    UnexplainedReceiptTransitions(ShardState state, ResultTransitions results) {
        this.state = state;
        this.results = results;
    }

    void applyFinding(UnexplainedReceipt finding, RecordStamp stamp) {
        if (state.getUnexplainedReceipts().addFinding(finding, stamp.timestampMs())) {
            applyToPayout(finding, stamp);
        }
    }

    /** The bank may have paid {@code idempotencyKey} or a replacement of it, so it may be neither sent nor replaced. */
    void applyWithheldKey(String idempotencyKey, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.findPayoutView(idempotencyKey);
        if (payout == null
                || (payout.getState() != PayoutState.PAID
                        && payout.getReplacedBy().isEmpty())) {
            applyFinding(
                    UnexplainedReceipt.newBuilder()
                            .setIdempotencyKey(idempotencyKey)
                            .setKind(Kind.UNKNOWN_REPLACEMENT)
                            .setReceipt(UNIDENTIFIED_RECEIPT)
                            .build(),
                    stamp);
        }
    }

    /** Stops the new payout of {@code evidence} if the bank has a receipt for its key. */
    void applyEarlierFindings(PayoutEvidence evidence, RecordStamp stamp) {
        for (UnexplainedReceipt finding : state.getUnexplainedReceipts().findByKey(evidence.getIdempotencyKey())) {
            applyToPayout(finding, stamp);
        }
    }

    /**
     * The new payout of {@code evidence} has linked its chain to a rebuilt replacement, whose receipt is the one
     * for which the earlier keys were withheld. Their conflicts stay if they may also stand for an invalid receipt.
     */
    void removeConflictsOfLinkedChain(PayoutEvidence evidence, RecordStamp stamp) {
        for (StoredPayoutOrBuilder member = state.findReplacedPayout(evidence);
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            if (!state.getLedgers()
                    .mayHaveUnidentifiedReceipt(member.getEvidence().getIdempotencyKey())) {
                results.removeUnidentifiedConflict(member, stamp);
            }
        }
    }

    /** The receipt of the same payment settles the payout. Any other is a conflict, which an operator must review. */
    private void applyToPayout(UnexplainedReceipt finding, RecordStamp stamp) {
        StoredPayoutOrBuilder payout = state.findPayoutView(finding.getIdempotencyKey());
        Receipt receipt = finding.getReceipt();
        if (payout == null
                || (receipt.equals(UNIDENTIFIED_RECEIPT)
                        && !payout.getReplacedBy().isEmpty())) {
            return;
        }
        // A finding without an account is from a gateway's disk, which alone proves no payment.
        boolean provesPayment =
                finding.getKind() == Kind.NEVER_SENT || !finding.getAccountId().isEmpty();
        switch (ReceiptMatch.classify(payout, receipt)) {
            case RETURN -> results.applyReturn(PayoutReturns.create(finding), stamp);
            case FIRST, UPDATE -> {
                if (provesPayment) {
                    results.applyReceipt(receipt, stamp);
                } else {
                    results.applyConflict(createConflict(finding), stamp);
                }
            }
            case SECOND, OTHER_CONTENT, UNDECIDABLE, INVALID -> results.applyConflict(createConflict(finding), stamp);
            case REPETITION, INVALID_REPETITION -> {}
        }
    }

    private static ConflictingReceipt createConflict(UnexplainedReceipt finding) {
        Receipt receipt = finding.getReceipt();
        ConflictingReceipt conflict = switch (finding.getKind()) {
            case INVALID -> ReceiptConflicts.createInvalid(receipt);
            case UNKNOWN_REPLACEMENT ->
                ReceiptConflicts.create(
                        receipt,
                        "receipt_id=%s is for a replacement of this payout, or for a payment that an operator has connected with it."
                                .formatted(receipt.getReceiptId()));
            default ->
                ReceiptConflicts.create(
                        receipt,
                        "receipt_id=%s has this key, but this cluster did not send it, and it is not known to be the same payment."
                                .formatted(receipt.getReceiptId()));
        };
        return conflict.toBuilder()
                .setIdempotencyKey(finding.getIdempotencyKey())
                .setAmountMinor(finding.getAmountMinor())
                .setCurrency(finding.getCurrency())
                .build();
    }
}
