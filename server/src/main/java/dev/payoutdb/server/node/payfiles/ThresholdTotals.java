package dev.payoutdb.server.node.payfiles;

import com.google.common.math.LongMath;
import dev.payoutdb.core.proto.EmployerSettings.ApprovalThresholds;
import dev.payoutdb.core.proto.UnapprovedTotals;
import java.util.List;
import java.util.Map;

/** What one employer was admitted to pay without an approval in the last 24 hours. */
final class ThresholdTotals {
    private static final long HOUR_MS = 3_600_000;
    private static final int THRESHOLD_HOURS = 24;

    private final HoldBook book;
    private final String employer;
    private final long oldestHour;
    private final long nowMs;

    ThresholdTotals(Home home) {
        book = home.holds().getBook();
        employer = home.book().getEmployerName();
        // One wrong clock can neither end an hour early, nor date an amount back.
        oldestHour = home.holds().getCommitLog().getWitnessTimeMs() / HOUR_MS - THRESHOLD_HOURS;
        nowMs = Math.max(
                home.holds().getCommitLog().getEstimatedTimeMs(), home.context().getWallClockMs());
    }

    private List<UnapprovedTotals.Hour> listHours() {
        return book.getUnapprovedTotals(employer).getHoursList().stream()
                .filter(hour -> hour.getHoursSince1970() >= oldestHour)
                .toList();
    }

    /** Returns whether adding {@code amountsByCurrency} would raise a total above its threshold. */
    boolean exceedsThresholds(Map<String, Long> amountsByCurrency, ApprovalThresholds thresholds) {
        List<UnapprovedTotals.Hour> hours = listHours();
        return amountsByCurrency.entrySet().stream()
                .anyMatch(added -> hours.stream()
                                .mapToLong(hour -> hour.getAmountsByCurrencyOrDefault(added.getKey(), 0))
                                .reduce(added.getValue(), LongMath::saturatedAdd)
                        > thresholds.getAmountsByCurrencyOrDefault(added.getKey(), 0));
    }

    void addAmounts(Map<String, Long> amountsByCurrency) {
        addAmounts(amountsByCurrency, nowMs);
    }

    /** Has no effect if {@code admittedAtMs} is more than 24 hours ago. */
    void addAmounts(Map<String, Long> amountsByCurrency, long admittedAtMs) {
        long admittedHour = Math.min(admittedAtMs, nowMs) / HOUR_MS;
        if (admittedHour < oldestHour || amountsByCurrency.isEmpty()) {
            return;
        }
        UnapprovedTotals.Builder totals = UnapprovedTotals.newBuilder();
        UnapprovedTotals.Hour.Builder changed =
                UnapprovedTotals.Hour.newBuilder().setHoursSince1970(admittedHour);
        for (UnapprovedTotals.Hour hour : listHours()) {
            if (hour.getHoursSince1970() == admittedHour) {
                changed.mergeFrom(hour);
            } else {
                totals.addHours(hour);
            }
        }
        amountsByCurrency.forEach((currency, amount) -> changed.putAmountsByCurrency(
                currency, LongMath.saturatedAdd(changed.getAmountsByCurrencyOrDefault(currency, 0), amount)));
        book.putUnapprovedTotals(employer, totals.addHours(changed).build());
    }
}
