package dev.payoutdb.server.node.state;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BatchOutcome.Disposition;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.server.node.state.transitions.ParsedChunk;
import dev.payoutdb.server.node.state.transitions.RecordApplier;

final class TestRecords {
    private TestRecords() {}

    /** With {@code rulesVersion} 3, the following records are applied as those of release 0.4.0. */
    static void setRulesVersion(ShardState state, int rulesVersion) {
        state.tables.header.setRulesVersion(rulesVersion);
    }

    /** Applies {@code record} as the next chunk. An epoch start begins the next epoch. */
    static void applyRecord(ShardState state, LogRecord.Builder record) {
        applyRecord(state, record, 1);
    }

    static void applyRecord(ShardState state, LogRecord.Builder record, long timestampMs) {
        if (state.tables.header.getRulesVersion() == 0) {
            setRulesVersion(state, ShardState.RULES_VERSION);
        }
        long epoch = state.getApplied().getEpoch();
        LogChunk chunk = LogChunk.newBuilder()
                .setEpoch(record.hasEpochStart() ? epoch + 1 : Math.max(1, epoch))
                .setFirstPosition(state.getApplied().getPosition() + 1)
                .setRecordCount(1)
                .setTimestampMs(timestampMs)
                .setEvidence(RecordList.newBuilder().addRecords(record).build().toByteString())
                .setBodies(BodyList.newBuilder()
                        .addBodies(ByteString.copyFromUtf8("body"))
                        .build()
                        .toByteString())
                .build();
        RecordApplier applier = new RecordApplier(state);
        boolean isApplied;
        do {
            isApplied = applier.applyChunk(new ParsedChunk.Reader().readChunk(chunk));
        } while (!isApplied);
    }

    static void applyPayout(ShardState state, String key, String replaces) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setPayout(PayoutEvidence.newBuilder()
                                .setIdempotencyKey(key)
                                .setAccountId("account")
                                .setAmountMinor(100)
                                .setCurrency("USD")
                                .setReplaces(replaces)));
    }

    static long applyBatch(ShardState state, String key) {
        applyRecord(
                state, LogRecord.newBuilder().setBatch(OutboxBatch.newBuilder().addIdempotencyKeys(key)));
        return state.getApplied().getPosition();
    }

    static void applyOutcome(ShardState state, long batchPosition, Disposition disposition) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOutcome(BatchOutcome.newBuilder()
                                .setBatchPosition(batchPosition)
                                .setDisposition(disposition)));
    }

    static void applyReceipt(ShardState state, String key, boolean declined) {
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOutcome(BatchOutcome.newBuilder()
                                .addReceipts(Receipt.newBuilder()
                                        .setIdempotencyKey(key)
                                        .setReceiptId("receipt")
                                        .setDeclined(declined))));
    }

    /** Makes the payout uncertain, and records {@code result} as an operator. */
    static void loseAndResolve(ShardState state, String key, PayoutState result) {
        applyOutcome(state, applyBatch(state, key), Disposition.CLOSED);
        applyRecord(
                state,
                LogRecord.newBuilder()
                        .setOperatorAction(OperatorAction.newBuilder()
                                .setResolve(Resolution.newBuilder()
                                        .setIdempotencyKey(key)
                                        .setExpectedVersion(state.getPayout(key).getVersion())
                                        .setState(result))));
    }
}
