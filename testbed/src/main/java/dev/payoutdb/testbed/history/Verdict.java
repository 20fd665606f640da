package dev.payoutdb.testbed.history;

import dev.payoutdb.testbed.history.Violations.Violation;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/**
 * The result of a check.
 *
 * @param receiptLatency from a payout's first request to the provider's {@code received_at}
 */
public record Verdict(List<Violation> violations, Map<Tally, Long> counts, LatencySummary receiptLatency) {
    /** Returns whether no promise is broken. See {@link #isSettled} for liveness. */
    public boolean isPassed() {
        return violations.isEmpty();
    }

    public boolean isKept(Promise promise) {
        return violations.stream().noneMatch(violation -> violation.promise() == promise);
    }

    /** Returns whether every ledger is signed off, and no payout remains that could be sent or settled. */
    public boolean isSettled() {
        return getCount(Tally.PENDING) + getCount(Tally.UNSETTLED_WITH_RECEIPT) + getCount(Tally.UNSIGNED_LEDGERS) == 0;
    }

    public long getCount(Tally tally) {
        return counts.getOrDefault(tally, 0L);
    }

    /** Returns one line for each promise, the evidence of each violation, and the counts. */
    public String format() {
        StringBuilder text = new StringBuilder();
        for (Promise promise : Promise.values()) {
            text.append(
                    "%-3s %-6s %s%n".formatted(promise, isKept(promise) ? "kept" : "BROKEN", promise.getDescription()));
            for (Violation violation : violations) {
                if (violation.promise() == promise) {
                    text.append("      %,d x %s%n".formatted(violation.count(), violation.rule()));
                    violation.examples().forEach(example -> text.append("        %s%n".formatted(example)));
                }
            }
        }
        text.append(formatCounts(
                "Payouts", Tally.SENT, Tally.ACKNOWLEDGED, Tally.NOT_COMMITTED, Tally.STORED, Tally.RECEIPTS));
        text.append(formatCounts(
                "States",
                Tally.PAID,
                Tally.DECLINED,
                Tally.PENDING,
                Tally.UNCERTAIN,
                Tally.SUBMITTED,
                Tally.UNSETTLED_WITH_RECEIPT));
        text.append(formatCounts(
                "Gaps", Tally.LEDGERS, Tally.UNSIGNED_LEDGERS, Tally.RECOVERED, Tally.RECONSTRUCTED, Tally.UNRESOLVED));
        text.append(formatCounts(
                "Other",
                Tally.CHECKED_READS,
                Tally.CHECKED_ACCOUNTS,
                Tally.CHECKED_EPOCH_IDS,
                Tally.IN_FLIGHT_ARRIVALS));
        if (getCount(Tally.DROPPED_OBSERVATIONS) > 0) {
            text.append("WARNING: the history was full, so the last %,d sampled answers were not checked for P3%n"
                    .formatted(getCount(Tally.DROPPED_OBSERVATIONS)));
        }
        return text.toString();
    }

    private String formatCounts(String label, Tally... tallies) {
        return "%-8s %s%n"
                .formatted(
                        label + ":",
                        Arrays.stream(tallies)
                                .map(tally -> "%,d %s"
                                        .formatted(
                                                getCount(tally),
                                                tally.name()
                                                        .toLowerCase(Locale.ROOT)
                                                        .replace('_', ' ')))
                                .collect(Collectors.joining(", ")));
    }
}
