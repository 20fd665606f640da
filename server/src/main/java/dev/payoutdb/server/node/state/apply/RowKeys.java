package dev.payoutdb.server.node.state.apply;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.RecordList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the rows to read ahead. */
final class RowKeys {
    private RowKeys() {}

    /** Adds the payouts and accounts that applying the chunk reads, apart from those of rare records. */
    static void collectRowKeys(
            LogChunk chunk, Set<String> createdKeys, List<String> payoutKeys, List<String> accountIds) {
        Consumer<String> addPayoutKey = key -> {
            if (!createdKeys.contains(key)) {
                payoutKeys.add(key);
            }
        };
        for (LogRecord record :
                Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList()) {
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
