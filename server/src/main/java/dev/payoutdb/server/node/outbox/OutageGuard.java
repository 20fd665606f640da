package dev.payoutdb.server.node.outbox;

import static dev.payoutdb.server.node.outbox.BankOutages.NEVER_MS;
import static dev.payoutdb.server.node.outbox.OutageTimes.ABSENT_MS;

import dev.payoutdb.core.proto.BankAvailability;
import dev.payoutdb.core.proto.BankUpdate;
import dev.payoutdb.core.proto.ConfigurationConfirmation;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OutageSigns;
import dev.payoutdb.core.proto.OutageWait;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/**
 * Holds the wages that existed during an outage of the bank or a pause of the outbox, until the bank's log has been read past the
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

    /** A hold that further outages have extended beyond this time and two lag bounds does not end by itself. */
    private static final long MIN_STARVED_HOLD_MS = 30_000;

    private static final long MIN_HIDDEN_PAUSE_MS = 1_000;
    private static final long REPORT_DELAY_MS = 5_000;

    /** Starts the reads that bring into the state what the log of {@code provider} showed at the monotonic {@code untilMs}. */
    public interface LogReader {
        /** Returns whether this shard has read it. */
        boolean requestOwnCoverage(String provider, long untilMs);

        /** Returns the other shards that have not read it, and so may still attribute a receipt to this one. */
        Set<Integer> requestPeerCoverage(String provider, long untilMs);
    }

    private final ShardContext context;
    private final CommitLog commitLog;
    private final ShardState state;

    private final HiddenPauseClock pauseClock;

    private final GatewayFailures failures = new GatewayFailures();

    private final SubmissionOutages submissions;
    private final OutageReads reads;

    private BankOutages outages;
    private boolean isStarted;

    /** A block ended before the start, when the state still lacked the log's tail. */
    private boolean awaitsHold;

    /** The banks that were in effect from this position on may have got manual deliveries that no read has covered. */
    private long startPosition;

    /** Whether the last check found a pause, an outage, or a wait after one. */
    private boolean isWaiting;

    private long endedWaitCount;

    /** The first position of the bank in effect, as last observed. */
    private long bankFirstPosition;

    /** The highest lag bound of the banks that were replaced during this wait, or that an earlier primary has committed for it. */
    private long earlierLagBoundMs;

    /** Has only the lag bound that the bank stated last, or the highest since a wait began. */
    private ReceiptPage statedLagBound = ReceiptPage.getDefaultInstance();

    private long coveredUntilMs = NEVER_MS;

    /** The payouts up to this commit position wait for the read at {@link #getHeldUntilMs}. It is 0 if none does. */
    private long heldPosition;

    /** The last check that found no payout held. */
    private long unheldAtMs;

    private boolean isHoldStarved;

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

    /** When the newest probe that has passed at any gateway was sent. */
    private long provenAtMs = NEVER_MS;

    /** The end of a short run of lost requests, until this shard has read the log since. */
    private long ownReadAfterMs = NEVER_MS;

    private OutageTimes committedTimes = OutageTimes.NONE;
    private OutageWait committedWait = OutageWait.getDefaultInstance();
    private int unappliedUpdateCount;

    private boolean wasBankUnused;

    /** {@code lastHeartbeatAtMs} is the wall-clock time until which the previous primary watched the bank. */
    public OutageGuard(ShardContext context, CommitLog commitLog, long lastHeartbeatAtMs) {
        this.context = context;
        this.commitLog = commitLog;
        state = context.getState();
        pauseClock = new HiddenPauseClock(context.environment().loop());
        long watchedUntilMs = context.getMonotonicMs() - Math.max(0, context.getWallClockMs() - lastHeartbeatAtMs);
        outages = new BankOutages(watchedUntilMs);
        submissions = new SubmissionOutages(
                context,
                watchedUntilMs - MIN_UNFINISHED_OUTAGE_MS - CHECK_INTERVAL_MS,
                () -> outages.requireReadAfter(
                        context.getMonotonicMs() + getBounds().lagBoundMs()),
                this::holdExistingWages);
        reads = new OutageReads(context);
    }

    OutageReads getReads() {
        return reads;
    }

    void start(Scope scope, LogReader reader) {
        reads.setReader(reader);
        isStarted = true;
        unheldAtMs = context.getMonotonicMs();
        bankFirstPosition = state.getConfiguration().getBankFirstPosition();
        inheritWait(state.getHeader().getBank().getOutageSigns().getWait());
        inheritOutage(state.getHeader().getBank());
        checkedPosition = state.getApplied().getPosition();
        nextCheckedPosition = checkedPosition;

        scope.repeat(CHECK_INTERVAL_MS, this::commitUnreadOutage);
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
    }

    private void inheritWait(OutageWait wait) {
        long appliedPosition = state.getApplied().getPosition();
        committedWait = wait;
        isWaiting = wait.getStartPosition() > 0;
        startPosition = isWaiting ? wait.getStartPosition() : appliedPosition;
        earlierLagBoundMs = wait.getLagBoundMs();
        if (wait.getHeldPosition() > 0) {
            reads.requireAllBanks(startPosition, Math.min(wait.getHeldPosition(), appliedPosition));
        }
        if (awaitsHold) {
            holdExistingWages();
        }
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
        submissions.inheritSigns(committedTimes);
    }

    boolean areSubmissionsFailing() {
        return submissions.getFailingSinceMs() != ABSENT_MS;
    }

    /** Records a gateway's statement about the provider in effect. */
    public void recordAvailability(String gateway, BankAvailability availability) {
        observeSilence();
        observeBankChange();
        if (availability.hasSubmissions() && submissions.recordReport(gateway, availability.getSubmissions())) {
            recordAnswer();
        }
        if (availability.hasDurationMs()) {
            outages.recordAvailability(context.getMonotonicMs(), availability.getDurationMs(), getBounds());
            ReceiptPage stated = availability.hasReceiptLagBoundMs()
                    ? ReceiptPage.newBuilder()
                            .setReceiptLagBoundMs(availability.getReceiptLagBoundMs())
                            .build()
                    : ReceiptPage.getDefaultInstance();
            // A new adapter has proven no identity yet, so a sandbox can state a bound. That must not shorten a wait.
            boolean awaitsRead = heldPosition > 0 || coveredUntilMs < outages.getReadAfterMs(getBounds());
            if (!(isWaiting || awaitsRead || reads.awaitsLagBound())
                    || !statedLagBound.hasReceiptLagBoundMs()
                    || ReceiptLag.getBoundMs(context, stated) > statedLagBound.getReceiptLagBoundMs()) {
                statedLagBound = stated;
            }
        } else {
            outages.recordUnavailability(context.getMonotonicMs(), getBounds());
            if (availability.getReceiptLagBoundMs() > ReceiptLag.getBoundMs(context, statedLagBound)) {
                statedLagBound = ReceiptPage.newBuilder()
                        .setReceiptLagBoundMs(availability.getReceiptLagBoundMs())
                        .build();
            }
        }
        if (availability.hasProofAgeMs()) {
            provenAtMs = Math.max(provenAtMs, context.getMonotonicMs() - availability.getProofAgeMs());
        }
        outages.recordGatewayState(gateway, availability.hasDurationMs(), context.getMonotonicMs());
        failures.recordStatement(gateway, availability, context.getMonotonicMs());
    }

    /** The replaced bank's outage of submissions ends, and its lag bound stays in effect for the wait. */
    private void observeBankChange() {
        long firstPosition = state.getConfiguration().getBankFirstPosition();
        if (isStarted && firstPosition != bankFirstPosition) {
            bankFirstPosition = firstPosition;
            earlierLagBoundMs =
                    isWaiting || reads.awaitsLagBound() ? getBounds().lagBoundMs() : 0;
            submissions.changeBank();
        }
    }

    /** Records whether the shard's submissions fail in succession. Only an answered one shows the end of such an outage. */
    void recordSubmissions(boolean areFailing) {
        if (submissions.recordOwnSubmissions(areFailing)) {
            // Single lost requests are common, and must not cost a wait each.
            ownReadAfterMs = context.getMonotonicMs();
        }
    }

    void recordPull() {
        lastPullAtMs = context.getMonotonicMs();
    }

    void recordRefusal() {
        submissions.recordRefusal(context.getMonotonicMs());
    }

    /** Records that the bank has accepted a request of any shard, which was sent at the monotonic {@code sentAtMs}. */
    void recordAcceptance(long sentAtMs) {
        if (submissions.recordAcceptance(sentAtMs, context.getMonotonicMs())) {
            recordAnswer();
        }
    }

    private void recordAnswer() {
        if (isBankSilent()) {
            holdExistingWages();
        }
        failures.recordAnswer(context.getMonotonicMs());
    }

    /** Returns whether the bank has answered nothing for {@code min_bank_outage_ms} since a gateway failed. */
    private boolean isBankSilent() {
        return failures.hasFailedSince(context.getMonotonicMs() - context.getSetting(Setting.MIN_BANK_OUTAGE_MS));
    }

    /** Commits the pause as a wait at once, so that this record precedes the resume in the log. */
    void recordPause() {
        commitSigns(state.getHeader().getBank().getUnreadOutage(), committedTimes, true);
    }

    void recordResume() {
        failures.restartFailure(context.getMonotonicMs());
        outages.requireReadAfter(context.getMonotonicMs());
        observeOutages(getBounds());
        holdExistingWages();
    }

    private void holdExistingWages() {
        awaitsHold = !isStarted;
        if (awaitsHold) {
            return;
        }
        lastLongOutageAtMs = context.getMonotonicMs();
        if (state.getHeader().getPendingCount() > 0 || !state.getOpenBatches().isEmpty()) {
            heldPosition = state.getApplied().getPosition();
            heldSinceMs = context.getMonotonicMs();
        } else {
            // Only held payouts and replacements can be affected, so a later primary need not stop the others.
            reads.requireAllBanks(startPosition, state.getApplied().getPosition());
        }
    }

    /** Returns the commit position up to which no wage may be sent, as of the last {@link #permitsBatch}. */
    long getHeldPosition() {
        long position = Math.max(heldPosition, reads.getHeldPosition(true));
        return isBankSilent() || submissions.isBlocked() ? Math.max(position, checkedPosition) : position;
    }

    /** Returns whether every submission has failed or was refused for {@code min_bank_outage_ms}, so that a batch is a trial. */
    boolean areSubmissionsDown() {
        return submissions.areDown();
    }

    /**
     * Returns whether the state has every payment that the bank got until the monotonic {@code timeMs}, apart from those for which
     * {@link #getReads} holds the wage. Otherwise it starts a due read.
     */
    boolean requestReadPastLagBound(long timeMs) {
        long readAfterMs = timeMs + getBounds().lagBoundMs();
        return context.getMonotonicMs() >= readAfterMs && reads.requestClusterRead(readAfterMs, startPosition);
    }

    /**
     * Releases the wages of the wait that {@code confirmation} names, after {@code appendAction} has recorded the operator's statement.
     * Returns why it cannot apply.
     */
    public Optional<String> confirmNoDeliveries(ConfigurationConfirmation confirmation, Runnable appendAction) {
        if (!isStarted || !confirmation.getValue().equals(Long.toString(getWaitId()))) {
            return Optional.of("No wait has %s=%s. It may have ended. Take the command from 'payoutdb status'."
                    .formatted(confirmation.getField(), confirmation.getValue()));
        }
        appendAction.run();
        reads.clearReads();
        heldPosition = 0;
        heldSinceMs = NEVER_MS;
        startPosition = commitLog.getEndPosition();
        return Optional.empty();
    }

    /** Returns whether a pause or an outage is under way, or its read of the bank in effect is missing. */
    boolean isWaiting() {
        return isWaiting || heldPosition > 0;
    }

    /** Grows whenever the gate may permit a payout that it has refused for another reason than {@link #getHeldPosition}. */
    long getReleaseCount() {
        return endedWaitCount + reads.getReleaseCount();
    }

    /** Returns a position that precedes every pause and outage whose reads are missing. */
    long getWaitId() {
        return Math.min(startPosition, reads.findStartPosition().orElse(Long.MAX_VALUE));
    }

    /** Returns whether someone has had a reason to deliver pending payouts by other means since the monotonic {@code timeMs}. */
    boolean hadLongOutageSince(long timeMs) {
        return lastLongOutageAtMs >= timeMs || state.getHeader().getOutboxPaused();
    }

    long getLagBoundMs() {
        return getBounds().lagBoundMs();
    }

    private BankOutages.Bounds getBounds() {
        return new BankOutages.Bounds(
                context.getSetting(Setting.MIN_BANK_OUTAGE_MS),
                Math.max(earlierLagBoundMs, ReceiptLag.getBoundMs(context, statedLagBound)));
    }

    private void observeSilence() {
        long nowMs = context.getMonotonicMs();
        // The failure timeout is that of this node's file, which may be wrong.
        long failoverMs = Math.min(context.getSetting(Setting.FAILURE_TIMEOUT_MS), MAX_SILENCE_MS);
        if (nowMs - outages.getAvailableUntilMs() >= MAX_SILENCE_MS + failoverMs) {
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

    /** {@code assume_unused_bank} states that nobody has paid before the first read. It says nothing about an earlier bank. */
    private void skipOutagesBeforeFirstRead() {
        boolean isBankUnused = context.getSetting(Setting.ASSUME_UNUSED_BANK) == 1
                && !state.hasReadReceiptLog(state.getConfiguration().getProvider());
        if ((isBankUnused || wasBankUnused) && !reads.followsUsedBank(startPosition)) {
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
            // An answered read is of no use while no gateway can send. A probe is one, and a throttled scan may take
            // minutes.
            if (lastPullAtMs - reportedAtMs >= REFUTATION_DELAY_MS
                    && (provenAtMs > reportedAtMs || reads.requestOwnRead(reportedAtMs))) {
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
        observeBankChange();
        submissions.observeBlock();
        BankOutages.Bounds bounds = getBounds();
        observeOutages(bounds);
        long stoppedUntilMs = getStoppedUntilMs(bounds);
        long releaseAtMs = getHeldUntilMs(bounds);
        long readAfterMs = coveredUntilMs >= releaseAtMs
                ? outagesReadAfterMs
                : context.getMonotonicMs() >= releaseAtMs ? releaseAtMs : stoppedUntilMs;
        if (coveredUntilMs < readAfterMs
                && context.getMonotonicMs() >= readAfterMs
                && reads.requestClusterRead(readAfterMs, startPosition)) {
            coveredUntilMs = readAfterMs;
        }
        if (heldPosition > 0 && coveredUntilMs >= releaseAtMs) {
            reads.requireEarlierBanks(startPosition, heldPosition, releaseAtMs);
            heldPosition = 0;
        }
        if (ownReadAfterMs != NEVER_MS && reads.requestOwnRead(ownReadAfterMs)) {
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
                || submissions.isBlocked()
                || getHeldUntilMs(bounds) - nowMs > bounds.minOutageMs();
        lastLongOutageAtMs = isLong ? nowMs : lastLongOutageAtMs;
        UnreadOutage outage =
                isLong ? UnreadOutage.LONG_OUTAGE : isRead ? UnreadOutage.NO_UNREAD_OUTAGE : UnreadOutage.SHORT_OUTAGE;
        observeStarvation(bounds);
        reads.pollReads(bounds.lagBoundMs());
        boolean wasWaiting = isWaiting;
        isWaiting = outage != UnreadOutage.NO_UNREAD_OUTAGE || state.getHeader().getOutboxPaused();
        endedWaitCount += wasWaiting && !isWaiting ? 1 : 0;
        if (!isWaiting && nowMs - outages.getAvailableUntilMs() < MIN_UNFINISHED_OUTAGE_MS) {
            startPosition = state.getApplied().getPosition();
            earlierLagBoundMs = reads.awaitsLagBound() ? earlierLagBoundMs : 0;
        }
        if (unappliedUpdateCount == 0) {
            commitSigns(outage, getOutageTimes(isLong), false);
        }
    }

    private void observeStarvation(BankOutages.Bounds bounds) {
        long nowMs = context.getMonotonicMs();
        unheldAtMs = heldPosition == 0 || state.getHeader().getOutboxPaused() ? nowMs : unheldAtMs;
        isHoldStarved = nowMs - unheldAtMs >= Math.max(MIN_STARVED_HOLD_MS, 2 * bounds.lagBoundMs())
                && (isHoldStarved || nowMs < getHeldUntilMs(bounds));
        if (isHoldStarved && bankFirstPosition > startPosition) {
            // The read for a withheld batch covers only the bank in effect.
            reads.requireEarlierBanks(startPosition, heldPosition, nowMs + bounds.lagBoundMs());
            startPosition = bankFirstPosition;
        }
    }

    /** Returns whether outages recur so that the held payouts can be sent only through {@link WithheldBatches}. */
    boolean isHoldStarved() {
        return isHoldStarved && bankFirstPosition <= startPosition;
    }

    private void commitSigns(UnreadOutage outage, OutageTimes times, boolean isPauseStart) {
        boolean isPaused = state.getHeader().getOutboxPaused();
        boolean hasWait = isWaiting || isPauseStart || reads.findStartPosition().isPresent();
        OutageWait wait = OutageWait.newBuilder()
                .setStartPosition(hasWait ? getWaitId() : 0)
                .setHeldPosition(isPaused ? Long.MAX_VALUE : reads.getHeldPosition(false))
                .setLagBoundMs(hasWait ? getLagBoundToInherit() : 0)
                .build();
        isWaiting |= isPauseStart;
        if (outage == state.getHeader().getBank().getUnreadOutage()
                && times.equals(committedTimes)
                && wait.equals(committedWait)) {
            return;
        }
        unappliedUpdateCount++;
        committedTimes = times;
        committedWait = wait;
        OutageSigns.Builder signs = times.toSigns(context);
        if (wait.getStartPosition() > 0) {
            signs.setWait(wait);
        }
        commitLog.awaitApplied(
                commitLog.append(LogRecord.newBuilder()
                        .setBankUpdate(
                                BankUpdate.newBuilder().setUnreadOutage(outage).setOutageSigns(signs))),
                () -> unappliedUpdateCount--);
    }

    /** A successor hears no bound from a bank that is down, and would assume that of the settings. */
    private long getLagBoundToInherit() {
        long statedMs = ReceiptLag.getBoundMs(context, statedLagBound);
        boolean exceedsSettings = statedMs > ReceiptLag.getBoundMs(context, ReceiptPage.getDefaultInstance());
        return Math.max(earlierLagBoundMs, exceedsSettings ? statedMs : 0);
    }

    /** A long outage implies the signs that only lead to one. Failing or refused submissions also say how it ends. */
    private OutageTimes getOutageTimes(boolean isLong) {
        long thresholdMs = context.getMonotonicMs() - MIN_UNFINISHED_OUTAGE_MS;
        boolean isUnavailable = outages.isUnavailableSince(thresholdMs)
                || (committedTimes.unavailableSinceMs() != ABSENT_MS && outages.getAvailableUntilMs() <= thresholdMs);
        return new OutageTimes(
                isUnavailable && !isLong ? outages.getAvailableUntilMs() : ABSENT_MS,
                submissions.getFailingSinceMs(),
                submissions.getFirstRefusalAtMs(),
                submissions.getRefusedUntilMs(CHECK_INTERVAL_MS),
                isLong ? ABSENT_MS : failures.getFailedSinceMs(),
                submissions.getClusterFailingSinceMs(),
                isLong || submissions.getBlockedSinceMs() > thresholdMs
                        ? ABSENT_MS
                        // Each report dates the block anew, which must not cost a record.
                        : committedTimes.blockedSinceMs() == ABSENT_MS
                                ? submissions.getBlockedSinceMs()
                                : committedTimes.blockedSinceMs());
    }

    private void reportConditions(Conditions.Sink sink) {
        long stoppedUntilMs = getStoppedUntilMs(getBounds());
        boolean isStopped = coveredUntilMs < stoppedUntilMs;
        long readAfterMs = getHeldUntilMs(getBounds());
        String scope = isStopped && stoppedUntilMs == readAfterMs ? "Nothing is sent" : "No earlier payout is sent";
        long remainingMs = readAfterMs - context.getMonotonicMs();
        String provider = state.getConfiguration().getProvider();
        // The first read, and a ledger's, report their own waits.
        if (outages.isOutageEstablished()
                || !state.getLedgers().areAllSignedOff()
                || !state.hasReadReceiptLog(provider)) {
            return;
        }
        if (coveredUntilMs >= readAfterMs || (heldPosition == 0 && !isStopped)) {
            reads.reportConditions(sink, getWaitId());
            return;
        }
        if (Math.abs(remainingMs) <= REPORT_DELAY_MS) {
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
                "Stop all manual payments, and wait. Sending resumes by itself once the log is read. If the bank guarantees a shorter lag, lower receipt_lag_bound_ms in the topology files. If outages recur and nobody pays manually during them, raise min_bank_outage_ms above their length. "
                        + OutageReads.describeConfirmation(context.shard(), getWaitId()));
    }
}
