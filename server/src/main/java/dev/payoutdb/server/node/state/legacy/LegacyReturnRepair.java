package dev.payoutdb.server.node.state.legacy;

import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.PayoutReturn;
import dev.payoutdb.core.proto.ReturnedPayment;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutReturns;
import dev.payoutdb.server.node.state.store.IndexEntry;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/**
 * Corrects the returns that the rules before version 4 recorded wrongly. It runs at a record and not in the migration, because
 * nodes migrate at different positions. See journal/bugs/partial-return-counts-as-whole.md.
 */
final class LegacyReturnRepair {
    private static final int SCAN_LIMIT = 1_000;

    private final ShardState state;
    private final LegacyShardRules rules;
    private final LegacyResultTransitions results;

    LegacyReturnRepair(ShardState state, LegacyResultTransitions results) {
        this.state = state;
        rules = new LegacyShardRules(state);
        this.results = results;
    }

    /** Repairs every payout that is owed, in conflict or without its receipt. */
    void repairAll(RecordStamp stamp) {
        forEachUnfinishedKey(key -> {
            repairChain(key, stamp);
            forEachInChain(key, payout -> results.revokeUncheckedReversals(payout, stamp));
            results.reopenIfResolvedByReversedReceipt(key, true, stamp);
        });
    }

    private void forEachUnfinishedKey(Consumer<String> action) {
        List<BiFunction<Long, Integer, List<IndexEntry>>> scans =
                List.of(state::scanFailed, state::scanConflicts, state::scanPending, state::scanAwaitingReceipt);
        for (BiFunction<Long, Integer, List<IndexEntry>> scan : scans) {
            for (List<IndexEntry> entries = scan.apply(0L, SCAN_LIMIT);
                    !entries.isEmpty();
                    entries = scan.apply(entries.getLast().position(), SCAN_LIMIT)) {
                entries.forEach(entry -> action.accept(entry.idempotencyKey()));
            }
        }
    }

    /** Repairs the partial returns of {@code idempotencyKey}, which may be empty, and of the payouts that it replaces. */
    void repairChain(String idempotencyKey, RecordStamp stamp) {
        if (rules.usesRulesOfVersion4()) {
            forEachInChain(idempotencyKey, payout -> {
                if (payout.hasBankReturn()) {
                    findPartialReturn(payout).ifPresent(returned -> results.applyReturn(returned, stamp));
                }
            });
        }
    }

    private void forEachInChain(String idempotencyKey, Consumer<StoredPayoutOrBuilder> action) {
        String key = idempotencyKey;
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder payout = state.findPayoutView(key);
            if (payout == null) {
                return;
            }
            key = payout.getEvidence().getReplaces();
            action.accept(payout);
        }
    }

    /** A finding has the return's content, or a later reading of the return has attached it as a conflict. */
    private Optional<PayoutReturn> findPartialReturn(StoredPayoutOrBuilder payout) {
        String key = payout.getEvidence().getIdempotencyKey();
        String returnId = payout.getBankReturn().getReceiptId();
        int index = LegacyPayoutRules.findConflictIndex(payout, returnId);
        ConflictingReceipt conflict =
                index < 0 ? ConflictingReceipt.getDefaultInstance() : payout.getConflictingReceipts(index);
        if (conflict.getDeclined() && !returnId.equals(payout.getReceiptId())) {
            return Optional.of(PayoutReturn.newBuilder()
                    .setIdempotencyKey(key)
                    .setReceiptId(returnId)
                    .setReturnedReceiptId(payout.getReceiptId())
                    .setPayment(ReturnedPayment.newBuilder()
                            .setAmountMinor(conflict.getAmountMinor())
                            .setCurrency(conflict.getCurrency()))
                    .build());
        }
        return state.getUnexplainedReceipts().findByKey(key).stream()
                .filter(finding -> finding.getKind() != UnexplainedReceipt.Kind.INVALID)
                .map(PayoutReturns::create)
                .filter(returned -> returned.getReceiptId().equals(returnId)
                        && returned.getReturnedReceiptId().equals(payout.getReceiptId())
                        && !PayoutReturns.matchesPayout(returned, payout))
                .findFirst();
    }

    /** The rules up to version 5 stored the dishonor of a payout's return as a reversed conflict with the return's ID. */
    void repairDishonoredReturns(RecordStamp stamp) {
        forEachUnfinishedKey(key -> forEachInChain(key, payout -> {
            String returnId = payout.getBankReturn().getReceiptId();
            if (payout.hasBankReturn()
                    && !returnId.equals(payout.getReceiptId())
                    && LegacyPayoutRules.findConflictIndex(payout, returnId) >= 0) {
                results.revokeUncheckedReversals(payout, stamp);
            }
        }));
    }
}
