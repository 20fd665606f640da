package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.FollowerReport;
import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.MissingRecord;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.commit.Leadership;
import dev.payoutdb.server.node.outbox.GatewayFence;
import dev.payoutdb.server.node.outbox.OutageGuard;
import dev.payoutdb.server.node.outbox.ReplacementGate;
import dev.payoutdb.server.node.shard.Recovery;
import dev.payoutdb.server.node.shard.Recovery.Phase;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.StateListener;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.node.writes.PayoutAppender;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Completes every open ledger, also those of earlier epochs, by running the phases of {@link Recovery} from the fence on. It
 * signs off when the policy allows, and starts the checks of receipts that go on in the background.
 */
public final class Reconciler implements StateListener {
    private static final Logger LOG = LoggerFactory.getLogger(Reconciler.class);

    private static final long SIGN_OFF_CHECK_INTERVAL_MS = 500;

    private final ShardContext context;
    private final Scope scope;
    private final Recovery recovery;
    private final CommitLog commitLog;
    private final BodyRecovery bodyRecovery;
    private final ShardState state;
    private final ReceiptVerifier verifier;
    private final StoreCrossCheck stores;
    private final ReceiptLookups lookups;
    private final FailureCheck failureCheck;
    private final ForcedRecovery forcedRecovery;
    private final LogComparison comparison;
    private final SettlementMonitor settlements;
    private final ReceiptNotices notices;
    private final UnprefixedReceipts unprefixedReceipts;
    private final RestoreDetector restoreDetector;
    private final PeerRollbackCheck peerRollbacks;
    private final ReceiptLogFollower logFollower;
    private final Set<String> checkedSources = new TreeSet<>();
    private final Set<String> unreachableSources = new TreeSet<>();
    private final Set<Long> appendedSignOffs = new HashSet<>();
    private final Set<String> reportedFollowers = new HashSet<>();
    private List<String> bodySources = List.of();
    private Runnable onResultAppended = () -> {};

    public Reconciler(
            ShardContext context,
            Scope scope,
            Recovery recovery,
            CommitLog commitLog,
            PayoutAppender appender,
            BodyRecovery bodyRecovery,
            GapDigests digests,
            Predicate<String> isGatewayPulling,
            Predicate<String> isGatewaySending,
            BooleanSupplier isConfigurationCurrent) {
        this.context = context;
        this.scope = scope;
        this.recovery = recovery;
        this.commitLog = commitLog;
        this.bodyRecovery = bodyRecovery;
        state = context.getState();
        ReceiptReader reader = new ReceiptReader(context, scope, commitLog, isGatewayPulling, isGatewaySending);
        restoreDetector = new RestoreDetector(context, commitLog);
        peerRollbacks = new PeerRollbackCheck(context, scope, restoreDetector);
        verifier = new ReceiptVerifier(context, commitLog, appender, restoreDetector);
        failureCheck = new FailureCheck(context, commitLog, reader, verifier);
        stores = new StoreCrossCheck(context, scope, reader, verifier, digests, isGatewayPulling);
        notices = new ReceiptNotices(context, scope, commitLog, verifier);
        unprefixedReceipts = new UnprefixedReceipts(context, commitLog, notices);
        ReceiptLogScans scans = new ReceiptLogScans(
                context,
                scope,
                commitLog,
                appender,
                reader,
                verifier,
                restoreDetector,
                notices,
                unprefixedReceipts,
                isConfigurationCurrent);
        logFollower = new ReceiptLogFollower(
                context,
                scope,
                commitLog,
                scans,
                notices,
                peerRollbacks,
                () -> isConfigurationCurrent.getAsBoolean() && !awaitsFollowerReports());
        lookups = new ReceiptLookups(
                context,
                scope,
                new ResendProofs(context, commitLog, notices, logFollower::ensureCoverage),
                reader,
                verifier,
                () -> state.getLedgers().areAllReconciled());
        forcedRecovery = new ForcedRecovery(context, scope, commitLog, appender, scans);
        settlements = new SettlementMonitor(context, scope, commitLog, reader, verifier, scans::hasChangingEntries);
        comparison = new LogComparison(context, scope, commitLog, reader, verifier);
    }

    public UnprefixedReceipts getUnprefixedReceipts() {
        return unprefixedReceipts;
    }

    /** Is called before the tail is applied, so that the round trips for a gap without bodies overlap that. */
    public void prepareSources(Leadership leadership) {
        checkedSources.addAll(leadership.sealedLogs().keySet());
        EpochStart start = leadership.epochStart();
        if (start.getWholeThroughPosition() < commitLog.getEndPosition() - 1) {
            stores.openStoresForBodies(start.getReplayPosition());
        }
    }

    /**
     * Starts the background work. {@link #reconcileLedgers} follows once the gateways are fenced.
     *
     * @param bodySources all the processes that may have bodies
     * @param onResultAppended runs when the result, with the sign-off if that is automatic, is about to be committed
     */
    public void start(List<String> bodySources, Runnable onResultAppended) {
        this.onResultAppended = onResultAppended;
        this.bodySources = bodySources;
        context.listen(scope, this);
        bodyRecovery.start(bodySources);
        lookups.start();
        scope.repeat(SIGN_OFF_CHECK_INTERVAL_MS, this::onApplied);
        forcedRecovery.start();
        new WaivedBankSweep(state, scope, commitLog).start();
        comparison.start();
        settlements.start();
        peerRollbacks.start();
        logFollower.start();
    }

    public void observeFollower(String follower, FollowerReport report) {
        reportedFollowers.add(follower);
        restoreDetector.observeFollower(follower, report);
    }

    public void observeMissingRecord(String witness, MissingRecord missing) {
        restoreDetector.observeMissingRecord(witness, missing);
    }

    private boolean awaitsFollowerReports() {
        return state.getLedgers().findPossibleRestore().isPresent()
                && !reportedFollowers.containsAll(context.getPeerNodes())
                && context.getMonotonicMs() - recovery.getStartTimeMs(Phase.FENCING)
                        < Recovery.ASSUMPTION_REPORT_TIMEOUT_MS;
    }

    public OutageGuard.LogReader createLogReader() {
        return new ClusterCoverage(context, logFollower, notices);
    }

    public ReplacementGate.FailureChecker getFailureChecker() {
        return failureCheck;
    }

    public void receiveNotice(String peer, Envelope request) {
        boolean hasCoverage = logFollower.requestCoverage(request.getReceiptNotice());
        unprefixedReceipts.forwardUnclaimed(
                request.getReceiptNotice().getUnclaimedReceiptsList(),
                () -> notices.receiveNotice(
                        peer, request, () -> peerRollbacks.describeOwnCheck().setHasCoverage(hasCoverage)));
    }

    /** Reports the promotion, now that no batch of an older epoch can begin to be written, and runs the remaining phases. */
    public void reconcileLedgers(GatewayFence.Result fence) {
        state.getLedgers().getOpen().stream()
                .filter(ledger -> !ledger.isPromoted())
                .forEach(ledger -> commitLog.append(createStep(ledger, Step.PROMOTED, LedgerUpdate.newBuilder())));
        long fencedPosition = commitLog.getEndPosition();
        recoverBodies(() -> crossCheckStores(fence, fencedPosition, () -> queryProvider(this::commitResult)));
    }

    private void recoverBodies(Runnable nextPhase) {
        recovery.transitionTo(Phase.RECOVERING_BODIES);
        long discoveredAtMs = recovery.getSealedAtMs() + Recovery.SOURCE_DISCOVERY_TIMEOUT_MS;
        Cancellable lastAttempt = scope.schedule(
                Math.max(0, discoveredAtMs - context.getMonotonicMs()), () -> bodyRecovery.awaitSearches(nextPhase));
        bodyRecovery.awaitSearches(() -> {
            if (countUnresolved() == 0) {
                lastAttempt.cancel();
                nextPhase.run();
            }
        });
    }

    private void crossCheckStores(GatewayFence.Result fence, long fencedPosition, Runnable nextPhase) {
        recovery.transitionTo(Phase.CROSS_CHECKING);
        Runnable checkGaps = () -> stores.checkGaps(getUnreconciled(), fence, results -> {
            results.forEach(this::recordSource);
            nextPhase.run();
        });
        // The fence's outcomes must be applied first only if they can change what is uncertain or can be reconstructed.
        if (fence.mayLeaveUncertain() || state.getHeader().getUncertainCount() > 0) {
            commitLog.awaitAllApplied(checkGaps);
        } else if (countUnresolved() > 0) {
            commitLog.awaitApplied(fencedPosition, checkGaps);
        } else {
            checkGaps.run();
        }
    }

    private void queryProvider(Runnable nextPhase) {
        recovery.transitionTo(Phase.QUERYING_PROVIDER);
        boolean needsProviderLookup = state.getHeader().getUncertainCount() > 0
                || getUnreconciled().stream().anyMatch(ledger -> ledger.countUnresolvedSettled() > 0);
        if (!needsProviderLookup) {
            nextPhase.run();
            return;
        }
        long replayPosition = getUnreconciled().stream()
                .mapToLong(ledger -> ledger.getStart().getReplayPosition())
                .min()
                .orElse(0);
        lookups.runLedgerPass(replayPosition, isComplete -> {
            recordSource(ReceiptVerifier.PROVIDER_SOURCE, isComplete);
            nextPhase.run();
        });
    }

    private void commitResult() {
        recovery.transitionTo(Phase.COMMITTING_RESULT);
        checkedSources.addAll(bodyRecovery.getReadSources());
        if (countUnresolved() > 0) {
            bodySources.stream()
                    .filter(source -> !bodyRecovery.getReadSources().contains(source))
                    .forEach(source -> recordSource(source, false));
        }
        for (Ledger ledger : getUnreconciled()) {
            LOG.info(
                    "Reconciled the ledger of epoch={} with unresolved={}",
                    ledger.getEpoch(),
                    ledger.countUnresolved());
            commitLog.append(createStep(
                    ledger,
                    Step.RECONCILED,
                    LedgerUpdate.newBuilder()
                            .addAllCheckedSources(checkedSources)
                            .addAllUnreachableSources(unreachableSources)));
            // Applying it checks the blockers, so the sign-off can share the result's commit.
            appendSignOffIfAutomatic(ledger);
        }
        commitLog.awaitAllApplied(() -> recovery.transitionTo(Phase.FINISHED));
        onResultAppended.run();
    }

    private void recordSource(String source, boolean isChecked) {
        (isChecked ? unreachableSources : checkedSources).remove(source);
        (isChecked ? checkedSources : unreachableSources).add(source);
    }

    private List<Ledger> getUnreconciled() {
        return state.getLedgers().getOpen().stream()
                .filter(ledger -> !ledger.isReconciled())
                .toList();
    }

    private long countUnresolved() {
        return getUnreconciled().stream().mapToLong(Ledger::countUnresolved).sum();
    }

    /** Returns whether every ledger is signed off once the records appended so far are applied. */
    public boolean isSignOffAppended() {
        return !verifier.hasUnappliedContradiction()
                && state.getLedgers().getOpen().stream()
                        .allMatch(ledger ->
                                appendedSignOffs.contains(ledger.getEpoch()) && ledger.countOpenContradictions() == 0);
    }

    /** Signs off the ledgers whose last blocker has gone, such as a contradiction that an operator settled. */
    @Override
    public void onApplied() {
        if (!state.getLedgers().areAllSignedOff()) {
            state.getLedgers().getOpen().stream()
                    .filter(ledger -> ledger.getSignOffBlockers().isEmpty())
                    .forEach(this::appendSignOffIfAutomatic);
        }
    }

    private void appendSignOffIfAutomatic(Ledger ledger) {
        boolean isAutomatic = switch (ledger.getStart().getCause()) {
            case FORCED_FAILOVER, RESTORE -> false;
            case NEW_CLUSTER, RESTART, SWITCHOVER ->
                ledger.isEmpty() || !context.getTopology().isManualSignOff();
            default -> !context.getTopology().isManualSignOff();
        };
        if (ledger.mayHaveLostActions() || ledger.hasOpenAssumption()) {
            return;
        }
        // Without this wait, a sign-off while no gateway is up would freeze paid entries as unresolved.
        boolean hasReadReceipts = ledger.countUnresolvedSettled() == 0 || lookups.hasCompletedPass();
        if (isAutomatic && hasReadReceipts && appendedSignOffs.add(ledger.getEpoch())) {
            commitLog.awaitApplied(
                    commitLog.append(createStep(ledger, Step.SIGNED_OFF, LedgerUpdate.newBuilder())),
                    () -> appendedSignOffs.remove(ledger.getEpoch()));
        }
    }

    static LogRecord.Builder createStep(Ledger ledger, Step step, LedgerUpdate.Builder update) {
        return LogRecord.newBuilder()
                .setLedgerUpdate(update.setLedgerEpoch(ledger.getEpoch()).setStep(step));
    }
}
