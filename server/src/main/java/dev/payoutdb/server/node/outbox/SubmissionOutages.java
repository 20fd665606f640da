package dev.payoutdb.server.node.outbox;

import static dev.payoutdb.server.node.outbox.BankOutages.NEVER_MS;
import static dev.payoutdb.server.node.outbox.OutageTimes.ABSENT_MS;

import dev.payoutdb.core.proto.SubmissionReport;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.shard.ShardContext;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Joins the results of all shards' submissions, as the gateways report them. Submissions are <em>down</em> once they have failed or
 * were refused for {@code min_bank_outage_ms}, and only an acceptance ends that. They are <em>blocked</em> while a gateway's have
 * hung, or its circuit has been open, for that time without any acceptance. All times are monotonic. See journal/outage-definition.md.
 */
final class SubmissionOutages {
    private static final int MIN_FAILED_REQUESTS = 3;

    /** A gateway's block ends this long after its last report, which comes at least once a second. */
    private static final long REPORT_TIMEOUT_MS = 3_000;

    /** An inherited block lasts until the gateways have had this time to report. */
    private static final long INHERITED_BLOCK_MS = 1_000;

    private static final class GatewayState {
        long version = -1;
        long reportedAtMs;
        long blockedSinceMs = ABSENT_MS;
        List<Long> failedSendTimesMs = List.of();
    }

    private final ShardContext context;
    private final Runnable onOutageEnded;
    private final Runnable onBlockEnded;
    private final Map<String, GatewayState> gateways = new TreeMap<>();

    /** An earlier primary has judged the time before, or it belongs to another bank. */
    private long watchedSinceMs;

    private long answeredAtMs = NEVER_MS;
    private long acceptedSentAtMs = NEVER_MS;

    /** The shard's own requests have failed in succession. Only one of its own ends that. */
    private long failingSinceMs = ABSENT_MS;

    private long clusterFailingSinceMs = ABSENT_MS;

    /** A request that was sent after this time ends {@link #clusterFailingSinceMs}. */
    private long firstFailedSentAtMs;

    /** The first and the last refusal since the bank last accepted a request. */
    private long firstRefusalAtMs = ABSENT_MS;

    private long lastRefusalAtMs = NEVER_MS;

    private long inheritedBlockSinceMs = ABSENT_MS;
    private long inheritedBlockUntilMs = NEVER_MS;
    private boolean isBlocked;

    SubmissionOutages(ShardContext context, long watchedSinceMs, Runnable onOutageEnded, Runnable onBlockEnded) {
        this.context = context;
        this.watchedSinceMs = watchedSinceMs;
        this.onOutageEnded = onOutageEnded;
        this.onBlockEnded = onBlockEnded;
    }

    /** Continues what an earlier primary has committed. Acceptances that this one has heard of already end it. */
    void inheritSigns(OutageTimes times) {
        failingSinceMs = Math.min(failingSinceMs, times.failingSinceMs());
        if (times.refusedSinceMs() != ABSENT_MS) {
            firstRefusalAtMs = Math.min(firstRefusalAtMs, times.refusedSinceMs());
            lastRefusalAtMs = Math.max(lastRefusalAtMs, times.refusedUntilMs());
        }
        if (times.clusterFailingSinceMs() < clusterFailingSinceMs) {
            clusterFailingSinceMs = times.clusterFailingSinceMs();
            firstFailedSentAtMs = Math.max(clusterFailingSinceMs, watchedSinceMs);
        }
        inheritedBlockSinceMs = times.blockedSinceMs();
        inheritedBlockUntilMs = context.getMonotonicMs() + INHERITED_BLOCK_MS;
    }

    private long getMinOutageMs() {
        return context.getSetting(Setting.MIN_BANK_OUTAGE_MS);
    }

    /** Returns whether {@code report} has an acceptance that this primary did not know. */
    boolean recordReport(String gateway, SubmissionReport report) {
        long nowMs = context.getMonotonicMs();
        GatewayState known = gateways.computeIfAbsent(gateway, _ -> new GatewayState());
        boolean isAccepted = false;
        // A repeated result would get a later time from each delayed report.
        if (report.getVersion() != known.version) {
            long unseenSinceMs = known.version < 0 ? watchedSinceMs : known.reportedAtMs;
            known.version = report.getVersion();
            long stallStartMs =
                    Math.max(unseenSinceMs, nowMs - report.getLastStall().getStartAgeMs());
            if (nowMs - report.getLastStall().getEndAgeMs() - stallStartMs >= getMinOutageMs()) {
                onBlockEnded.run();
            }
            long answerAtMs = report.hasAnswerAgeMs() ? nowMs - report.getAnswerAgeMs() : NEVER_MS;
            if (answerAtMs > answeredAtMs) {
                isAccepted = recordAcceptance(nowMs - report.getAcceptedRequestAgeMs(), answerAtMs)
                        && answerAtMs > unseenSinceMs;
            }
            report.getRefusalAgesMsList().stream()
                    .map(ageMs -> nowMs - ageMs)
                    .filter(timeMs -> timeMs > Math.max(answeredAtMs, watchedSinceMs))
                    .forEach(this::recordRefusal);
            known.failedSendTimesMs = report.getFailedRequestAgesMsList().stream()
                    .map(ageMs -> nowMs - ageMs)
                    .toList();
            observeFailures(nowMs);
        }
        known.reportedAtMs = nowMs;
        known.blockedSinceMs = report.hasBlockedMs() ? nowMs - report.getBlockedMs() : ABSENT_MS;
        return isAccepted;
    }

    private void observeFailures(long nowMs) {
        List<Long> sendTimesMs = gateways.values().stream()
                .flatMap(gateway -> gateway.failedSendTimesMs.stream())
                .filter(timeMs -> timeMs > Math.max(acceptedSentAtMs, watchedSinceMs))
                .sorted()
                .toList();
        if (sendTimesMs.size() >= MIN_FAILED_REQUESTS && clusterFailingSinceMs == ABSENT_MS) {
            clusterFailingSinceMs = nowMs;
            firstFailedSentAtMs = sendTimesMs.getFirst();
        }
    }

    /** Records whether the shard's submissions fail in succession, and returns whether a short run of failures has ended. */
    boolean recordOwnSubmissions(boolean areFailing) {
        long nowMs = context.getMonotonicMs();
        boolean hasEnded = !areFailing && failingSinceMs <= nowMs;
        boolean wasLong = hasEnded && nowMs - failingSinceMs >= getMinOutageMs();
        if (wasLong) {
            onOutageEnded.run();
        }
        failingSinceMs = areFailing ? Math.min(failingSinceMs, nowMs) : ABSENT_MS;
        return hasEnded && !wasLong;
    }

    void recordRefusal(long timeMs) {
        firstRefusalAtMs = Math.min(firstRefusalAtMs, timeMs);
        lastRefusalAtMs = Math.max(lastRefusalAtMs, timeMs);
    }

    /**
     * Records that the bank has accepted a request of any shard, which was sent at {@code sentAtMs} and answered at {@code answerAtMs}.
     * Returns false if it preceded an outage of refusals, whose end its late answer does not show.
     */
    boolean recordAcceptance(long sentAtMs, long answerAtMs) {
        if (isBlocked || getBlockedSinceMs() <= answerAtMs - getMinOutageMs()) {
            isBlocked = false;
            onBlockEnded.run();
        }
        answeredAtMs = Math.max(answeredAtMs, answerAtMs);
        acceptedSentAtMs = Math.max(acceptedSentAtMs, sentAtMs);
        inheritedBlockSinceMs = answerAtMs > inheritedBlockSinceMs ? ABSENT_MS : inheritedBlockSinceMs;
        if (clusterFailingSinceMs != ABSENT_MS && sentAtMs > firstFailedSentAtMs) {
            if (clusterFailingSinceMs <= answerAtMs - getMinOutageMs()) {
                onOutageEnded.run();
            }
            clusterFailingSinceMs = ABSENT_MS;
        }
        if (areAllRefused()) {
            if (sentAtMs <= firstRefusalAtMs) {
                return false;
            }
            onOutageEnded.run();
        }
        firstRefusalAtMs = answerAtMs >= firstRefusalAtMs ? ABSENT_MS : firstRefusalAtMs;
        return true;
    }

    /** Returns the start of the present block, which may be too short to count. */
    long getBlockedSinceMs() {
        long nowMs = context.getMonotonicMs();
        long reportedSinceMs = ABSENT_MS;
        for (GatewayState gateway : gateways.values()) {
            if (nowMs - gateway.reportedAtMs < REPORT_TIMEOUT_MS) {
                reportedSinceMs = Math.min(reportedSinceMs, gateway.blockedSinceMs);
            }
        }
        if (reportedSinceMs == ABSENT_MS && nowMs >= inheritedBlockUntilMs) {
            inheritedBlockSinceMs = ABSENT_MS;
        }
        return Math.max(answeredAtMs, Math.min(inheritedBlockSinceMs, Math.max(reportedSinceMs, watchedSinceMs)));
    }

    /** Updates {@link #isBlocked}. If a block ends without an acceptance while payouts are pending, nothing shows that the bank is back. */
    void observeBlock() {
        long nowMs = context.getMonotonicMs();
        boolean wasBlocked = isBlocked;
        isBlocked = getBlockedSinceMs() <= nowMs - getMinOutageMs();
        if (wasBlocked && !isBlocked) {
            onBlockEnded.run();
            if (context.getState().getHeader().getPendingCount() > 0) {
                firstFailedSentAtMs = clusterFailingSinceMs == ABSENT_MS ? acceptedSentAtMs : firstFailedSentAtMs;
                clusterFailingSinceMs = Math.min(clusterFailingSinceMs, nowMs - getMinOutageMs());
            }
        }
    }

    boolean isBlocked() {
        return isBlocked;
    }

    /** Ends every outage, because another bank is in effect. */
    void changeBank() {
        if (areDown()) {
            onOutageEnded.run();
        } else if (isBlocked) {
            onBlockEnded.run();
        }
        isBlocked = false;
        failingSinceMs = ABSENT_MS;
        clusterFailingSinceMs = ABSENT_MS;
        firstRefusalAtMs = ABSENT_MS;
        inheritedBlockSinceMs = ABSENT_MS;
        watchedSinceMs = context.getMonotonicMs();
        gateways.clear();
    }

    private boolean areAllRefused() {
        return firstRefusalAtMs <= lastRefusalAtMs - getMinOutageMs();
    }

    boolean areDown() {
        return areAllRefused()
                || Math.min(failingSinceMs, clusterFailingSinceMs) <= context.getMonotonicMs() - getMinOutageMs();
    }

    long getFailingSinceMs() {
        return failingSinceMs;
    }

    long getClusterFailingSinceMs() {
        return clusterFailingSinceMs;
    }

    long getFirstRefusalAtMs() {
        return firstRefusalAtMs;
    }

    /** Returns the last refusal, but no later one than shows an outage by {@code marginMs}, so that the result stops changing. */
    long getRefusedUntilMs(long marginMs) {
        return firstRefusalAtMs == ABSENT_MS
                ? ABSENT_MS
                : Math.min(lastRefusalAtMs, firstRefusalAtMs + getMinOutageMs() + marginMs);
    }
}
