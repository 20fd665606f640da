package dev.payoutdb.server.node.reconciliation;

import dev.payoutdb.core.proto.LedgerUpdate;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.ReceiptNotice;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.SealAssumption;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ledger.Ledger;
import dev.payoutdb.server.protocol.ReceiptPages;
import dev.payoutdb.server.protocol.Scope;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads the new part of each provider's receipt log, once in every interval. If an open ledger has an assumption, the
 * first read begins at once. That ledger's blocker is removed by the end of a read that began late enough to show every
 * request from before this epoch. See journal/bank-evidence.md.
 */
final class ReceiptLogFollower {
    private static final long CHECK_INTERVAL_MS = 50;
    private static final long MIN_RETRY_DELAY_MS = 250;
    private static final long MAX_BLOCKED_RETRY_DELAY_MS = 2_000;
    private static final long BLOCKED_WARNING_MS = 5_000;
    private static final int WARNING_INTERVAL_COUNT = 30;

    /** The reading of one provider's log. */
    private static final class Subscription {
        long nextScanAtMs;
        long retryDelayMs = MIN_RETRY_DELAY_MS;
        long reachedEndAtMs;
        long coveredUntilMs = Long.MIN_VALUE;
        long createdAtMs;

        /** The value of {@link #coveredUntilMs} that another shard waits for. */
        long requestedUntilMs = Long.MIN_VALUE;

        /** The entries that abandoned scans have read since the last complete one. */
        long discardedEntryCount;

        boolean running;

        /** The value of {@link #needsFirstRead} at the last check. */
        boolean awaitedFirstRead;

        /** The monotonic time from which {@link #prematurePage}'s lag bound counts. */
        long waitsSinceMs;

        /** The last page of a scan that began too early to end {@link #blocksSending}, or to be the first read. */
        @Nullable
        ReceiptPage prematurePage;

        /** Whether an assumption waits for the end of this log. */
        boolean blocksSending;

        boolean isAwaitedByPeer() {
            return coveredUntilMs < requestedUntilMs;
        }
    }

    private final ShardContext context;
    private final Scope scope;
    private final CommitLog commitLog;
    private final ReceiptLogScans scans;
    private final ReceiptNotices notices;
    private final PeerRollbackCheck peerRollbacks;
    private final BooleanSupplier hasHeardPeers;
    private final ShardState state;
    private final Map<String, Subscription> subscriptions = new TreeMap<>();
    private boolean confirming;

    ReceiptLogFollower(
            ShardContext context,
            Scope scope,
            CommitLog commitLog,
            ReceiptLogScans scans,
            ReceiptNotices notices,
            PeerRollbackCheck peerRollbacks,
            BooleanSupplier hasHeardPeers) {
        this.peerRollbacks = peerRollbacks;
        this.hasHeardPeers = hasHeardPeers;
        this.context = context;
        this.scope = scope;
        this.commitLog = commitLog;
        this.scans = scans;
        this.notices = notices;
        state = context.getState();
    }

    void start() {
        scans.start();
        Cancellable source = context.environment().conditions().addSource(this::reportConditions);
        scope.onClose(source::cancel);
        scope.repeat(CHECK_INTERVAL_MS, this::startDueScans);
    }

    private List<Ledger> getUnchecked() {
        return state.getLedgers().getOpen().stream()
                .filter(Ledger::hasOpenAssumption)
                .toList();
    }

    private void startDueScans() {
        // An original body is better than one from a receipt, and a forced ledger has its own scan.
        if (!state.getLedgers().areAllReconciled() || !state.permits(ShardOperation.TRUST_ROWS)) {
            return;
        }
        List<Ledger> unchecked = getUnchecked();
        long nowMs = context.getMonotonicMs();
        List<String> providers = state.getConfiguration()
                .listBanksSince(
                        unchecked.isEmpty()
                                ? Long.MAX_VALUE
                                : unchecked.getFirst().getEndPosition());
        subscriptions.entrySet().removeIf(entry -> !entry.getValue().running && !providers.contains(entry.getKey()));
        if (unchecked.isEmpty()) {
            // A bank was waived while its scan ran.
            subscriptions.values().forEach(subscription -> subscription.blocksSending = false);
        }
        boolean areAllChecked = true;
        for (String provider : providers) {
            Subscription subscription =
                    subscriptions.computeIfAbsent(provider, _ -> createSubscription(provider, !unchecked.isEmpty()));
            if (needsFirstRead(provider) && !subscription.awaitedFirstRead) {
                subscription.nextScanAtMs = nowMs;
                subscription.reachedEndAtMs = nowMs;
            }
            subscription.awaitedFirstRead = needsFirstRead(provider);
            subscription.coveredUntilMs = Math.max(subscription.coveredUntilMs, scans.getWholeScanStartMs(provider));
            boolean isDue = nowMs >= subscription.nextScanAtMs
                    || (subscription.isAwaitedByPeer() && subscription.retryDelayMs == MIN_RETRY_DELAY_MS);
            if (!subscription.running && isDue) {
                startScan(provider, subscription);
            }
            areAllChecked &= !subscription.blocksSending;
        }
        // A witness's file may name a provider that only a lost history has used, and a follower may have its records.
        if (areAllChecked && !unchecked.isEmpty() && !confirming && hasHeardPeers.getAsBoolean()) {
            confirming = true;
            confirmAssumptions(unchecked);
        }
    }

    /** Without a blocker, the first seconds after a promotion are left to the backlog. */
    private Subscription createSubscription(String provider, boolean blocksSending) {
        Subscription subscription = new Subscription();
        subscription.blocksSending = blocksSending;
        subscription.createdAtMs = context.getMonotonicMs();
        subscription.reachedEndAtMs = subscription.createdAtMs;
        subscription.nextScanAtMs = subscription.reachedEndAtMs
                + (blocksSending
                                || !state.getUnexplainedReceipts()
                                        .getProgress(provider)
                                        .getHasReachedEnd()
                        ? 0
                        : getIntervalMs() / 2);
        return subscription;
    }

    private boolean needsFirstRead(String provider) {
        return scans.awaitsFirstRead(provider) && !scans.awaitsOtherShards(provider);
    }

    private void startScan(String provider, Subscription subscription) {
        boolean isPeriodic =
                !subscription.blocksSending && !needsFirstRead(provider) && !subscription.isAwaitedByPeer();
        subscription.running = true;
        // A gateway may answer a periodic scan with cached pages.
        long startedAtMs = context.getMonotonicMs();
        long coveredUntilMs = startedAtMs - (isPeriodic ? ReceiptPages.MAX_CACHED_AGE_MS : 0);
        boolean isPreview = subscription.prematurePage != null
                && !subscription.isAwaitedByPeer()
                && startedAtMs < subscription.waitsSinceMs + ReceiptLag.getBoundMs(context, subscription.prematurePage);
        boolean isTailScan = isPreview || (isPeriodic && !scans.takeRescanPermit(provider));
        boolean provesAbsence = !isTailScan && (!isPeriodic || scans.trustsStableCursor(provider));
        Consumer<Optional<ReceiptPage>> onFinished = lastPage -> {
            long nowMs = context.getMonotonicMs();
            subscription.running = false;
            if (lastPage.isPresent()) {
                ReceiptPage page = lastPage.orElseThrow();
                boolean followsOtherSystem = scans.mayLackEarlierReceipts(provider, page);
                subscription.waitsSinceMs = Math.max(
                        subscription.createdAtMs, followsOtherSystem ? scans.getTermObservedAtMs() : Long.MIN_VALUE);
                long visibleAtMs = subscription.waitsSinceMs + ReceiptLag.getBoundMs(context, page);
                boolean isPremature = (isPreview || startedAtMs < visibleAtMs)
                        && (followsOtherSystem
                                || (subscription.blocksSending
                                        && state.getLedgers()
                                                .findPossibleRestore()
                                                .isPresent()));
                subscription.blocksSending &= isPremature;
                subscription.prematurePage = isPremature ? page : null;
                subscription.reachedEndAtMs =
                        isPeriodic && scans.awaitsOtherShards(provider) ? subscription.reachedEndAtMs : nowMs;
                if (provesAbsence) {
                    commitLog.awaitAllApplied(
                            () -> subscription.coveredUntilMs = Math.max(subscription.coveredUntilMs, coveredUntilMs));
                    // A peer that needs a later scan repeats its request.
                    subscription.requestedUntilMs = Long.MIN_VALUE;
                }
                subscription.retryDelayMs = MIN_RETRY_DELAY_MS;
                subscription.discardedEntryCount = 0;
                subscription.nextScanAtMs = Math.min(
                        nowMs
                                + (needsFirstRead(provider) && !isPremature
                                        ? MIN_RETRY_DELAY_MS
                                        : isPremature ? getIntervalMs() : page.getNextRoundDelayMs()),
                        isPremature ? visibleAtMs : Long.MAX_VALUE);
                startDueScans();
            } else {
                subscription.prematurePage = null;
                subscription.nextScanAtMs = nowMs + subscription.retryDelayMs;
                subscription.retryDelayMs = Math.min(
                        2 * subscription.retryDelayMs, isPeriodic ? getIntervalMs() : MAX_BLOCKED_RETRY_DELAY_MS);
            }
        };
        if (isTailScan) {
            scans.scanTail(provider, onFinished);
        } else if (!isPeriodic && !scans.trustsStableCursor(provider)) {
            long entryCount = scans.getStableOffset(provider);
            scans.scanAllReceipts(
                    provider, page -> tryAbandonScan(subscription, startedAtMs, page, entryCount), onFinished);
        } else {
            scans.scanNewReceipts(provider, isPeriodic, onFinished);
        }
    }

    /**
     * Returns whether a scan of the whole log should begin again after {@code page}, because a request for a later read would
     * otherwise wait for the rest of it and then a second scan. At most half of {@code entryCount} is discarded, so that requests cannot starve it.
     */
    private static boolean tryAbandonScan(
            Subscription subscription, long startedAtMs, ReceiptPage page, long entryCount) {
        long discardedEntryCount =
                subscription.discardedEntryCount + page.getLogCursor().getOffset();
        if (subscription.requestedUntilMs <= startedAtMs
                || page.getNextCursor().isEmpty()
                || 2 * discardedEntryCount > entryCount) {
            return false;
        }
        subscription.discardedEntryCount = discardedEntryCount;
        return true;
    }

    /** Returns whether the state has the receipts that another shard asks for in {@code notice}, and otherwise schedules a scan. */
    boolean requestCoverage(ReceiptNotice notice) {
        long untilMs = context.getMonotonicMs() - notice.getCoverageAgeMs();
        if (notice.getCoverageProvider().isEmpty() || getCoveredUntilMs(notice.getCoverageProvider()) >= untilMs) {
            return true;
        }
        requestScan(notice.getCoverageProvider(), untilMs, _ -> true);
        return false;
    }

    /** Returns whether the state has the receipts that {@code provider} showed at the monotonic {@code untilMs}. Otherwise it soon will. */
    boolean ensureCoverage(String provider, long untilMs) {
        boolean isCovered = getCoveredUntilMs(provider) >= untilMs;
        if (!isCovered && untilMs <= context.getMonotonicMs()) {
            requestScan(provider, untilMs, id -> !scans.trustsStableCursor(id));
        }
        return isCovered;
    }

    private void requestScan(String provider, long untilMs, Predicate<String> needsScan) {
        for (String id : state.getConfiguration().listSameBank(provider)) {
            Subscription subscription = subscriptions.get(id);
            if (subscription != null && needsScan.test(id)) {
                subscription.requestedUntilMs = Math.max(subscription.requestedUntilMs, untilMs);
            }
        }
    }

    private void confirmAssumptions(List<Ledger> ledgers) {
        Runnable appendSteps = () -> ledgers.forEach(ledger ->
                commitLog.append(Reconciler.createStep(ledger, Step.RECEIPTS_READ, LedgerUpdate.newBuilder())));
        boolean isNewHistory = ledgers.getFirst().getStart().getAssumption() == SealAssumption.NEW_HISTORY;
        boolean hasReceipts = state.getUnexplainedReceipts().getState().getProgressList().stream()
                .anyMatch(progress -> progress.getCursor().getOffset() > 0);
        if (isNewHistory && hasReceipts) {
            // A shard that has not read an old receipt yet can still give its key to an account of this shard.
            notices.awaitAllShardsRead(() -> peerRollbacks.awaitPeers(appendSteps));
        } else {
            peerRollbacks.awaitPeers(appendSteps);
        }
    }

    /** Returns the monotonic time up to which the receipts of {@code provider} are applied to the state. */
    private long getCoveredUntilMs(String provider) {
        return state.getConfiguration().listSameBank(provider).stream()
                .map(subscriptions::get)
                .mapToLong(subscription -> subscription == null ? Long.MIN_VALUE : subscription.coveredUntilMs)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    private long getIntervalMs() {
        return context.getSetting(Setting.RECEIPT_LOG_INTERVAL_MS);
    }

    private void reportConditions(Conditions.Sink sink) {
        String subject = "shard " + context.shard();
        long missingCount = state.getUnexplainedReceipts().countUnacceptedMissing();
        if (missingCount > 0) {
            sink.add(
                    "receipts_missing",
                    Severity.CRITICAL,
                    subject,
                    "The bank does not show receipts that it has issued (%d). It may not have paid them, or its log lags beyond the bound, or is not oldest first."
                            .formatted(missingCount),
                    "List them with 'payoutdb receipts list', and ask the bank. See 'Missing receipts' in docs/runbook.md.");
        }
        long unexplainedCount = state.getUnexplainedReceipts().countUnaccepted() - missingCount;
        if (unexplainedCount > 0) {
            sink.add(
                    "unexplained_receipts",
                    Severity.CRITICAL,
                    subject,
                    "The bank has receipts that no payout explains (%d). Their keys are never sent."
                            .formatted(unexplainedCount),
                    "Review them with 'payoutdb receipts list'. See docs/go-live.md.");
        }
        if (state.getLedgers().getOpen().stream()
                .anyMatch(ledger -> ledger.getStart().hasRestore())) {
            sink.add(
                    "restore_unfinished",
                    Severity.CRITICAL,
                    subject,
                    "Its data is from a backup, or looks like old disks, and may lack later payouts. Nothing is sent. Unless the bank echoes origin tags, the ledger cannot tell those payouts from the payments of an undeclared system.",
                    "Confirm the fence, sign off, and run the later payrolls again. See docs/backups.md.");
        }
        subscriptions.forEach((provider, subscription) -> {
            if (subscription.prematurePage != null) {
                ReceiptLag.reportWait(sink, context, provider, subscription.prematurePage, subscription.waitsSinceMs);
                return;
            }
            boolean isBlocked = subscription.blocksSending || scans.awaitsFirstRead(provider);
            long maxAgeMs = isBlocked ? BLOCKED_WARNING_MS : WARNING_INTERVAL_COUNT * getIntervalMs();
            if (context.getMonotonicMs() - subscription.reachedEndAtMs > maxAgeMs) {
                sink.add(
                        "receipt_log_unread",
                        isBlocked ? Severity.CRITICAL : Severity.WARNING,
                        subject,
                        "The receipt log of %s has not been read to its end%s, so %s."
                                .formatted(
                                        provider,
                                        scans.awaitsOtherShards(provider) ? " by every other shard" : "",
                                        isBlocked ? "nothing is sent" : "returns and unexplained receipts are late"),
                        "A long log takes time. Otherwise the gateways' logs say why the bank does not answer. "
                                + getClosedAccountRemedy(provider));
            }
        });
    }

    private String getClosedAccountRemedy(String provider) {
        boolean isRequiredByLedger = state.getLedgers().getOpen().stream()
                .filter(ledger -> ledger.hasOpenAssumption() || (ledger.isForced() && !ledger.areReceiptsRead()))
                .anyMatch(ledger -> state.getConfiguration().wasInEffectSince(provider, ledger.getEndPosition()));
        return isRequiredByLedger
                ? "This bank was in force, so its log is needed even if no topology file lists it. If it has closed the account, it must serve the log once more, or you must serve a complete copy. As the last resort, waive it with 'payoutdb ledger waive-bank'. See 'A closed bank account' in docs/deployment.md."
                : "Remove a bank that has closed the account from provider.retired.";
    }
}
