package dev.payoutdb.testbed.chaos;

import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.LoadResult;
import dev.payoutdb.testbed.load.Metric;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The result of a chaos run.
 *
 * @param findings stalls, crashed processes, and effects that a fault may not have
 * @param verdict null if the cluster did not answer the checker
 */
public record ChaosReport(
        long seed,
        Map<Fault, Row> faults,
        List<String> findings,
        LoadResult.Summary load,
        @Nullable Verdict verdict) {
    /**
     * The counts of one kind of fault.
     *
     * @param failoverCount promotions of another node without the old primary's help
     * @param otherPromotionCount switchovers and restarts
     */
    public record Row(
            long injectionCount,
            long failoverCount,
            long otherPromotionCount,
            long gapEntryCount,
            long unresolvedCount,
            long uncertainCount) {
        static final Row EMPTY = new Row(0, 0, 0, 0, 0, 0);

        Row add(Row other) {
            return new Row(
                    injectionCount + other.injectionCount,
                    failoverCount + other.failoverCount,
                    otherPromotionCount + other.otherPromotionCount,
                    gapEntryCount + other.gapEntryCount,
                    unresolvedCount + other.unresolvedCount,
                    uncertainCount + other.uncertainCount);
        }
    }

    public boolean isPassed() {
        return findings.isEmpty() && verdict != null && verdict.isPassed() && verdict.isSettled();
    }

    public Row getTotal() {
        return faults.values().stream().reduce(Row.EMPTY, Row::add);
    }

    public String format() {
        StringBuilder text = new StringBuilder("%-36s %8s %9s %10s %11s %10s %9s%n"
                .formatted("fault", "injected", "failovers", "other", "gap entries", "unresolved", "uncertain"));
        faults.forEach((fault, row) -> text.append(formatRow(fault.name().toLowerCase(Locale.ROOT), row)));
        text.append(formatRow("total", getTotal()));
        text.append("%nReads: %,d answered, %,d refused, %,d without a reply. Errors: %s%n%n"
                .formatted(
                        load.getCount(Metric.READS_ANSWERED),
                        load.getCount(Metric.READS_REFUSED),
                        load.getCount(Metric.READS_FAILED),
                        load.errors()));
        text.append(verdict == null ? "" : verdict.format());
        findings.forEach(finding -> text.append("FINDING %s%n".formatted(finding)));
        return text.append("Seed %d %s.%n".formatted(seed, isPassed() ? "passed" : "FAILED"))
                .toString();
    }

    private static String formatRow(String label, Row row) {
        return "%-36s %,8d %,9d %,10d %,11d %,10d %,9d%n"
                .formatted(
                        label,
                        row.injectionCount(),
                        row.failoverCount(),
                        row.otherPromotionCount(),
                        row.gapEntryCount(),
                        row.unresolvedCount(),
                        row.uncertainCount());
    }
}
