package dev.payoutdb.server.node.state.transitions;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.RecordList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** A chunk with its records and bodies. */
public record ParsedChunk(LogChunk chunk, List<LogRecord> records, List<ByteString> bodies) {
    public static ParsedChunk parse(LogChunk chunk) {
        return new ParsedChunk(
                chunk,
                parseRecords(chunk),
                Protos.parse(BodyList.parser(), chunk.getBodies()).getBodiesList());
    }

    private static List<LogRecord> parseRecords(LogChunk chunk) {
        return Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList();
    }

    /** Adds the payouts and accounts that applying the chunk reads, apart from those of rare records. */
    public static void collectRowKeys(
            LogChunk chunk, Set<String> createdKeys, List<String> payoutKeys, List<String> accountIds) {
        Consumer<String> addPayoutKey = key -> {
            if (!createdKeys.contains(key)) {
                payoutKeys.add(key);
            }
        };
        for (LogRecord record : parseRecords(chunk)) {
            switch (record.getKindCase()) {
                case PAYOUT -> {
                    createdKeys.add(record.getPayout().getIdempotencyKey());
                    accountIds.add(record.getPayout().getAccountId());
                }
                case BATCH -> record.getBatch().getIdempotencyKeysList().forEach(addPayoutKey);
                case OUTCOME ->
                    record.getOutcome()
                            .getReceiptsList()
                            .forEach(receipt -> addPayoutKey.accept(receipt.getIdempotencyKey()));
                case RECOVERED_BODY ->
                    addPayoutKey.accept(record.getRecoveredBody().getIdempotencyKey());
                case PAY_RUN_SWEEP ->
                    record.getPayRunSweep().getIdempotencyKeysList().forEach(addPayoutKey);
                case PAY_RUN_ADOPTION ->
                    record.getPayRunAdoption().getIdempotencyKeysList().forEach(addPayoutKey);
                case PAYOUT_RETURN ->
                    addPayoutKey.accept(record.getPayoutReturn().getIdempotencyKey());
                default -> {}
            }
        }
    }
}
