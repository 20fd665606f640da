package dev.payoutdb.testbed.bench;

import dev.payoutdb.testbed.chaos.FailoverTiming;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Latency;
import dev.payoutdb.testbed.load.LoadResult;
import dev.payoutdb.testbed.load.Metric;
import java.util.Comparator;
import java.util.List;
import java.util.Map;

/**
 * The result of one benchmark run.
 *
 * @param phases the load's totals in each phase of the run, in order
 * @param figures the benchmark's own measurements, each named with its unit
 * @param failedRequestCount the requests that failed in an interval in which the benchmark allows no failure
 */
public record BenchmarkReport(
        Map<String, LoadResult.Summary> phases,
        Map<String, Double> figures,
        List<FailoverTiming> failovers,
        Map<String, ResourceMeter.Usage> resources,
        long failedRequestCount,
        Verdict verdict) {
    private static final double MAX_SCHEDULING_P99_MS = 100;

    public boolean isPassed() {
        return isHistoryValid() && failedRequestCount == 0;
    }

    /** Returns whether the figures count: every promise was kept, and nothing was left that could be settled. */
    private boolean isHistoryValid() {
        return verdict.isPassed() && verdict.isSettled();
    }

    /** Returns whether the generator kept to its schedule and sent every request. */
    public boolean isLoadOffered() {
        return phases.values().stream()
                .allMatch(summary -> summary.getCount(Metric.REQUESTS_DROPPED) == 0
                        && summary.getLatency(Latency.SCHEDULING).p99Ms() <= MAX_SCHEDULING_P99_MS);
    }

    public String format() {
        StringBuilder text = new StringBuilder();
        phases.forEach((name, summary) -> text.append(formatPhase(name, summary)));
        failovers.stream()
                .max(Comparator.comparingLong(FailoverTiming::getPayingAgainMs))
                .ifPresent(
                        slowest -> text.append("Slowest of %d ledgers: %s %s, %,d uncertain%n  ms from the death: %s%n"
                                .formatted(
                                        failovers.size(),
                                        slowest.ledgerId(),
                                        slowest.counts(),
                                        slowest.uncertainCount(),
                                        slowest.phasesMs())));
        if (!resources.isEmpty()) {
            text.append("%n%-12s %9s %8s %13s %14s %14s %12s%n"
                    .formatted(
                            "kind",
                            "processes",
                            "CPU s",
                            "peak RSS MiB",
                            "without files",
                            "start RSS MiB",
                            "end RSS MiB"));
        }
        resources.forEach((kind, usage) -> text.append("%-12s %9d %8.1f %13d %14d %14d %12d%n"
                .formatted(
                        kind,
                        usage.processCount(),
                        usage.cpuSeconds(),
                        usage.peakRssMib(),
                        usage.peakAnonymousMib(),
                        usage.startRssMib(),
                        usage.endRssMib())));
        text.append(
                "%nRequest to receipt: %s%n".formatted(verdict.receiptLatency().format()));
        figures.forEach((name, value) -> text.append("%-32s %,12.1f%n".formatted(name, value)));
        return text.append(System.lineSeparator())
                .append(verdict.format())
                .append(
                        isLoadOffered()
                                ? ""
                                : "WARNING: the load was not offered in full; see the generator lines.%n".formatted())
                .append(failedRequestCount == 0 ? "" : "FAILED: %,d requests failed.%n".formatted(failedRequestCount))
                .append(isHistoryValid() ? "" : "FAILED: these figures do not count.%n".formatted())
                .toString();
    }

    private static String formatPhase(String name, LoadResult.Summary summary) {
        return """
                %s (%d s, largest lag %,d ms)
                  payouts/s        %,.0f offered, %,.0f acknowledged; %,d failed, %,d replays, %,d conflicts
                  acknowledgement  %s
                  reads/s          %,.0f offered, %,.0f answered (%.3f%%); %.1f%% by primaries
                  read             %s
                  budget >= 1 s    %s; %.1f%% by primaries
                  generator        p99 %.1f ms behind schedule, %,d requests dropped; errors %s
                """.formatted(
                        name,
                        summary.seconds(),
                        summary.maxStalenessMs(),
                        summary.getRate(Metric.PAYOUTS_OFFERED),
                        summary.getRate(Metric.PAYOUTS_ACKNOWLEDGED),
                        summary.getCount(Metric.PAYOUTS_FAILED),
                        summary.getCount(Metric.REPLAYS),
                        summary.getCount(Metric.CONFLICTS),
                        summary.getLatency(Latency.ACKNOWLEDGEMENT).format(),
                        summary.getRate(Metric.READS_OFFERED),
                        summary.getRate(Metric.READS_ANSWERED),
                        summary.getPercent(Metric.READS_ANSWERED, Metric.READS_OFFERED),
                        summary.getPercent(Metric.READS_FROM_PRIMARY, Metric.READS_ANSWERED),
                        summary.getLatency(Latency.READ).format(),
                        summary.getLatency(Latency.RELAXED_READ).format(),
                        summary.getPercent(Metric.RELAXED_READS_FROM_PRIMARY, Metric.RELAXED_READS),
                        summary.getLatency(Latency.SCHEDULING).p99Ms(),
                        summary.getCount(Metric.REQUESTS_DROPPED),
                        summary.errors());
    }
}
