package dev.payoutdb.server.node.outbox;

import static dev.payoutdb.server.node.outbox.BankOutages.NEVER_MS;
import static dev.payoutdb.server.node.outbox.OutageTimes.ABSENT_MS;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.BankAvailability;
import dev.payoutdb.core.proto.BankUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.proto.StoredBank;
import dev.payoutdb.core.proto.UnreadOutage;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ReceiptLag;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.protocol.HiddenPauseClock;
import dev.payoutdb.server.protocol.Scope;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Holds the payouts that were pending during an outage of the bank or a pause of the outbox, until the bank's log has been read past the
 * lag bound. An outage that the gateways' periods or the submissions show also stops later payouts, but only for one lag bound, so that a bank that flaps
 * still gets them. An unread outage is committed, so that a later primary waits too. See journal/bank-outages.md.
 */
public final class OutageGuard {
    private static final long CHECK_INTERVAL_MS = 250;

    /** A shard that hears no gateway for this long beyond the failure timeout has had an outage, even with a healthy bank. */
    private static final long MAX_SILENCE_MS = 60_000;

    /** An acceptance within this time refutes a gateway's failure, and saves the read. */
    private static final long REFUTATION_DELAY_MS = 1_000;

    /** Exceeds the interval between a gateway's statements, so that one unavailable gateway is no outage. */
    private static final long MIN_UNFINISHED_OUTAGE_MS = 2_000;

    private static final long MIN_HIDDEN_PAUSE_MS = 1_000;
    private static final long REPORT_DELAY_MS = 5_000;

    /** Each method returns whether the state has what the bank's log showed at the monotonic {@code untilMs}, and otherwise starts a read. */
    public interface LogReader {
        boolean requestOwnCoverage(long untilMs);

        /** Also covers the receipts that only another shard can attribute to this one. */
        boolean requestClusterCoverage(long untilMs);
    }

    private final ShardContext context;
    private final CommitLog commitLog;
    private final ShardState state;

    private final HiddenPauseClock pauseClock;

    private final GatewayFailures failures = new GatewayFailures();

    private BankOutages outages;
    private @Nullable LogReader logReader;

    /** Has only the lag bound that the bank stated last, or the highest since a wait began. */
    private ReceiptPage statedLagBound = ReceiptPage.getDefaultInstance();

    private long coveredUntilMs = NEVER_MS;
    private long failingSinceMs = ABSENT_MS;

    /** The payouts up to this commit position wait for the read at {@link #getHeldUntilMs}. It is 0 if none does. */
    private long heldPosition;

    /** The end of the last pause, or of the last outage that {@link #failures} showed. */
    private long heldSinceMs = NEVER_MS;

    /** The applied position at the last check but one. Nobody has had the time to deliver a later payout. */
    private long checkedPosition;

    private long nextCheckedPosition;

    /** The last result of {@link BankOutages#getReadAfterMs}. */
    private long outagesReadAfterMs = NEVER_MS;

    /** The end of the first outage since all were read. */
    private long firstOutageEndMs = NEVER_MS;

    private long lastLongOutageAtMs = NEVER_MS;
    private long lastPullAtMs = NEVER_MS;

    /** The end of a short run of lost requests, until this shard has read the log since. */
    private long ownReadAfterMs = NEVER_MS;

    /** The first and the last refusal since the bank last accepted a request. */
    private long firstRefusalAtMs = ABSENT_MS;

    private long lastRefusalAtMs = NEVER_MS;

    private OutageTimes committedTimes = new OutageTimes(ABSENT_MS, ABSENT_MS, ABSENT_MS, ABSENT_MS, ABSENT_MS);
    private boolean isAppending;

    private boolean wasBankUnused;

    /** {@code lastHeartbeatAtMs} is the wall-clock time until which the previous primary watched the bank. */
    public OutageGuard(ShardContext context, CommitLog commitLog, long lastHeartbeatAtMs) {
        this.context = context;
        this.commitLog = commitLog;
        state = context.getState();
        pauseClock = new HiddenPauseClock(context.environment().loop());
        outages = new BankOutages(context.getMonotonicMs() - Math.max(0, context.getWallClockMs() - lastHeartbeatAtMs));
    }

    void start(Scope scope, LogReader reader) {
        logReader = reader;
        inheritOutage(state.getHeader().getBank());
        checkedPosition = state.getApplied().getPosition();
        nextCheckedPosition = checkedPosition;

        scope.repeat(CHECK_INTERVAL_MS, this::commitUnreadOutage);
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
    }

    private void inheritOutage(StoredBank stored) {
        long nowMs = context.getMonotonicMs();
        committedTimes = OutageTimes.fromSigns(stored.getOutageSigns(), context);
        boolean isLong = stored.getUnreadOutage() == UnreadOutage.LONG_OUTAGE;
        if (stored.getUnreadOutage() != UnreadOutage.NO_UNREAD_OUTAGE
                || committedTimes.unavailableSinceMs() != ABSENT_MS) {
            outages = new BankOutages(isLong ? NEVER_MS : Math.min(nowMs - 1, committedTimes.unavailableSinceMs()));
            outages.establishOutage(nowMs);
        } else {
            outages.allowForUnseenStart(MIN_UNFINISHED_OUTAGE_MS + CHECK_INTERVAL_MS);
        }
        if (isLong || committedTimes.unansweredSinceMs() != ABSENT_MS) {
            // The outage may go on, and only idle gateways may have stated their availability.
            failures.recordFailure(isLong ? NEVER_MS : committedTimes.unansweredSinceMs(), nowMs - REFUTATION_DELAY_MS);
        }
        failingSinceMs = Math.min(failingSinceMs, committedTimes.failingSinceMs());
        if (committedTimes.refusedSinceMs() != ABSENT_MS) {
            firstRefusalAtMs = Math.min(firstRefusalAtMs, committedTimes.refusedSinceMs());
            lastRefusalAtMs = Math.max(lastRefusalAtMs, committedTimes.refusedUntilMs());
        }
    }

    boolean areSubmissionsFailing() {
        return failingSinceMs != ABSENT_MS;
    }

    /** Records a gateway's statement about the provider in effect. */
    public void recordAvailability(String gateway, BankAvailability availability) {
        observeSilence();
        if (availability.hasDurationMs()) {
            outages.recordAvailability(context.getMonotonicMs(), availability.getDurationMs(), getBounds());
            ReceiptPage stated = availability.hasReceiptLagBoundMs()
                    ? ReceiptPage.newBuilder()
                            .setReceiptLagBoundMs(availability.getReceiptLagBoundMs())
                            .build()
                    : ReceiptPage.getDefaultInstance();
            // A new adapter has proven no identity yet, so a sandbox can state a bound. That must not shorten a wait.
            boolean isWaiting = heldPosition > 0 || coveredUntilMs < outages.getReadAfterMs(getBounds());
            if (!isWaiting
                    || !statedLagBound.hasReceiptLagBoundMs()
                    || ReceiptLag.getBoundMs(context, stated) > statedLagBound.getReceiptLagBoundMs()) {
                statedLagBound = stated;
            }
        } else {
            outages.recordUnavailability(context.getMonotonicMs(), getBounds());
        }
        outages.recordGatewayState(gateway, availability.hasDurationMs(), context.getMonotonicMs());
        failures.recordStatement(gateway, availability, context.getMonotonicMs());
    }

    /** Records whether the shard's submissions fail in succession. Only an answered one shows the end of such an outage. */
    void recordSubmissions(boolean areFailing) {
        long nowMs = context.getMonotonicMs();
        if (!areFailing && failingSinceMs <= nowMs) {
            BankOutages.Bounds bounds = getBounds();
            if (nowMs - failingSinceMs >= bounds.minOutageMs()) {
                outages.requireReadAfter(nowMs + bounds.lagBoundMs());
            } else {
                // Single lost requests are common, and must not cost a wait each.
                ownReadAfterMs = nowMs;
            }
        }
        failingSinceMs = areFailing ? Math.min(failingSinceMs, nowMs) : ABSENT_MS;
    }

    void recordPull() {
        lastPullAtMs = context.getMonotonicMs();
    }

    void recordRefusal() {
        lastRefusalAtMs = context.getMonotonicMs();
        firstRefusalAtMs = Math.min(firstRefusalAtMs, lastRefusalAtMs);
    }

    /** Returns whether the bank has refused every submission for so long that only single trial payouts may be sent. */
    private boolean areAllSubmissionsRefused() {
        return firstRefusalAtMs <= lastRefusalAtMs - context.getSetting(Setting.MIN_BANK_OUTAGE_MS);
    }

    /** Records that the bank has accepted a request of any shard, which was sent at the monotonic {@code sentAtMs}. */
    void recordAcceptance(long sentAtMs) {
        if (areAllSubmissionsRefused()) {
            if (sentAtMs <= firstRefusalAtMs) {
                // The request preceded the outage, so its late answer does not show the end.
                return;
            }
            outages.requireReadAfter(context.getMonotonicMs() + getBounds().lagBoundMs());
        }
        firstRefusalAtMs = ABSENT_MS;
        recordAnswer();
    }

    private void recordAnswer() {
        if (isBankSilent()) {
            holdPendingPayouts();
        }
        failures.recordAnswer(context.getMonotonicMs());
    }

    /** Returns whether the bank has answered nothing for {@code min_bank_outage_ms} since a gateway failed. */
    private boolean isBankSilent() {
        return failures.hasFailedSince(context.getMonotonicMs() - context.getSetting(Setting.MIN_BANK_OUTAGE_MS));
    }

    void recordResume() {
        failures.restartFailure(context.getMonotonicMs());
        outages.requireReadAfter(context.getMonotonicMs());
        observeOutages(getBounds());
        holdPendingPayouts();
    }

    private void holdPendingPayouts() {
        if (state.getHeader().getPendingCount() > 0 || !state.getOpenBatches().isEmpty()) {
            heldPosition = state.getApplied().getPosition();
            heldSinceMs = context.getMonotonicMs();
            lastLongOutageAtMs = context.getMonotonicMs();
        }
    }

    /** Returns the commit position up to which no payout may be sent, as of the last {@link #permitsBatch}. */
    long getHeldPosition() {
        return isBankSilent() ? Math.max(heldPosition, checkedPosition) : heldPosition;
    }

    /** Returns whether every submission has failed or was refused for {@code min_bank_outage_ms}, so that a batch is a trial. */
    boolean areSubmissionsDown() {
        return areAllSubmissionsRefused()
                || failingSinceMs <= context.getMonotonicMs() - context.getSetting(Setting.MIN_BANK_OUTAGE_MS);
    }

    /** Returns whether the state has every payment that the bank got until the monotonic {@code timeMs}. Otherwise it starts a due read. */
    boolean requestReadPastLagBound(long timeMs) {
        long readAfterMs = timeMs + getBounds().lagBoundMs();
        return context.getMonotonicMs() >= readAfterMs
                && requireNonNull(logReader).requestOwnCoverage(readAfterMs);
    }

    /** Returns whether someone has had a reason to deliver pending payouts by other means since the monotonic {@code timeMs}. */
    boolean hadLongOutageSince(long timeMs) {
        return lastLongOutageAtMs >= timeMs || state.getHeader().getOutboxPaused();
    }

    private BankOutages.Bounds getBounds() {
        return new BankOutages.Bounds(
                context.getSetting(Setting.MIN_BANK_OUTAGE_MS), ReceiptLag.getBoundMs(context, statedLagBound));
    }

    private void observeSilence() {
        long nowMs = context.getMonotonicMs();
        if (nowMs - outages.getAvailableUntilMs() >= MAX_SILENCE_MS + context.getSetting(Setting.FAILURE_TIMEOUT_MS)) {
            outages.establishOutage(nowMs);
        }
    }

    /** A machine that is resumed from a snapshot of its memory has missed a time in which its payouts may have been sent. */
    private void observeHiddenPause() {
        long earlierNanos = pauseClock.getHiddenNanos();
        long pauseMs = TimeUnit.NANOSECONDS.toMillis(
                pauseClock.pollHiddenNanos(context.environment().loop().nanoTime()) - earlierNanos);
        if (pauseMs >= MIN_HIDDEN_PAUSE_MS) {
            outages.requireReadAfter(context.getMonotonicMs() + getBounds().computeWaitMs(pauseMs));
            // Clients repeat the payouts of that time, so later payouts must wait in full.
            firstOutageEndMs = context.getMonotonicMs();
        }
    }

    /** {@code assume_unused_bank} states that nobody has paid before the first read. */
    private void skipOutagesBeforeFirstRead() {
        boolean isBankUnused = context.getSetting(Setting.ASSUME_UNUSED_BANK) == 1
                && !state.hasReadReceiptLog(state.getConfiguration().getProvider());
        if (isBankUnused || wasBankUnused) {
            outages = new BankOutages(context.getMonotonicMs());
            failures.recordAnswer(context.getMonotonicMs());
        }
        wasBankUnused = isBankUnused;
    }

    private void observeOutages(BankOutages.Bounds bounds) {
        long nowMs = context.getMonotonicMs();
        long readAfterMs = outages.getReadAfterMs(bounds);
        if (readAfterMs > Math.max(outagesReadAfterMs, coveredUntilMs)) {
            firstOutageEndMs = coveredUntilMs >= outagesReadAfterMs ? nowMs : firstOutageEndMs;
            heldPosition = state.getApplied().getPosition();
        }
        outagesReadAfterMs = readAfterMs;
        failures.findReportTimeMs().ifPresent(reportedAtMs -> {
            // An answered read is of no use while no gateway can send.
            if (lastPullAtMs - reportedAtMs >= REFUTATION_DELAY_MS
                    && requireNonNull(logReader).requestOwnCoverage(reportedAtMs)) {
                recordAnswer();
            }
        });
    }

    /** Returns the earliest read that lets any payout be sent. */
    private long getStoppedUntilMs(BankOutages.Bounds bounds) {
        return Math.min(outages.getReadAfterMs(bounds), firstOutageEndMs + bounds.lagBoundMs());
    }

    /** Returns the earliest read that releases the held payouts. Only a long outage extends their wait beyond that of the others. */
    private long getHeldUntilMs(BankOutages.Bounds bounds) {
        long heldUntilMs = heldSinceMs == NEVER_MS ? NEVER_MS : heldSinceMs + bounds.lagBoundMs();
        return Math.max(heldUntilMs, Math.max(outages.getLongReadAfterMs(bounds), getStoppedUntilMs(bounds)));
    }

    /** Returns whether the payouts after {@link #getHeldPosition} may be sent. It also starts a due read. */
    boolean permitsBatch() {
        skipOutagesBeforeFirstRead();
        observeHiddenPause();
        BankOutages.Bounds bounds = getBounds();
        observeOutages(bounds);
        long stoppedUntilMs = getStoppedUntilMs(bounds);
        long releaseAtMs = getHeldUntilMs(bounds);
        long readAfterMs = coveredUntilMs >= releaseAtMs
                ? outagesReadAfterMs
                : context.getMonotonicMs() >= releaseAtMs ? releaseAtMs : stoppedUntilMs;
        if (coveredUntilMs < readAfterMs
                && context.getMonotonicMs() >= readAfterMs
                && requireNonNull(logReader).requestClusterCoverage(readAfterMs)) {
            coveredUntilMs = readAfterMs;
        }
        heldPosition = coveredUntilMs >= releaseAtMs ? 0 : heldPosition;
        if (ownReadAfterMs != NEVER_MS && requireNonNull(logReader).requestOwnCoverage(ownReadAfterMs)) {
            ownReadAfterMs = NEVER_MS;
        }
        return coveredUntilMs >= stoppedUntilMs && ownReadAfterMs == NEVER_MS && !outages.isOutageEstablished();
    }

    private void commitUnreadOutage() {
        observeSilence();
        boolean isRead = permitsBatch() && heldPosition == 0;
        checkedPosition = nextCheckedPosition;
        nextCheckedPosition = state.getApplied().getPosition();
        long nowMs = context.getMonotonicMs();
        BankOutages.Bounds bounds = getBounds();
        boolean isLong = outages.isOutageEstablished()
                || areSubmissionsDown()
                || isBankSilent()
                || getHeldUntilMs(bounds) - nowMs > bounds.minOutageMs();
        lastLongOutageAtMs = isLong ? nowMs : lastLongOutageAtMs;
        UnreadOutage outage =
                isLong ? UnreadOutage.LONG_OUTAGE : isRead ? UnreadOutage.NO_UNREAD_OUTAGE : UnreadOutage.SHORT_OUTAGE;
        OutageTimes times = getOutageTimes(isLong);
        if (!isAppending
                && (outage != state.getHeader().getBank().getUnreadOutage() || !times.equals(committedTimes))) {
            isAppending = true;
            committedTimes = times;
            commitLog.awaitApplied(
                    commitLog.append(LogRecord.newBuilder()
                            .setBankUpdate(BankUpdate.newBuilder()
                                    .setUnreadOutage(outage)
                                    .setOutageSigns(times.toSigns(context)))),
                    () -> isAppending = false);
        }
    }

    /** A long outage implies the signs that only lead to one. Failing or refused submissions also say how it ends. */
    private OutageTimes getOutageTimes(boolean isLong) {
        long thresholdMs = context.getMonotonicMs() - MIN_UNFINISHED_OUTAGE_MS;
        boolean isUnavailable = outages.isUnavailableSince(thresholdMs)
                || (committedTimes.unavailableSinceMs() != ABSENT_MS && outages.getAvailableUntilMs() <= thresholdMs);
        return new OutageTimes(
                isUnavailable && !isLong ? outages.getAvailableUntilMs() : ABSENT_MS,
                failingSinceMs,
                firstRefusalAtMs,
                firstRefusalAtMs == ABSENT_MS
                        ? ABSENT_MS
                        : Math.min(
                                lastRefusalAtMs,
                                firstRefusalAtMs + context.getSetting(Setting.MIN_BANK_OUTAGE_MS) + CHECK_INTERVAL_MS),
                isLong ? ABSENT_MS : failures.getFailedSinceMs());
    }

    private void reportConditions(Conditions.Sink sink) {
        long stoppedUntilMs = getStoppedUntilMs(getBounds());
        boolean isStopped = coveredUntilMs < stoppedUntilMs;
        long readAfterMs = getHeldUntilMs(getBounds());
        String scope = isStopped && stoppedUntilMs == readAfterMs ? "Nothing is sent" : "No earlier payout is sent";
        long remainingMs = readAfterMs - context.getMonotonicMs();
        String provider = state.getConfiguration().getProvider();
        // The first read, and a ledger's, report their own waits.
        if (coveredUntilMs >= readAfterMs
                || outages.isOutageEstablished()
                || Math.abs(remainingMs) <= REPORT_DELAY_MS
                || !state.getLedgers().areAllSignedOff()
                || !state.hasReadReceiptLog(provider)) {
            return;
        }
        sink.add(
                "receipt_log_unread",
                Severity.CRITICAL,
                "shard " + context.shard(),
                remainingMs > 0
                        ? "%s for another %d s, because the receipt log of %s may not show the manual payments of an outage or a pause yet."
                                .formatted(scope, Math.ceilDiv(remainingMs, 1_000), provider)
                        : "%s, because the receipt log of %s has not been read since an outage or a pause."
                                .formatted(scope, provider),
                "Stop all manual payments, and wait. Sending resumes by itself once the log is read. If the bank guarantees a shorter lag, lower receipt_lag_bound_ms in the topology files. If outages recur and nobody pays manually during them, raise min_bank_outage_ms above their length.");
    }
}
