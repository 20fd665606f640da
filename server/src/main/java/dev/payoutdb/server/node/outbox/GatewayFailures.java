package dev.payoutdb.server.node.outbox;

import dev.payoutdb.core.proto.BankAvailability;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Attributes a gateway's failure to the bank until the bank has answered another request. An idle gateway has not tried the bank, so
 * its statement of availability refutes nothing. All times are monotonic. See journal/bank-outages.md.
 */
final class GatewayFailures {
    /** The first statement of unavailability of each gateway that is still unavailable. */
    private final Map<String, Long> unavailableSinceMsByGateway = new TreeMap<>();

    /** A failure counts once, so that a gateway with a fault of its own costs one read. */
    private final Set<String> failedGateways = new TreeSet<>();

    private long answeredAtMs = BankOutages.NEVER_MS;
    private long failedSinceMs = Long.MAX_VALUE;
    private long reportedAtMs;

    void recordStatement(String gateway, BankAvailability statement, long nowMs) {
        if (statement.hasDurationMs()) {
            unavailableSinceMsByGateway.remove(gateway);
            failedGateways.remove(gateway);
            return;
        }
        long sinceMs = unavailableSinceMsByGateway.computeIfAbsent(gateway, _ -> nowMs);
        if (statement.getHasFailed() && failedGateways.add(gateway)) {
            recordFailure(Math.max(sinceMs, answeredAtMs), nowMs);
        }
    }

    /** Records at {@code nowMs} that the bank may have answered nothing since {@code sinceMs}. */
    void recordFailure(long sinceMs, long nowMs) {
        reportedAtMs = failedSinceMs == Long.MAX_VALUE ? nowMs : reportedAtMs;
        failedSinceMs = Math.min(failedSinceMs, sinceMs);
    }

    /** Returns the time from which an answered read refutes the failures, if there are any. */
    OptionalLong findReportTimeMs() {
        return failedSinceMs == Long.MAX_VALUE ? OptionalLong.empty() : OptionalLong.of(reportedAtMs);
    }

    long getFailedSinceMs() {
        return failedSinceMs;
    }

    boolean hasFailedSince(long timeMs) {
        return failedSinceMs <= timeMs;
    }

    /** Counts unrefuted failures only from {@code nowMs}, because the caller has dealt with the time before. */
    void restartFailure(long nowMs) {
        failedSinceMs = Math.max(failedSinceMs, nowMs);
    }

    void recordAnswer(long nowMs) {
        answeredAtMs = nowMs;
        failedSinceMs = Long.MAX_VALUE;
    }
}
