package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.lifecycle.WageRefusals;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.RequestRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.payout.PayoutRules;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Commits the actions that concern one payout. Each result is read from the payout's row after the action is applied. */
final class PayoutActions {
    private static final List<PayoutState> FINAL_STATES =
            List.of(PayoutState.PAID, PayoutState.DECLINED, PayoutState.CANCELLED);

    private final ShardState state;
    private final CommitLog commitLog;

    PayoutActions(ShardState state, CommitLog commitLog) {
        this.state = state;
        this.commitLog = commitLog;
    }

    Supplier<AdminResult.Builder> beginResolution(OperatorAction action) {
        Resolution resolution = action.getResolve();
        if (!FINAL_STATES.contains(resolution.getState())) {
            return () -> createRefusal("state must be paid, declined or cancelled.");
        }
        return beginAction(
                action,
                resolution.getIdempotencyKey(),
                payout -> RequestRules.permitsResolution(state, payout, resolution),
                payout -> describeResolution(action, payout));
    }

    /** Reports success also for a repetition of the action that closed {@code payout}. */
    private AdminResult.Builder describeResolution(OperatorAction action, StoredPayout payout) {
        Resolution resolution = action.getResolve();
        if (action.getAttribution().equals(payout.getResolvedBy())
                && payout.getState() == resolution.getState()
                && !payout.getConflictOpen()
                && payout.getBankConfirmation().equals(resolution.getBankConfirmation())) {
            return AdminResult.newBuilder();
        }
        Optional<String> refusal = RequestRules.findResolutionRefusal(state, payout, resolution.getState());
        return payout.getVersion() == resolution.getExpectedVersion() && refusal.isPresent()
                ? createRefusal(refusal.get())
                : createVersionConflict(resolution.getExpectedVersion(), payout);
    }

    Supplier<AdminResult.Builder> beginSettlement(OperatorAction action) {
        ConflictSettlement settlement = action.getSettleConflict();
        Predicate<StoredPayout> hasEffect =
                payout -> PayoutLifecycle.from(payout).permitsSettlement(settlement.getReceiptsReversed());
        return beginAction(
                action,
                settlement.getIdempotencyKey(),
                hasEffect.and(payout -> payout.getVersion() == settlement.getExpectedVersion()),
                payout -> {
                    if (hasEffect.test(payout)) {
                        return createVersionConflict(settlement.getExpectedVersion(), payout);
                    }
                    return action.getAttribution().equals(payout.getConflictSettledBy())
                            ? AdminResult.newBuilder()
                            : createRefusal("The payout has no open conflict.");
                });
    }

    Supplier<AdminResult.Builder> beginCancellation(OperatorAction action) {
        Optional<AdminResult.Builder> refusal = AdminResults.findRefusal(state, ShardOperation.CANCEL);
        if (refusal.isPresent()) {
            return refusal::get;
        }
        Attribution requester = action.getAttribution();
        Predicate<StoredPayout> isRepetition =
                payout -> requester.equals(payout.getCancelledBy()) && !isChangedByCancellation(payout, requester);
        StoredPayout before = state.findPayout(action.getCancelIdempotencyKey());
        // An action without effect is recorded too, unless the log has it with the same actor and reason.
        boolean isRecorded = before != null
                && !PayoutOutcomes.mayBePaid(before)
                && findPayableReplacement(before).isEmpty()
                && (isChangedByCancellation(before, requester)
                        || (PayoutLifecycle.from(before).isCancelledUnsent() && !isRepetition.test(before)));
        return beginAction(action, action.getCancelIdempotencyKey(), _ -> isRecorded, payout -> {
            AdminResult.Builder result = findPayableReplacement(payout)
                    .filter(_ -> isRecorded || !isRepetition.test(payout))
                    .map(PayoutActions::createReplacedRefusal)
                    .orElseGet(() -> describeCancellation(payout));
            return result.getCode() != Code.OK || isRecorded || isRepetition.test(payout)
                    ? result
                    : AdminResults.create(
                            Code.NOT_PRIMARY, "The payout was stopped during the request. Send it again.");
        });
    }

    /** Returns the last payout of the chain that replaces the cancelled {@code payout}, unless that has ended unpaid too. */
    private Optional<StoredPayoutOrBuilder> findPayableReplacement(StoredPayout payout) {
        return payout.getState() != PayoutState.CANCELLED
                        || payout.getReplacedBy().isEmpty()
                ? Optional.empty()
                : Optional.of(ReplacementRules.getLastOfChain(state, payout))
                        .filter(last -> PayoutLifecycle.from(last).isOpen() || PayoutOutcomes.mayBePaid(last));
    }

    private static AdminResult.Builder createReplacedRefusal(StoredPayoutOrBuilder last) {
        return createRefusal(
                "The payout is cancelled, but its wage is not stopped: it has the replacement %s with state=%s. Cancel that key."
                        .formatted(
                                last.getEvidence().getIdempotencyKey(),
                                last.getState().name().toLowerCase(Locale.ROOT)));
    }

    private boolean isChangedByCancellation(StoredPayout payout, Attribution requester) {
        return RequestRules.createCancellation(state, payout, requester)
                .filter(PayoutLifecycle.from(payout)::isChangedBy)
                .isPresent();
    }

    private static AdminResult.Builder createUnconfirmedResult(String effect) {
        return AdminResults.create(
                        Code.OUTCOME_UNKNOWN,
                        effect
                                + " But an earlier system may have paid it, so do not pay the wage in another way yet. Repeat the request once the bank's log has been read, after its lag bound, 5 minutes by default.")
                .setPartlyApplied(true);
    }

    private AdminResult.Builder describeCancellation(StoredPayout payout) {
        Optional<ConflictingReceipt> conflict =
                PayoutLifecycle.from(payout).conflicts().findPaying();
        if (conflict.isPresent()) {
            return createRefusal(WageRefusals.describePayingConflict(conflict.get()));
        }
        if (payout.getState() == PayoutState.CANCELLED) {
            return payout.hasResolvedBy()
                    ? createRefusal(
                            "An operator has already closed the payout. It will not be sent again, but may have been sent before.")
                    : AdminResult.newBuilder();
        }
        if (state.isCancellable(payout) && payout.hasDeferredCancellation()) {
            return createUnconfirmedResult("The cancellation is recorded, and the payout will not be sent.");
        }
        if (payout.hasDeferredCancellation()
                && state.getLedgers().mayRepeatLostActions()
                && PayoutLifecycle.from(payout).isOpen()) {
            return AdminResults.create(
                            Code.OUTCOME_UNKNOWN,
                            "The cancellation is recorded, and the payout will not be sent from now on. But the shard has no proof that it is unsent. Once the bank confirms that, resolve it as cancelled, which completes the cancellation.")
                    .setPartlyApplied(true);
        }
        if (state.isCancellable(payout)) {
            return AdminResults.create(
                    Code.NOT_PRIMARY, "The payout returned to the outbox during the request. Send it again.");
        }
        if (PayoutRules.isProvenUnsent(payout)) {
            return AdminResults.findRefusal(state, ShardOperation.CANCEL)
                    .orElseGet(() -> createRefusal(
                            "The payout's account is withheld, because the bank may have paid a replacement."));
        }
        return createRefusal(
                payout.getState() == PayoutState.PENDING
                        ? "Too late to cancel: the payout is being sent to the bank."
                        : "Too late to cancel: the payout has state=%s."
                                .formatted(payout.getState().name().toLowerCase(Locale.ROOT)));
    }

    Supplier<AdminResult.Builder> beginWriteOff(OperatorAction action) {
        return beginAction(
                action,
                action.getWriteOffIdempotencyKey(),
                payout -> ReplacementRules.permitsWriteOff(state, payout),
                payout -> PayoutOutcomes.isWrittenOffByOperator(payout)
                                && action.getAttribution().equals(payout.getWrittenOffBy())
                                && !PayoutLifecycle.isSubmittedOrPaid(ReplacementRules.getLastOfChain(state, payout)
                                        .getState())
                        ? describeCommittedWriteOff()
                        : createRefusal(describeWriteOffRefusal(payout)));
    }

    private AdminResult.Builder describeCommittedWriteOff() {
        return state.defersCancellations()
                ? createUnconfirmedResult("The write-off is recorded, and the wage will not be sent.")
                : AdminResult.newBuilder();
    }

    private String describeWriteOffRefusal(StoredPayout payout) {
        StoredPayoutOrBuilder last = ReplacementRules.getLastOfChain(state, payout);
        return payout.getReplacedBy().isEmpty()
                ? "Only a declined or cancelled payout that is not written off already can be written off."
                : "The payout has the replacement %s with state=%s, which may be paid or is written off already."
                        .formatted(
                                last.getEvidence().getIdempotencyKey(),
                                last.getState().name().toLowerCase(Locale.ROOT));
    }

    private Supplier<AdminResult.Builder> beginAction(
            OperatorAction action,
            String idempotencyKey,
            Predicate<StoredPayout> isNeeded,
            Function<StoredPayout, AdminResult.Builder> describeResult) {
        StoredPayout before = state.findPayout(idempotencyKey);
        // A write-off states that no replacement is paid, which an unsettled contradiction may still disprove.
        Optional<AdminResult.Builder> refusal = before == null && !state.permits(ShardOperation.PROVE_ABSENCE)
                ? AdminResults.findRefusal(state, ShardOperation.PROVE_UNSENT)
                : AdminResults.findRefusal(state, ShardOperation.CANCEL)
                        .filter(_ -> action.hasWriteOffIdempotencyKey());
        if (refusal.isPresent()) {
            return refusal::get;
        }
        if (before == null) {
            return () -> AdminResults.create(Code.NOT_FOUND, "No payout has this idempotency_key.");
        }
        if (isNeeded.test(before)) {
            commitLog.append(LogRecord.newBuilder().setOperatorAction(action));
        }
        return () -> {
            StoredPayout after = state.getPayout(idempotencyKey);
            return describeResult.apply(after).setPayout(after);
        };
    }

    private static AdminResult.Builder createRefusal(String message) {
        return AdminResults.create(Code.PRECONDITION_FAILED, message);
    }

    private static AdminResult.Builder createVersionConflict(long expectedVersion, StoredPayout payout) {
        return AdminResults.create(
                Code.VERSION_CONFLICT,
                "The payout has changed since it was read: expected_version=%d, but it has version=%d. Review it again."
                        .formatted(expectedVersion, payout.getVersion()));
    }
}
