package dev.payoutdb.server.gateway;

import dev.payoutdb.core.proto.RateUsage;
import dev.payoutdb.core.proto.RecorderProbe;
import java.util.Map;
import java.util.TreeMap;

/**
 * This gateway's share of a provider's request rate, given what the other gateways use. They report that through the
 * recorders. A gateway that hears from no other one takes the whole rate.
 */
final class RateShare {
    /** A gateway that has not reported for this long uses nothing. */
    private static final long REPORT_TIMEOUT_MS = 500;

    /** The fraction of the rate with which a gateway starts, until the others have made room. */
    private static final double MIN_FRACTION = 0.05;

    private record Report(RateUsage usage, long sentAtNanos, long receivedAtMs) {}

    /** By gateway incarnation. */
    private final Map<Long, Report> reports = new TreeMap<>();

    void recordUsage(RecorderProbe probe, RateUsage usage, long nowMs) {
        reports.merge(
                probe.getGatewayIncarnation(),
                new Report(usage, probe.getSentAtNanos(), nowMs),
                (known, received) -> received.sentAtNanos() - known.sentAtNanos() > 0 ? received : known);
    }

    /** Divides what the unlimited gateways leave of {@code totalRate} equally, but takes nothing that is still in use. */
    double computeShare(double totalRate, long nowMs) {
        reports.values().removeIf(report -> nowMs - report.receivedAtMs() > REPORT_TIMEOUT_MS);
        double unusedRate = totalRate;
        double contendedRate = totalRate;
        int contenderCount = 1;
        for (Report report : reports.values()) {
            unusedRate -= report.usage().getRequestsPerSecond();
            if (report.usage().getLimited()) {
                contenderCount++;
            } else {
                contendedRate -= report.usage().getRequestsPerSecond();
            }
        }
        return Math.max(totalRate * MIN_FRACTION, Math.min(unusedRate, contendedRate / contenderCount));
    }
}
