package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.SubmissionReport;
import dev.payoutdb.core.proto.SubmissionStall;
import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Keeps the results of one gateway's submissions to one bank, so that every shard learns of an outage, however few batches it had.
 * All times are monotonic. See journal/outage-definition.md.
 */
final class SubmissionMeter {
    private static final long ABSENT_MS = Long.MAX_VALUE;
    private static final int MAX_REPORTED_FAILURES = 3;

    private final Deque<Long> failedSendTimesMs = new ArrayDeque<>();
    private long version;
    private long answeredAtMs = Long.MIN_VALUE;
    private long acceptedSentAtMs = Long.MIN_VALUE;
    private long firstRefusalAtMs = ABSENT_MS;
    private long lastRefusalAtMs;
    private long blockedSinceMs = ABSENT_MS;
    private long stallStartMs = ABSENT_MS;
    private long stallEndMs;

    /** The latencies of the last two accepted requests that did not overlap, and the answer of the later one. */
    private long lastLatencyMs;

    private long previousLatencyMs;
    private long latencySampledAtMs = Long.MIN_VALUE;

    void recordAcceptance(long sentAtMs, long nowMs, long minOutageMs) {
        version++;
        if (firstRefusalAtMs <= lastRefusalAtMs - minOutageMs) {
            recordStall(firstRefusalAtMs, nowMs);
        }
        firstRefusalAtMs = ABSENT_MS;
        endBlock(nowMs, minOutageMs);
        answeredAtMs = nowMs;
        acceptedSentAtMs = Math.max(acceptedSentAtMs, sentAtMs);
        failedSendTimesMs.removeIf(timeMs -> timeMs <= sentAtMs);
        if (sentAtMs >= latencySampledAtMs) {
            previousLatencyMs = lastLatencyMs;
            lastLatencyMs = nowMs - sentAtMs;
            latencySampledAtMs = nowMs;
        }
    }

    /** Records a request whose outcome is unknown. */
    void recordFailure(long sentAtMs) {
        if (sentAtMs > acceptedSentAtMs) {
            version++;
            failedSendTimesMs.addLast(sentAtMs);
            if (failedSendTimesMs.size() > MAX_REPORTED_FAILURES) {
                failedSendTimesMs.removeFirst();
            }
        }
    }

    /** Records a refusal that does not concern the request's content. */
    void recordRefusal(long nowMs) {
        version++;
        firstRefusalAtMs = Math.min(firstRefusalAtMs, nowMs);
        lastRefusalAtMs = nowMs;
    }

    /** Returns whether a request that was sent at {@code sentAtMs} has no later one that was accepted. */
    boolean followsAcceptance(long sentAtMs) {
        return sentAtMs >= acceptedSentAtMs;
    }

    /** Returns when a request of {@code sentAtMs} begins to hang. A bank that was as slow twice in succession is not down. */
    long getOverdueAtMs(long sentAtMs) {
        return Math.max(sentAtMs, answeredAtMs) + Math.min(lastLatencyMs, previousLatencyMs);
    }

    void recordSample(boolean isBlocked, long nowMs, long minOutageMs) {
        if (isBlocked) {
            blockedSinceMs = Math.min(blockedSinceMs, nowMs);
        } else {
            endBlock(nowMs, minOutageMs);
        }
    }

    private void endBlock(long nowMs, long minOutageMs) {
        if (blockedSinceMs <= nowMs - minOutageMs) {
            recordStall(blockedSinceMs, nowMs);
        }
        blockedSinceMs = ABSENT_MS;
    }

    private void recordStall(long startMs, long endMs) {
        version++;
        stallStartMs = startMs;
        stallEndMs = endMs;
    }

    SubmissionReport createReport(long nowMs) {
        SubmissionReport.Builder report = SubmissionReport.newBuilder().setVersion(version);
        if (answeredAtMs != Long.MIN_VALUE) {
            report.setAnswerAgeMs(nowMs - answeredAtMs).setAcceptedRequestAgeMs(nowMs - acceptedSentAtMs);
        }
        failedSendTimesMs.forEach(timeMs -> report.addFailedRequestAgesMs(nowMs - timeMs));
        if (firstRefusalAtMs != ABSENT_MS) {
            report.addRefusalAgesMs(nowMs - firstRefusalAtMs).addRefusalAgesMs(nowMs - lastRefusalAtMs);
        }
        if (stallStartMs != ABSENT_MS) {
            report.setLastStall(SubmissionStall.newBuilder()
                    .setStartAgeMs(nowMs - stallStartMs)
                    .setEndAgeMs(nowMs - stallEndMs));
        }
        if (blockedSinceMs != ABSENT_MS) {
            report.setBlockedMs(nowMs - blockedSinceMs);
        }
        return report.build();
    }
}
