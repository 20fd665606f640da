package dev.payoutdb.server.node.state.transitions;

import dev.payoutdb.core.lifecycle.ChainLink;
import dev.payoutdb.core.lifecycle.Conflicts;
import dev.payoutdb.core.lifecycle.Decisions;
import dev.payoutdb.core.lifecycle.PayoutEvent;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.DetachedReplacements;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Keeps each replacement in step with the payouts that it replaces. */
final class ReplacementTransitions {
    private static final int SCAN_LIMIT = 1_000;

    private final ShardState state;
    private final PayoutUpdater updater;

    ReplacementTransitions(ShardState state, PayoutUpdater updater) {
        this.state = state;
        this.updater = updater;
    }

    /** Links the new payout of {@code evidence} to the one that it replaces, and returns its first state. */
    PayoutLifecycle linkNewPayout(PayoutEvidence evidence, RecordStamp stamp) {
        String key = evidence.getIdempotencyKey();
        LedgerTable ledgers = state.getLedgers();
        boolean isKeyWithheld = ledgers.isWithheld(key);
        boolean isAccountWithheld = ledgers.isAccountWithheld(evidence.getAccountId());
        // The receipt of a rebuilt payout follows in the next record. Until then it must not look unsent.
        boolean mayBeSent = isKeyWithheld || evidence.getForcedLedgerEpoch() != 0;
        StoredPayoutOrBuilder original = state.findReplacedPayout(evidence);
        if (original == null && !mayBeSent && !isAccountWithheld) {
            return PayoutLifecycle.QUEUED;
        }
        Decisions inherited = Decisions.NONE;
        if (original != null) {
            boolean mayRepeatLostRequest = ledgers.mayRepeatLostActions()
                    && evidence.getPayRunId().equals(original.getEvidence().getPayRunId());
            inherited = updater.applyEvent(original, new PayoutEvent.Replaced(key), stamp)
                    .after()
                    .decisions()
                    .selectInherited(mayRepeatLostRequest);
        }
        ChainLink chain = new ChainLink(
                isKeyWithheld
                        ? DetachedReplacements.findReplacementKey(state, evidence)
                                .orElse("")
                        : "",
                PayoutRules.classifyEarlierPayment(evidence, state::findPayoutView));
        return PayoutLifecycle.create(
                mayBeSent || (isAccountWithheld && chain.earlierPayment() == ChainLink.EarlierPayment.NONE),
                chain,
                inherited);
    }

    /** Tells each payout from {@code replacementKey} on whether an earlier one may be paid, which stops it if it is unsent. */
    void updateSuccessors(String replacementKey, RecordStamp stamp) {
        String key = replacementKey;
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder replacement = state.getPayoutView(key);
            PayoutEvent event = new PayoutEvent.EarlierPaymentChanged(
                    PayoutRules.classifyEarlierPayment(replacement.getEvidence(), state::findPayoutView));
            key = updater.applyEvent(replacement, event, stamp).after().chain().replacedBy();
        }
    }

    /**
     * Opens a conflict if the chain of {@code changedKey} may have two payments. The oldest other payout with a payment gets it, and a
     * new version even if its conflict is open, so that a settlement cannot rely on a review from before this change.
     */
    void openConflictIfPaidTwice(String changedKey, RecordStamp stamp) {
        List<StoredPayoutOrBuilder> paidMembers = listPaidMembers(listChain(changedKey));
        if (paidMembers.size() > 1) {
            StoredPayoutOrBuilder other = paidMembers.get(
                    paidMembers.getFirst().getEvidence().getIdempotencyKey().equals(changedKey) ? 1 : 0);
            if (!updater.applyEvent(other, new PayoutEvent.ChainPaymentsChanged(true), stamp)
                    .hasChanged()) {
                updater.update(other, stamp, _ -> {});
            }
        }
    }

    /**
     * The rules before version 5 opened no conflict for a chain's second payment. The first one was a late receipt, whose conflict
     * an operator has settled, so the recorded settlements name every such chain.
     */
    void reopenSettledChains(RecordStamp stamp) {
        for (List<StoredOperatorAction> page = state.scanActions(0, SCAN_LIMIT);
                !page.isEmpty();
                page = state.scanActions(page.getLast().getPosition(), SCAN_LIMIT)) {
            page.stream()
                    .map(StoredOperatorAction::getAction)
                    .filter(OperatorAction::hasSettleConflict)
                    .forEach(action ->
                            reopenIfPaidAfterReview(action.getSettleConflict().getIdempotencyKey(), stamp));
        }
    }

    private void reopenIfPaidAfterReview(String settledKey, RecordStamp stamp) {
        List<StoredPayoutOrBuilder> chain = listChain(settledKey);
        if (chain.stream().noneMatch(StoredPayoutOrBuilder::getConflictOpen)) {
            listPaidMembers(chain).stream()
                    .max(Comparator.comparingLong(StoredPayoutOrBuilder::getVersion))
                    .filter(newest -> !newest.hasConflictSettledBy())
                    .ifPresent(newest ->
                            openConflictIfPaidTwice(newest.getEvidence().getIdempotencyKey(), stamp));
        }
    }

    /** Closes the conflicts that only {@link #openConflictIfPaidTwice} has opened, if at most one payment is left. */
    void closeConflictsUnlessPaidTwice(String changedKey, RecordStamp stamp) {
        List<StoredPayoutOrBuilder> chain = listChain(changedKey);
        if (listPaidMembers(chain).size() <= 1) {
            chain.forEach(member -> updater.applyEvent(member, new PayoutEvent.ChainPaymentsChanged(false), stamp));
        }
    }

    /** Returns the chain of {@code idempotencyKey}, oldest first. */
    private List<StoredPayoutOrBuilder> listChain(String idempotencyKey) {
        List<StoredPayoutOrBuilder> chain = new ArrayList<>();
        for (StoredPayoutOrBuilder member = ReplacementRules.getLastOfChain(state, state.getPayoutView(idempotencyKey));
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
        return PayoutLifecycle.isSubmittedOrPaid(payout.getState())
                || payout.getConflictingReceiptsList().stream()
                        .filter(Conflicts::isIdentified)
                        .filter(Conflicts::isPaying)
                        .anyMatch(conflict -> chain.stream()
                                .noneMatch(member -> hasPrecedence(member, payout, conflict.getReceiptId())));
    }

    private static boolean hasPrecedence(StoredPayoutOrBuilder member, StoredPayoutOrBuilder payout, String receiptId) {
        int order = Long.compare(member.getCommitPosition(), payout.getCommitPosition());
        return (order != 0 && member.getReceiptId().equals(receiptId))
                || (order < 0 && PayoutLifecycle.from(member).conflicts().hasReceipt(receiptId));
    }
}
