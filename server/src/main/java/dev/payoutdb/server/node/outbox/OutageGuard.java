package dev.payoutdb.server.node.outbox;

import static dev.payoutdb.server.node.outbox.BankOutages.NEVER_MS;
import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.BankAvailability;
import dev.payoutdb.core.proto.BankUpdate;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.ReceiptPage;
import dev.payoutdb.core.proto.Severity;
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
 * Stops new batches after an outage of the bank or a pause of the outbox, until the bank's log has been read. An unread outage is
 * committed, so that a later primary waits too. See journal/bank-outages.md.
 */
public final class OutageGuard {
    private static final long CHECK_INTERVAL_MS = 250;

    /** A shard that hears no gateway for this long beyond the failure timeout has had an outage, even with a healthy bank. */
    private static final long MAX_SILENCE_MS = 60_000;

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

    private BankOutages outages;
    private @Nullable LogReader logReader;

    /** Has only the lag bound that the bank stated last. */
    private ReceiptPage statedLagBound = ReceiptPage.getDefaultInstance();

    private long coveredUntilMs = NEVER_MS;
    private long failingSinceMs = Long.MAX_VALUE;

    /** The end of a short run of lost requests, until this shard has read the log since. */
    private long ownReadAfterMs = NEVER_MS;

    /** The first and the last refusal since the bank last accepted a request. */
    private long firstRefusalAtMs = Long.MAX_VALUE;

    private long lastRefusalAtMs = NEVER_MS;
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
        UnreadOutage inherited = state.getHeader().getBank().getUnreadOutage();
        if (inherited != UnreadOutage.NO_UNREAD_OUTAGE) {
            long nowMs = context.getMonotonicMs();
            outages = new BankOutages(inherited == UnreadOutage.LONG_OUTAGE ? NEVER_MS : nowMs - 1);
            outages.establishOutage(nowMs);
        }

        scope.repeat(CHECK_INTERVAL_MS, this::commitUnreadOutage);
        scope.onClose(context.environment().conditions().addSource(this::reportConditions)::cancel);
    }

    /** Records a gateway's statement about the provider in force. */
    public void recordAvailability(String gateway, BankAvailability availability) {
        observeSilence();
        if (availability.hasDurationMs()) {
            statedLagBound = availability.hasReceiptLagBoundMs()
                    ? ReceiptPage.newBuilder()
                            .setReceiptLagBoundMs(availability.getReceiptLagBoundMs())
                            .build()
                    : ReceiptPage.getDefaultInstance();
            outages.recordAvailability(context.getMonotonicMs(), availability.getDurationMs(), getBounds());
        } else {
            outages.recordUnavailability(context.getMonotonicMs(), getBounds());
        }
        outages.recordGatewayState(gateway, availability.hasDurationMs(), context.getMonotonicMs());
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
        failingSinceMs = areFailing ? Math.min(failingSinceMs, nowMs) : Long.MAX_VALUE;
    }

    void recordRefusal() {
        lastRefusalAtMs = context.getMonotonicMs();
        firstRefusalAtMs = Math.min(firstRefusalAtMs, lastRefusalAtMs);
    }

    /** Returns whether the bank has refused every submission for so long that only single trial payouts may be sent. */
    boolean areAllSubmissionsRefused() {
        return firstRefusalAtMs <= lastRefusalAtMs - context.getSetting(Setting.MIN_BANK_OUTAGE_MS);
    }

    /** Records that the bank has accepted a request of any shard. */
    void recordAcceptance() {
        if (areAllSubmissionsRefused()) {
            outages.requireReadAfter(context.getMonotonicMs() + getBounds().lagBoundMs());
        }
        firstRefusalAtMs = Long.MAX_VALUE;
    }

    /** Stops new batches until a read that begins now has ended. */
    public void requireRead() {
        outages.requireReadAfter(context.getMonotonicMs());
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
        }
    }

    /** {@code assume_unused_bank} states that nobody has paid before the first read. */
    private void skipOutagesBeforeFirstRead() {
        boolean isBankUnused = context.getSetting(Setting.ASSUME_UNUSED_BANK) == 1
                && !state.hasReadReceiptLog(state.getConfiguration().getProvider());
        if (isBankUnused || wasBankUnused) {
            outages = new BankOutages(context.getMonotonicMs());
        }
        wasBankUnused = isBankUnused;
    }

    /** Returns whether the state has every payment that the bank can have got during an outage. Otherwise it starts a due read. */
    boolean permitsBatch() {
        skipOutagesBeforeFirstRead();
        observeHiddenPause();
        long readAfterMs = outages.getReadAfterMs(getBounds());
        if (coveredUntilMs < readAfterMs
                && context.getMonotonicMs() >= readAfterMs
                && requireNonNull(logReader).requestClusterCoverage(readAfterMs)) {
            coveredUntilMs = readAfterMs;
        }
        if (ownReadAfterMs != NEVER_MS && requireNonNull(logReader).requestOwnCoverage(ownReadAfterMs)) {
            ownReadAfterMs = NEVER_MS;
        }
        return coveredUntilMs >= readAfterMs && ownReadAfterMs == NEVER_MS && !outages.isOutageEstablished();
    }

    private void commitUnreadOutage() {
        observeSilence();
        boolean isRead = permitsBatch();
        long nowMs = context.getMonotonicMs();
        BankOutages.Bounds bounds = getBounds();
        boolean isLong = outages.isOutageEstablished()
                || areAllSubmissionsRefused()
                || failingSinceMs <= nowMs - bounds.minOutageMs()
                || outages.getReadAfterMs(bounds) - nowMs > bounds.minOutageMs();
        UnreadOutage outage =
                isLong ? UnreadOutage.LONG_OUTAGE : isRead ? UnreadOutage.NO_UNREAD_OUTAGE : UnreadOutage.SHORT_OUTAGE;
        if (!isAppending && outage != state.getHeader().getBank().getUnreadOutage()) {
            isAppending = true;
            commitLog.awaitApplied(
                    commitLog.append(LogRecord.newBuilder()
                            .setBankUpdate(BankUpdate.newBuilder().setUnreadOutage(outage))),
                    () -> isAppending = false);
        }
    }

    private void reportConditions(Conditions.Sink sink) {
        long readAfterMs = outages.getReadAfterMs(getBounds());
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
                        ? "Nothing is sent for another %d s, because the receipt log of %s may not show the manual payments of its outage yet."
                                .formatted(Math.ceilDiv(remainingMs, 1_000), provider)
                        : "Nothing is sent, because the receipt log of %s has not been read since an outage or a pause."
                                .formatted(provider),
                "Stop all manual payments, and wait. Sending resumes by itself once the log is read. If the bank guarantees a shorter lag, lower receipt_lag_bound_ms in the topology files.");
    }
}
