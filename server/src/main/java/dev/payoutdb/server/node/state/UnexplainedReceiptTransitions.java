package dev.payoutdb.server.node.state;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.UnexplainedReceipt;

/** Applies what an unexplained receipt means for the payout with its key, whether that exists already or comes later. */
final class UnexplainedReceiptTransitions {
    private final ShardState state;
    private final OutboxTransitions outbox;

    UnexplainedReceiptTransitions(ShardState state, OutboxTransitions outbox) {
        this.state = state;
        this.outbox = outbox;
    }

    void applyFinding(UnexplainedReceipt finding, RecordStamp stamp) {
        if (state.getUnexplainedReceipts().addFinding(finding, stamp.timestampMs())) {
            outbox.withholdContradicted(finding.getIdempotencyKey(), stamp);
        }
    }

    /** Stops the new payout of {@code evidence} if the bank has a receipt for its key. */
    void applyEarlierFindings(PayoutEvidence evidence, RecordStamp stamp) {
        if (!state.getUnexplainedReceipts()
                .findByKey(evidence.getIdempotencyKey())
                .isEmpty()) {
            outbox.withholdContradicted(evidence.getIdempotencyKey(), stamp);
        }
    }
}
