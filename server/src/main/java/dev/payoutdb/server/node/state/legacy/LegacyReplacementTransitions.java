package dev.payoutdb.server.node.state.legacy;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.rows.ShardRows;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Keeps each replacement in step with the payouts that it replaces. */
final class LegacyReplacementTransitions {
    private final ShardState state;
    private final LegacyShardRules rules;
    private final ShardRows rows;
    private final LegacyPayoutUpdater updater;

    LegacyReplacementTransitions(ShardState state, LegacyPayoutUpdater updater) {
        this.state = state;
        rules = new LegacyShardRules(state);
        rows = updater.getRows();
        this.updater = updater;
    }

    /** Links the new {@code payout} to the one that it replaces. It is stopped if a record has overtaken the primary's check. */
    void linkToOriginal(StoredPayout.Builder payout, RecordStamp stamp) {
        PayoutEvidence evidence = payout.getEvidence();
        StoredPayoutOrBuilder original = state.findReplacedPayout(evidence);
        if (original == null) {
            return;
        }
        updater.update(original, stamp, row -> row.setReplacedBy(evidence.getIdempotencyKey()));
        if (rules.replacesPaidPayout(evidence)) {
            // A withheld key is not proven unsent, so an operator resolves it.
            boolean isWithheld =
                    rules.usesRulesOfVersion4() && state.getLedgers().isWithheld(evidence.getIdempotencyKey());
            payout.setState(isWithheld ? PayoutState.UNCERTAIN : PayoutState.CANCELLED)
                    .setReplacesPaidPayout(true)
                    .setReplacesDisputedPayout(
                            LegacyPayoutRules.replacesDisputedPayout(evidence, state::findPayoutView));
        }
        if (original.getCancellationSuperseded()
                && state.getLedgers().mayRepeatLostActions()
                && evidence.getPayRunId().equals(original.getEvidence().getPayRunId())) {
            // This may repeat a replacement for which the lost cancellation of its pay run was too late.
            payout.setCancellationSuperseded(true);
        }
        if (rules.usesRulesOfVersion4() && original.hasWrittenOffBy()) {
            payout.setWrittenOffBy(original.getWrittenOffBy())
                    .setWrittenOffWithPayRun(original.getWrittenOffWithPayRun());
            if (payout.getState() == PayoutState.PENDING) {
                payout.setState(PayoutState.CANCELLED);
            }
        }
    }

    /** Follows a change of the result of {@code payout}, and stops its unsent replacement if it may now be paid. */
    void updateSuccessors(StoredPayoutOrBuilder payout, RecordStamp stamp) {
        String key = payout.getReplacedBy();
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder replacement = state.getPayoutView(key);
            boolean replacesPaid = rules.replacesPaidPayout(replacement.getEvidence());
            boolean replacesDisputed =
                    LegacyPayoutRules.replacesDisputedPayout(replacement.getEvidence(), state::findPayoutView);
            Consumer<StoredPayout.Builder> change =
                    row -> row.setReplacesPaidPayout(replacesPaid).setReplacesDisputedPayout(replacesDisputed);
            boolean isPaidChanged = replacesPaid != replacement.getReplacesPaidPayout();
            if (replacesPaid && LegacyPayoutRules.isProvenUnsent(replacement)) {
                updater.update(replacement, stamp, change.andThen(row -> row.setState(PayoutState.CANCELLED)));
            } else if (isPaidChanged || replacesDisputed != replacement.getReplacesDisputedPayout()) {
                if (rules.usesRulesOfVersion4()
                        || (isPaidChanged && !state.getLedgers().isOfFormatVersion1(replacement))) {
                    updater.update(replacement, stamp, change);
                } else {
                    rows.updatePayoutWithoutVersion(replacement, stamp, change);
                }
            }
            key = replacement.getReplacedBy();
        }
    }

    /**
     * Opens a conflict if the chain of {@code changed} may have two payments. The oldest other payout with a payment gets it, and a
     * new version even if its conflict is open, so that a settlement cannot rely on a review from before this change.
     */
    void openConflictIfPaidTwice(StoredPayoutOrBuilder changed, RecordStamp stamp) {
        if (!rules.usesRulesOfVersion5()) {
            return;
        }
        List<StoredPayoutOrBuilder> paidMembers = listPaidMembers(listChain(changed));
        if (paidMembers.size() > 1) {
            int index = paidMembers.getFirst().getCommitPosition() == changed.getCommitPosition() ? 1 : 0;
            updater.update(paidMembers.get(index), stamp, row -> {
                if (!row.getConflictOpen()) {
                    row.setConflictOpen(true).setConflictOnlyFromChain(true);
                }
            });
        }
    }

    /** Closes the conflicts that only {@link #openConflictIfPaidTwice} has opened, if at most one payment is left. */
    void closeConflictsUnlessPaidTwice(StoredPayoutOrBuilder changed, RecordStamp stamp) {
        List<StoredPayoutOrBuilder> chain = listChain(changed);
        for (StoredPayoutOrBuilder member : chain) {
            if (member.getConflictOnlyFromChain() && listPaidMembers(chain).size() <= 1) {
                updater.update(member, stamp, LegacyReplacementTransitions::clearChainConflict);
            }
        }
    }

    static void clearChainConflict(StoredPayout.Builder row) {
        if (row.getConflictOnlyFromChain()) {
            row.clearConflictOpen().clearConflictOnlyFromChain();
        }
    }

    /** Returns the chain of {@code payout}, oldest first. */
    private List<StoredPayoutOrBuilder> listChain(StoredPayoutOrBuilder payout) {
        List<StoredPayoutOrBuilder> chain = new ArrayList<>();
        for (StoredPayoutOrBuilder member = ReplacementRules.getLastOfChain(state, payout);
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            chain.add(member);
        }
        return chain.reversed();
    }

    private static List<StoredPayoutOrBuilder> listPaidMembers(List<StoredPayoutOrBuilder> chain) {
        return chain.stream().filter(member -> mayHaveOwnPayment(member, chain)).toList();
    }

    /** One receipt can show on several members of {@code chain}. It counts for its own payout, or else for the oldest. */
    private static boolean mayHaveOwnPayment(StoredPayoutOrBuilder payout, List<StoredPayoutOrBuilder> chain) {
        return payout.getState() == PayoutState.PAID
                || LegacyPayoutRules.listIdentifiedConflicts(payout).stream()
                        .filter(LegacyPayoutRules::isPaying)
                        .anyMatch(conflict -> chain.stream()
                                .noneMatch(member -> hasPrecedence(member, payout, conflict.getReceiptId())));
    }

    private static boolean hasPrecedence(StoredPayoutOrBuilder member, StoredPayoutOrBuilder payout, String receiptId) {
        int order = Long.compare(member.getCommitPosition(), payout.getCommitPosition());
        return (order != 0 && member.getReceiptId().equals(receiptId))
                || (order < 0 && LegacyPayoutRules.findConflictIndex(member, receiptId) >= 0);
    }
}
