package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.AdminResult.Code;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.version.VersionGate;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.state.BankState;
import dev.payoutdb.server.node.state.BankWaivers;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/**
 * Commits operators' actions. Applying one checks its preconditions again, because an earlier record may overtake it,
 * so each result is read from the state afterwards.
 */
public final class OperatorActions {
    private static final String LOST_ACTIONS_REASON =
            "Paused by the sign-off of an incomplete ledger, until the lost orders are repeated";
    private static final long EPOCH_MODULUS = 10_000;

    /** Ends a wait after an outage on an operator's statement, which {@code appendAction} records. Returns why it cannot. */
    public interface WaitConfirmer {
        Optional<String> confirmNoDeliveries(ConfigurationConfirmation confirmation, Runnable appendAction);
    }

    private final ShardState state;
    private final CommitLog commitLog;
    private final WaitConfirmer waitConfirmer;
    private final PayoutActions payoutActions;

    // The positions of the last pause and the last resume that this epoch has appended, or 0.
    private long pausePosition;
    private long resumePosition;

    public OperatorActions(ShardState state, CommitLog commitLog, WaitConfirmer waitConfirmer) {
        this.waitConfirmer = waitConfirmer;
        this.state = state;
        this.commitLog = commitLog;
        payoutActions = new PayoutActions(state, commitLog);
    }

    public void perform(OperatorActionList list, Consumer<AdminReply.Builder> onComplete) {
        List<Supplier<AdminResult.Builder>> results = IntStream.range(0, list.getActionsCount())
                .mapToObj(index -> beginAction(list, index))
                .toList();
        commitLog.awaitAllApplied(() -> {
            AdminReply.Builder reply = AdminReply.newBuilder()
                    .setResult(AdminResult.getDefaultInstance())
                    .setApplied(state.getApplied());
            results.forEach(result -> reply.addActionResults(result.get()));
            onComplete.accept(reply);
        });
    }

    private boolean hasOtherAccount(OperatorActionList list, int index) {
        if (list.getAccountIdsCount() == 0) {
            return false;
        }
        OperatorAction action = list.getActions(index);
        StoredPayoutOrBuilder payout = state.findPayoutView(
                switch (action.getActionCase()) {
                    case RESOLVE -> action.getResolve().getIdempotencyKey();
                    case SETTLE_CONFLICT -> action.getSettleConflict().getIdempotencyKey();
                    case WRITE_OFF_IDEMPOTENCY_KEY -> action.getWriteOffIdempotencyKey();
                    default -> action.getCancelIdempotencyKey();
                });
        return payout != null && !payout.getEvidence().getAccountId().equals(list.getAccountIds(index));
    }

    private Supplier<AdminResult.Builder> beginAction(OperatorActionList list, int index) {
        if (hasOtherAccount(list, index)) {
            return () -> AdminResults.create(Code.NOT_FOUND, "No payout has this idempotency_key and account_id.");
        }
        OperatorAction action = addActionId(list.getActions(index), list.getActionId());
        if (action.getActionId() != 0
                && state.getHeader().getRecentActionIdsList().contains(action.getActionId())) {
            return () -> answerDuplicate(action);
        }
        return switch (action.getActionCase()) {
            case RESOLVE -> payoutActions.beginResolution(action);
            case SETTLE_CONFLICT -> payoutActions.beginSettlement(action);
            case CANCEL_IDEMPOTENCY_KEY -> payoutActions.beginCancellation(action);
            case WRITE_OFF_IDEMPOTENCY_KEY -> payoutActions.beginWriteOff(action);
            case SET_OUTBOX_PAUSED -> beginOutboxAction(action, list);
            case SIGN_OFF_LEDGER_EPOCH -> beginSignOff(action);
            case CONFIRM_CONFIGURATION -> beginConfirmation(action);
            case SETTLE_CONTRADICTIONS_LEDGER_EPOCH -> beginSettlement(action);
            case DISMISS_SALVAGE ->
                beginLedgerAction(
                        action,
                        action.getDismissSalvage().getLedgerEpoch(),
                        ledger -> ledger.row.getSalvage().getMissingCount() > 0
                                && ledger.row.getSalvage().getCount()
                                        == action.getDismissSalvage().getReviewedCount(),
                        ledger -> ledger.row.getSalvage().getMissingCount() == 0
                                ? ""
                                : "salvaged_count=%d, but the ledger has %d. Review the others, and dismiss again."
                                        .formatted(
                                                action.getDismissSalvage().getReviewedCount(),
                                                ledger.row.getSalvage().getCount()));
            case WAIVE_BANK -> beginBankWaiver(action);
            case CONFIRM_FENCE_LEDGER_EPOCH ->
                beginLedgerAction(
                        action,
                        action.getConfirmFenceLedgerEpoch(),
                        ledger -> ledger.isForced()
                                && !isRepetition(action, ledger.toStored().getFenceConfirmedBy()),
                        ledger -> ledger.isForced()
                                ? ""
                                : "Only the ledger of a forced failover needs a fence confirmation.");
            case ACCEPT_RECEIPTS_THROUGH_SEQUENCE, DECLARE_OTHER_SYSTEMS, SET_PRIMARY_PINNED -> {
                appendAction(action);
                yield AdminResult::newBuilder;
            }
            // A pay run is cancelled by a PayRunRequest, and an employer is changed by a PayFileRequest.
            case CANCEL_PAY_RUN_ID, REISSUE_IDEMPOTENCY_KEY, UPDATE_EMPLOYER, ACTION_NOT_SET ->
                () -> AdminResults.create(Code.PRECONDITION_FAILED, "This release does not know the action.");
        };
    }

    private OperatorAction addActionId(OperatorAction action, long actionId) {
        return actionId != 0 && VersionGate.ACTION_IDS.isOpen(state.getHeader().getRulesVersion())
                ? action.toBuilder().setActionId(actionId).build()
                : action;
    }

    /** A duplicate may be a retry whose caller still waits, so it succeeds only while the effect of {@code action} holds. */
    private AdminResult.Builder answerDuplicate(OperatorAction action) {
        boolean isInEffect = switch (action.getActionCase()) {
            case SET_OUTBOX_PAUSED -> state.getHeader().getOutboxPaused() == action.getSetOutboxPaused();
            case SET_PRIMARY_PINNED -> state.getHeader().hasPinnedBy() == action.getSetPrimaryPinned();
            case DECLARE_OTHER_SYSTEMS ->
                state.getUnexplainedReceipts().getState().getOtherSystems().equals(action.getDeclareOtherSystems());
            default -> true;
        };
        return isInEffect
                ? AdminResult.newBuilder()
                        .setPauseVersion(computePauseVersion(state.getHeader().getLastPause()))
                : AdminResults.create(
                        Code.PRECONDITION_FAILED,
                        "An earlier attempt of this request has taken effect, and a later request has undone it. Send a new request if it still applies.");
    }

    /**
     * An incomplete ledger may lack cancellations, write-offs and pauses. So its sign-off pauses the outbox anew, and
     * no resume that an operator decided on earlier can release the payouts.
     */
    private Supplier<AdminResult.Builder> beginSignOff(OperatorAction action) {
        Ledger target = state.getLedgers().find(action.getSignOffLedgerEpoch());
        if (target != null
                && target.mayHaveLostActions()
                && !target.isSignedOff()
                && target.getSignOffBlockers().isEmpty()) {
            pausePosition = appendAction(OperatorAction.newBuilder()
                    .setAttribution(action.getAttribution().toBuilder().setReason(LOST_ACTIONS_REASON))
                    .setSetOutboxPaused(true)
                    .build());
        }
        return beginLedgerAction(
                action,
                action.getSignOffLedgerEpoch(),
                ledger -> ledger.isSignedOff()
                        ? !isRepetition(action, ledger.toStored().getSignedOffBy())
                        : ledger.getSignOffBlockers().isEmpty(),
                ledger -> ledger.isSignedOff()
                        ? ""
                        : "Sign-off is blocked. " + String.join(" ", ledger.describeSignOffBlockers()));
    }

    /** An action without effect is recorded too, unless the log has it with the same actor and reason. */
    private static boolean isRepetition(OperatorAction action, Attribution recorded) {
        return action.getAttribution().equals(recorded);
    }

    private Supplier<AdminResult.Builder> beginOutboxAction(OperatorAction action, OperatorActionList list) {
        boolean isPause = action.getSetOutboxPaused();
        Optional<String> conflict =
                isPause ? findPauseConflict(list.getObserved()) : findResumeConflict(list.getExpectedPauseVersion());
        if (conflict.isPresent()) {
            return () -> AdminResults.create(
                    Code.VERSION_CONFLICT,
                    "%s Now outbox_paused=%s. Send the request again if it still applies."
                            .formatted(conflict.get(), state.getHeader().getOutboxPaused()));
        }
        if (isPause) {
            pausePosition = appendAction(action);
        } else {
            resumePosition = appendAction(action);
        }
        long pauseVersion = getPauseVersion();
        return () -> AdminResult.newBuilder().setPauseVersion(pauseVersion);
    }

    /**
     * Returns the version of the pause at {@code point}. It includes the epoch's last four digits, because a forced failover or
     * a restore reuses positions. It stays exact as a JSON number.
     */
    public static long computePauseVersion(LogPoint point) {
        return point.getPosition() == 0 ? 0 : point.getPosition() * EPOCH_MODULUS + point.getEpoch() % EPOCH_MODULUS;
    }

    /** Returns the version of the last pause, which may not be committed yet. */
    private long getPauseVersion() {
        return computePauseVersion(
                pausePosition > 0
                        ? Protos.createPoint(commitLog.getEpoch(), pausePosition)
                        : state.getHeader().getLastPause());
    }

    /** Refuses a delayed message. A router that still waits for the reply sends a new one. */
    private Optional<String> findPauseConflict(LogPoint observed) {
        return observed.getEpoch() != commitLog.getEpoch() || observed.getPosition() < resumePosition
                ? Optional.of("A resume or a promotion overtook this pause.")
                : Optional.empty();
    }

    private Optional<String> findResumeConflict(long expectedVersion) {
        return expectedVersion != getPauseVersion()
                ? Optional.of(
                        "The resume does not name the latest pause: expected_version=%d, but the shard has pause_version=%d."
                                .formatted(expectedVersion, getPauseVersion()))
                : Optional.empty();
    }

    /** The answer depends on the recorded waiver, because a change of provider may remove the refusal during the request. */
    private Supplier<AdminResult.Builder> beginBankWaiver(OperatorAction action) {
        String provider = action.getWaiveBank().getProvider();
        return beginLedgerAction(
                action,
                action.getWaiveBank().getLedgerEpoch(),
                ledger -> BankWaivers.findRefusal(state, ledger, provider).isEmpty(),
                ledger -> ledger.row.getWaivedProvidersList().contains(provider)
                        ? ""
                        : BankWaivers.findRefusal(state, ledger, provider)
                                .orElse("The provider changed during the request. Send it again."));
    }

    private Supplier<AdminResult.Builder> beginConfirmation(OperatorAction action) {
        if (action.getConfirmConfiguration().getField().equals(BankState.NO_DELIVERIES_FIELD)) {
            // Applying it changes no row, so the previous release can follow.
            Optional<String> mismatch =
                    waitConfirmer.confirmNoDeliveries(action.getConfirmConfiguration(), () -> appendAction(action));
            return () -> mismatch.map(reason -> AdminResults.create(Code.PRECONDITION_FAILED, reason))
                    .orElseGet(AdminResult::newBuilder);
        }
        Optional<String> refusal = BankState.concernsBank(action.getConfirmConfiguration())
                ? BankState.explainRefusal(state, action.getConfirmConfiguration())
                : state.getConfiguration().explainRefusal(action.getConfirmConfiguration());
        if (refusal.isPresent()) {
            return () -> AdminResults.create(Code.PRECONDITION_FAILED, refusal.get());
        }
        appendAction(action);
        return AdminResult::newBuilder;
    }

    private Supplier<AdminResult.Builder> beginSettlement(OperatorAction action) {
        boolean hasStatement = action.hasWithholdKeys() || action.getReleaseAccountIdsCount() > 0;
        Ledger target = state.getLedgers().find(action.getSettleContradictionsLedgerEpoch());
        boolean withholdsKeys = hasStatement && target != null && target.isForced();
        Supplier<AdminResult.Builder> result = beginLedgerAction(
                action,
                action.getSettleContradictionsLedgerEpoch(),
                ledger -> !hasStatement || ledger.isForced(),
                ledger -> hasStatement ? explainRefusedStatement(action, ledger) : "");
        return () -> result.get().setPartlyApplied(withholdsKeys);
    }

    private static String explainRefusedStatement(OperatorAction action, Ledger ledger) {
        if (!ledger.isForced()) {
            return "Only the ledger of a forced failover takes withhold_keys or release_accounts.";
        }
        return action.getReviewedContradictionCount() >= ledger.getContradictionCount()
                ? ""
                : "contradiction_count=%d, but the ledger has %d. The keys are withheld. Review the others, and settle again."
                        .formatted(action.getReviewedContradictionCount(), ledger.getContradictionCount());
    }

    /** Appends {@code action} if {@code isNeeded}. Afterwards, {@code explainFailure} is empty if it succeeded. */
    private Supplier<AdminResult.Builder> beginLedgerAction(
            OperatorAction action, long epoch, Predicate<Ledger> isNeeded, Function<Ledger, String> explainFailure) {
        Ledger ledger = state.getLedgers().find(epoch);
        if (ledger == null) {
            return () -> AdminResults.createLedgerNotFound(epoch);
        }
        if (isNeeded.test(ledger)) {
            appendAction(action);
        }
        return () -> {
            String failure = explainFailure.apply(ledger);
            return AdminResults.create(failure.isEmpty() ? Code.OK : Code.PRECONDITION_FAILED, failure)
                    .setLedger(AdminResults.createView(state, ledger));
        };
    }

    private long appendAction(OperatorAction action) {
        return commitLog.append(LogRecord.newBuilder().setOperatorAction(action));
    }
}
