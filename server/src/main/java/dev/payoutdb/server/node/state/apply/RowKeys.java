package dev.payoutdb.server.node.state.apply;

import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.server.node.state.transitions.ParsedChunk;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Finds the rows to read ahead. */
final class RowKeys {
    private RowKeys() {}

    /** Returns the payouts that applying {@code chunks} reads and does not create, apart from those of rare records. */
    static List<String> listPayoutKeys(Collection<ParsedChunk> chunks) {
        Set<String> createdKeys = new HashSet<>();
        List<String> payoutKeys = new ArrayList<>();
        for (ParsedChunk chunk : chunks) {
            for (ParsedChunk.Entry entry : chunk.entries()) {
                switch (entry) {
                    case ParsedChunk.Claim _ -> {}
                    case ParsedChunk.Payout payout ->
                        createdKeys.add(payout.row().getEvidence().getIdempotencyKey());
                    case ParsedChunk.Other other -> addNamedKeys(other.record(), payoutKeys::add);
                }
            }
        }
        payoutKeys.removeIf(createdKeys::contains);
        return payoutKeys;
    }

    private static void addNamedKeys(LogRecord record, Consumer<String> addPayoutKey) {
        switch (record.getKindCase()) {
            case BATCH -> record.getBatch().getIdempotencyKeysList().forEach(addPayoutKey);
            case OUTCOME ->
                record.getOutcome()
                        .getReceiptsList()
                        .forEach(receipt -> addPayoutKey.accept(receipt.getIdempotencyKey()));
            case RECOVERED_BODY -> addPayoutKey.accept(record.getRecoveredBody().getIdempotencyKey());
            case PAY_RUN_SWEEP ->
                record.getPayRunSweep().getIdempotencyKeysList().forEach(addPayoutKey);
            case HOLD_RELEASE ->
                record.getHoldRelease()
                        .getPartsList()
                        .forEach(part -> part.getIdempotencyKeysList().forEach(addPayoutKey));
            case PAY_RUN_ADOPTION ->
                record.getPayRunAdoption().getIdempotencyKeysList().forEach(addPayoutKey);
            case PAYOUT_RETURN -> addPayoutKey.accept(record.getPayoutReturn().getIdempotencyKey());
            default -> {}
        }
    }
}
