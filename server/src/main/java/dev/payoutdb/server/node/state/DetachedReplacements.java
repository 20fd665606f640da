package dev.payoutdb.server.node.state;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the replacements that a forced failover or a restore rebuilt from a receipt without the payout that they replace. That
 * payout may be submitted again, and may itself have replaced others.
 */
public final class DetachedReplacements {
    private DetachedReplacements() {}

    /** Returns the key of the rebuilt replacement of {@code payout}, which is about to be inserted. */
    public static Optional<String> findReplacementKey(ShardState state, PayoutEvidence payout) {
        return listForAccount(state, payout.getAccountId()).stream()
                .map(StoredPayoutOrBuilder::getEvidence)
                .filter(replacement -> replacement.getReplaces().equals(payout.getIdempotencyKey()))
                .map(PayoutEvidence::getIdempotencyKey)
                .findFirst();
    }

    /** Returns why the new payout {@code replacementKey} may not replace {@code original}, although that row permits it. */
    public static Optional<String> findRefusal(
            ShardState state, StoredPayoutOrBuilder original, String replacementKey) {
        Set<String> chainKeys = new HashSet<>(Set.of(original.getEvidence().getIdempotencyKey()));
        for (StoredPayoutOrBuilder member = original;
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            chainKeys.add(member.getEvidence().getReplaces());
        }
        if (chainKeys.contains(replacementKey)) {
            return Optional.of("That payout replaces this one.");
        }
        if (state.getLedgers().isWithheld(replacementKey)) {
            // It is never sent, and may be the missing link.
            return Optional.empty();
        }
        return listForAccount(state, original.getEvidence().getAccountId()).stream()
                .filter(detached -> mayPrecede(state, original, detached))
                .findFirst()
                .map(detached ->
                        "The payout %s reached the bank as a replacement, and the records of what it replaces were lost. Submit those payouts again, oldest first. Or, if the bank has paid nothing for this wage, pay under a new key without replaces, and write this payout off."
                                .formatted(detached.getEvidence().getIdempotencyKey()));
    }

    /** A payout that was created and batched after the loss is in no lost chain. */
    private static boolean mayPrecede(ShardState state, StoredPayoutOrBuilder payout, StoredPayoutOrBuilder detached) {
        Ledger forced =
                requireNonNull(state.getLedgers().find(detached.getEvidence().getForcedLedgerEpoch()));
        return payout.getCommitPosition() <= forced.getEndPosition()
                || payout.getEvidence().getForcedLedgerEpoch() != 0
                || (payout.hasResolvedBy() && payout.getBatchPosition() == 0);
    }

    /** Returns the account's rebuilt payouts that nobody has submitted again, and that no link ties to a stored payout. */
    public static Stream<StoredPayoutOrBuilder> streamUnlinkedPayouts(ShardState state, String accountId) {
        return listRebuiltPayouts(state, accountId).stream()
                .filter(payout -> PayoutRules.isKnownOnlyFromReceipt(payout)
                        && state.findReplacedPayout(payout.getEvidence()) == null);
    }

    private static List<StoredPayoutOrBuilder> listForAccount(ShardState state, String accountId) {
        return listRebuiltPayouts(state, accountId).stream()
                .filter(payout -> hasMissingLink(state, payout.getEvidence()))
                .toList();
    }

    private static List<StoredPayoutOrBuilder> listRebuiltPayouts(ShardState state, String accountId) {
        OptionalLong firstLossPosition = state.getLedgers().getAll().stream()
                .filter(Ledger::isForced)
                .mapToLong(Ledger::getEndPosition)
                .min();
        StoredAccount account = firstLossPosition.isEmpty() ? null : state.findAccount(accountId);
        List<StoredPayoutOrBuilder> rebuilt = new ArrayList<>();
        String key = account == null ? "" : account.getNewestKey();
        while (!key.isEmpty()) {
            StoredPayoutOrBuilder payout = state.getPayoutView(key);
            if (payout.getEvidence().getForcedLedgerEpoch() != 0) {
                rebuilt.add(payout);
            }
            key = payout.getCommitPosition() > firstLossPosition.orElseThrow() ? payout.getPreviousKey() : "";
        }
        return rebuilt;
    }

    private static boolean hasMissingLink(ShardState state, PayoutEvidence replacement) {
        PayoutEvidence member = replacement;
        while (!member.getReplaces().isEmpty()) {
            StoredPayoutOrBuilder original = state.findReplacedPayout(member);
            if (original == null || !original.getReplacedBy().equals(member.getIdempotencyKey())) {
                return true;
            }
            member = original.getEvidence();
        }
        return false;
    }
}
