package dev.payoutdb.server.node.state;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.lifecycle.WageRefusals;
import dev.payoutdb.core.payout.FailureCodes;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.state.ledger.LedgerTable;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Decides whether a failed payout may be paid again. */
public final class ReplacementRules {
    /** The requester of the cancellation of a payout that an amendment replaces. */
    public static final Attribution AMENDMENT = Attribution.newBuilder()
            .setActor("payoutdb")
            .setReason("An amendment replaces it.")
            .build();

    private ReplacementRules() {}

    /** Returns why only a payout of a pay run may replace {@code original}. Any other is sent at once, without the home shard's release. */
    public static Optional<String> findHoldRefusal(ShardState state, StoredPayoutOrBuilder original) {
        // A hold that only awaits the resume must not prevent the repetition of a lost reissue.
        boolean isHoldExempt = original.getEvidence().getHold().getAwaitsResume()
                && (state.ledgers.mayRepeatLostActions() || !state.isUnreleased(original));
        return original.getEvidence().hasHold()
                        && !isHoldExempt
                        && original.getBatchPosition() == 0
                        && original.getReceiptId().isEmpty()
                ? Optional.of(
                        "The payout %s was held and never sent, so its replacement needs a release too. Pay it under a new key, with this key in replaces and a pay_run_id (--pay-run)."
                                .formatted(original.getEvidence().getIdempotencyKey()))
                : Optional.empty();
    }

    /** Returns why the new payout {@code replacementKey} may not replace {@code original}. */
    public static Optional<String> findRefusal(
            ShardState state, StoredPayoutOrBuilder original, String replacementKey) {
        return findChainRefusal(state, original, replacementKey)
                .or(() -> state.getLedgers().isWithheld(replacementKey)
                        ? Optional.empty()
                        : findUnlinkedRepayment(
                                state, replacementKey, original.getEvidence().getIdempotencyKey()))
                .or(() -> DetachedReplacements.findRefusal(state, original, replacementKey));
    }

    /** The part of {@link #findRefusal} that reads only the chain of {@code original}, and not the history of its account. */
    static Optional<String> findChainRefusal(ShardState state, StoredPayoutOrBuilder original, String replacementKey) {
        String key = original.getEvidence().getIdempotencyKey();
        if (PayoutRules.isProvenUnsent(original) && state.ledgers.awaitsLostActions()) {
            return Optional.of(
                    "The payout %s has state=pending. If its cancellation was lost, cancel it again and then repeat this request. Without the repetition, the worker gets neither payout."
                            .formatted(key));
        }
        Optional<String> refusal = state.ledgers.isWithheld(replacementKey)
                ? WageRefusals.findRefusalForWithheldKey(original)
                : WageRefusals.findRefusal(original)
                        .or(() -> findDecisionAgainst(state, replacementKey, key))
                        .or(() -> findDeferredCancellationRefusal(original, replacementKey))
                        .or(() -> findDestinationRefusal(state, replacementKey, key));
        return refusal.or(() -> findUnknownSenderRefusal(state, original, replacementKey));
    }

    /**
     * Returns why the new replacement {@code replacementKey} may not join {@code payRunId}. A cancelled run would stop it, and so
     * end its original's debt. That is right only for the repetition of a lost replacement.
     */
    public static Optional<String> findPayRunRefusal(ShardState state, String replacementKey, String payRunId) {
        if (!isCancelled(state, payRunId)
                || state.ledgers.mayRepeatLostActions()
                || state.ledgers.isWithheld(replacementKey)) {
            return Optional.empty();
        }
        return Optional.of(
                "The pay run %s is cancelled, so it would not pay this replacement. If another run has paid this wage, write the original off. Otherwise submit the replacement with another pay_run_id (--pay-run), or with none."
                        .formatted(payRunId));
    }

    /** A receipt can overtake a deferred cancellation. A reissue would then send the cancelled request. */
    private static Optional<String> findDeferredCancellationRefusal(
            StoredPayoutOrBuilder original, String replacementKey) {
        String key = original.getEvidence().getIdempotencyKey();
        if (!original.hasDeferredCancellation()
                || !PayoutOutcomes.needsReplacement(original)
                || !replacementKey.equals(Reissues.deriveKey(key))) {
            return Optional.empty();
        }
        return Optional.of(
                "The payout %s is not reissued, because %s has cancelled it: %s. If the wage is not owed, write the payout off. Otherwise pay it under a new key, with this key in replaces."
                        .formatted(
                                key,
                                original.getDeferredCancellation().getActor(),
                                original.getDeferredCancellation().getReason()));
    }

    /** A receipt does not name its sender, and another system repays its failed payments without a link. */
    private static Optional<String> findUnknownSenderRefusal(
            ShardState state, StoredPayoutOrBuilder original, String replacementKey) {
        String key = original.getEvidence().getIdempotencyKey();
        if (!PayoutRules.isKnownOnlyFromReceipt(original)
                || !replacementKey.equals(Reissues.deriveKey(key))
                || PayoutRules.hasPredecessor(
                        original.getEvidence(),
                        state::findPayoutView,
                        member -> !PayoutRules.isKnownOnlyFromReceipt(member))) {
            return Optional.empty();
        }
        return Optional.of(
                "The payout %s was rebuilt from the bank's receipt, and may be another system's payment. If it is, write it off. Otherwise submit its original request again and repeat the reissue, or pay it under a new key, with this key in replaces."
                        .formatted(key));
    }

    /** Returns whether {@code payout} may be written off, by itself or together with its unsent or failed replacement. */
    public static boolean permitsWriteOff(ShardState state, StoredPayoutOrBuilder payout) {
        StoredPayoutOrBuilder last = getLastOfChain(state, payout);
        return PayoutLifecycle.from(last).permitsWriteOff()
                || (!payout.getReplacedBy().isEmpty() && state.isCancellable(last));
    }

    /**
     * Returns the pay run whose cancellation must stop a repetition of {@code payout}. A rebuilt replacement without a run may
     * have been in that of its original, unless that was cancelled before the records that the shard lost.
     */
    public static String getPossiblePayRunId(ShardState state, StoredPayoutOrBuilder payout) {
        StoredPayoutOrBuilder member = payout;
        while (member != null
                && member.getEvidence().getPayRunId().isEmpty()
                && member.getEvidence().getForcedLedgerEpoch() != 0) {
            member = state.findReplacedPayout(member.getEvidence());
        }
        String payRunId = member == null ? "" : member.getEvidence().getPayRunId();
        if (payRunId.equals(payout.getEvidence().getPayRunId())) {
            return payRunId;
        }
        return wasCancelledBeforeLoss(state, payRunId, payout.getEvidence().getForcedLedgerEpoch()) ? "" : payRunId;
    }

    /** Returns the rebuilt reissues without a run that were in {@code payRunId} before the loss, if {@code original} was. */
    public static List<String> listRebuiltReissueKeys(
            ShardState state, StoredPayoutOrBuilder original, String payRunId) {
        List<String> keys = new ArrayList<>();
        StoredPayoutOrBuilder member = original;
        while (!member.getReplacedBy().isEmpty()) {
            member = state.getPayoutView(member.getReplacedBy());
            PayoutEvidence evidence = member.getEvidence();
            if (evidence.getForcedLedgerEpoch() == 0
                    || !evidence.getPayRunId().isEmpty()
                    || !Reissues.isReissue(evidence.getIdempotencyKey(), evidence.getReplaces())
                    || wasCancelledBeforeLoss(state, payRunId, evidence.getForcedLedgerEpoch())) {
                break;
            }
            keys.add(evidence.getIdempotencyKey());
        }
        return keys;
    }

    /** Returns whether {@code payRunId} was cancelled before the records that the ledger of {@code forcedLedgerEpoch} rebuilds. */
    private static boolean wasCancelledBeforeLoss(ShardState state, String payRunId, long forcedLedgerEpoch) {
        StoredPayRun run = state.getPayRuns().findPayRun(payRunId);
        return run != null
                && run.getCancellationPosition() != 0
                && run.getCancellationPosition()
                        <= requireNonNull(state.ledgers.find(forcedLedgerEpoch)).getEndPosition();
    }

    /** Returns the newest replacement of {@code payout}, or itself without one. */
    public static StoredPayoutOrBuilder getLastOfChain(ShardState state, StoredPayoutOrBuilder payout) {
        StoredPayoutOrBuilder last = payout;
        while (!last.getReplacedBy().isEmpty()) {
            last = state.getPayoutView(last.getReplacedBy());
        }
        return last;
    }

    /**
     * Returns why the payout {@code replacementKey} must not pay for {@code originalKey}, although that has failed. In each case the
     * worker may have been paid in another way.
     */
    public static Optional<String> findCountermand(ShardState state, String replacementKey, String originalKey) {
        return originalKey.isEmpty()
                ? Optional.empty()
                : findDecisionAgainst(state, replacementKey, originalKey)
                        .or(() -> findUnlinkedRepayment(state, replacementKey, originalKey));
    }

    private static Optional<String> findDecisionAgainst(ShardState state, String replacementKey, String originalKey) {
        for (StoredPayoutOrBuilder member = state.findPayoutView(originalKey);
                member != null;
                member = state.findReplacedPayout(member.getEvidence())) {
            if (PayoutOutcomes.isWrittenOffByOperator(member)) {
                return Optional.of(WageRefusals.describeWriteOff(member));
            }
        }
        return listRepeatedPayouts(state, replacementKey, originalKey).stream()
                .map(member -> getPossiblePayRunId(state, member))
                .filter(payRunId -> isCancelled(state, payRunId))
                .findFirst()
                .map(
                        "The pay run %s is cancelled, so its requests are not reissued. If another run has paid this wage, write the payout off. Otherwise pay it under a new key, with this key in replaces."
                                ::formatted);
    }

    private static boolean isCancelled(ShardState state, String payRunId) {
        StoredPayRun run = payRunId.isEmpty() ? null : state.getPayRuns().findPayRun(payRunId);
        return run != null && run.hasCancelledBy();
    }

    private static Optional<String> findUnlinkedRepayment(ShardState state, String replacementKey, String originalKey) {
        return listRepeatedPayouts(state, replacementKey, originalKey).stream()
                .filter(member -> mayBeRepaidWithoutLink(state, member))
                .findFirst()
                .map(member ->
                        "The payout %s is from release 0.3.0 or 0.4.0, which may have repaid it without a link, and its account had a later payout. If that paid this wage, write the payout off. Otherwise pay it under a new key, with this key in replaces."
                                .formatted(member.getEvidence().getIdempotencyKey()));
    }

    private static Optional<String> findDestinationRefusal(
            ShardState state, String replacementKey, String originalKey) {
        for (StoredPayoutOrBuilder member : listRepeatedPayouts(state, replacementKey, originalKey)) {
            String code = PayoutLifecycle.from(member).bank().getFailureCode();
            Optional<String> fault = FailureCodes.findDestinationFault(code);
            if (fault.isPresent()) {
                return Optional.of(
                        "The bank answered the payout %s with code %s: %s. A reissue would go to the same destination. Get the worker's bank numbers, and pay them under a new key, with this key in replaces."
                                .formatted(member.getEvidence().getIdempotencyKey(), code, fault.get()));
            }
        }
        return Optional.empty();
    }

    /** Returns the payouts whose request {@code replacementKey} repeats through consecutive reissues, newest first. */
    private static List<StoredPayoutOrBuilder> listRepeatedPayouts(
            ShardState state, String replacementKey, String originalKey) {
        List<StoredPayoutOrBuilder> repeated = new ArrayList<>();
        String successorKey = replacementKey;
        StoredPayoutOrBuilder member = state.findPayoutView(originalKey);
        while (member != null
                && Reissues.isReissue(successorKey, member.getEvidence().getIdempotencyKey())) {
            repeated.add(member);
            successorKey = member.getEvidence().getIdempotencyKey();
            member = state.findReplacedPayout(member.getEvidence());
        }
        return repeated;
    }

    /** Release 0.3.0 refused {@code replaces} for a declined payout, and advised a new key for a cancelled one too. Release 0.4.0 left some returned payouts paid, with a conflicting receipt or without a trace. */
    public static boolean mayBeRepaidWithoutLink(ShardState state, StoredPayoutOrBuilder payout) {
        boolean isOfFormatVersion1 = state.ledgers.isOfFormatVersion1(payout);
        boolean mayHaveStayedPaid = payout.getConflictingReceiptsCount() > 0
                || payout.getBankReturn().getRecordedAfterUpgrade();
        if (!isOfFormatVersion1 && !(mayHaveStayedPaid && isOfEarlierRules(state, payout))) {
            return false;
        }
        String key = requireNonNull(state.findAccount(payout.getEvidence().getAccountId()))
                .getNewestKey();
        while (!key.equals(payout.getEvidence().getIdempotencyKey())) {
            StoredPayoutOrBuilder later = state.getPayoutView(key);
            boolean isOfSameRelease = (isOfFormatVersion1 && !mayHaveStayedPaid)
                    ? state.ledgers.isOfFormatVersion1(later)
                    : isOfEarlierRules(state, later);
            // A rebuilt payout has the epoch of the restore, whichever release sent it.
            boolean isRebuilt = later.getEvidence().getForcedLedgerEpoch() != 0;
            if ((isOfSameRelease || isRebuilt)
                    && later.getEvidence().getReplaces().isEmpty()) {
                return true;
            }
            key = later.getPreviousKey();
        }
        return false;
    }

    /** Includes a payout that the restore of an earlier release's backup has rebuilt. */
    public static boolean isOfEarlierRules(ShardState state, StoredPayoutOrBuilder payout) {
        long forcedEpoch = payout.getEvidence().getForcedLedgerEpoch();
        Ledger forced = forcedEpoch == 0 ? null : state.ledgers.find(forcedEpoch);
        return Ledger.isOfEarlierRules(state.ledgers.find(payout.getCommitEpoch()))
                || (forced != null && mayRebuildEarlierRules(state.ledgers, forced));
    }

    /** Skips the ledgers whose work {@code forced} took over: those of disproved epochs and of interrupted restores. */
    private static boolean mayRebuildEarlierRules(LedgerTable book, Ledger forced) {
        return book.getAll().stream()
                .filter(other -> other.getEpoch() < forced.getEpoch())
                .filter(other -> Ledger.isOfEarlierRules(other)
                        || (other.getSupersedingEpoch() == 0
                                && other.isSignedOff()
                                && other.row.getSignedOffAtMs() < forced.row.getPromotedAtMs()))
                .max(Comparator.comparingLong(Ledger::getEpoch))
                .filter(Ledger::isOfEarlierRules)
                .isPresent();
    }
}
