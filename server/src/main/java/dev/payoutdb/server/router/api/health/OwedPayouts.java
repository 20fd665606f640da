package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.health.ConditionCodes;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.operator.ShardView;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.text.NumberFormat;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The payouts whose worker has no money yet: pending, uncertain, submitted, or declined or cancelled and not replaced.
 *
 * @param sums by state and currency
 * @param unknownShards the shards that the sums omit, or that are still recovering lost history
 */
record OwedPayouts(List<Sum> sums, List<Integer> unknownShards) {
    record Sum(PayoutState state, String currency, long count, BigInteger amountMinor) {
        Sum add(Sum other) {
            return new Sum(state, currency, count + other.count, amountMinor.add(other.amountMinor));
        }
    }

    static OwedPayouts sum(List<ShardView> shards, Predicate<Total> filter) {
        Map<Sum, Sum> sums = new TreeMap<>(Comparator.comparing(Sum::state).thenComparing(Sum::currency));
        shards.stream()
                .flatMap(shard -> shard.confirmedStatus().stream())
                .flatMap(status -> status.getPrimaryStatus().getOwedTotalsList().stream())
                .filter(total -> total.getCount() > 0 && filter.test(total))
                .map(total -> new Sum(total.getState(), total.getCurrency(), total.getCount(), Totals.getAmount(total)))
                .forEach(sum -> sums.merge(sum, sum, Sum::add));
        return new OwedPayouts(
                List.copyOf(sums.values()),
                shards.stream()
                        .filter(shard -> shard.confirmedStatus().isEmpty()
                                || shard.getPrimaryStatus()
                                        .getWriteRefusal()
                                        .getCode()
                                        .equals(ConditionCodes.HISTORY_INCOMPLETE))
                        .map(ShardView::shard)
                        .toList());
    }

    long getCount() {
        return sums.stream().mapToLong(Sum::count).sum();
    }

    /** Returns, for example, {@code 1,200 payouts (3,400.00 EUR, 18.50 USD)}. */
    String formatTotal() {
        Map<String, BigInteger> amounts = new TreeMap<>();
        sums.forEach(sum -> amounts.merge(sum.currency(), sum.amountMinor(), BigInteger::add));
        return formatCount(getCount())
                + amounts.entrySet().stream()
                        .map(entry -> formatAmount(entry.getValue(), entry.getKey()))
                        .collect(Collectors.joining(", ", " (", ")"));
    }

    /** Returns the total and the count of each state as a sentence, which says so if shards are missing. */
    String formatSummary() {
        Map<PayoutState, Long> counts = new EnumMap<>(PayoutState.class);
        sums.forEach(sum -> counts.merge(sum.state(), sum.count(), Long::sum));
        String known = counts.isEmpty()
                ? "0 payouts."
                : counts.entrySet().stream()
                        .map(entry -> String.format(
                                Locale.ROOT, "%,d %s", entry.getValue(), JsonValues.getLabel(entry.getKey())))
                        .collect(Collectors.joining(", ", formatTotal() + ": ", "."));
        if (unknownShards.isEmpty()) {
            return known;
        }
        return "Unknown, because %d of the shards gave no complete counts.%s"
                .formatted(unknownShards.size(), counts.isEmpty() ? "" : " At least " + known);
    }

    static String formatCount(long payoutCount) {
        return String.format(Locale.ROOT, "%,d %s", payoutCount, payoutCount == 1 ? "payout" : "payouts");
    }

    private static String formatAmount(BigInteger amountMinor, String currency) {
        BigDecimal amount = new BigDecimal(JsonValues.formatAmount(amountMinor, currency));
        NumberFormat format = NumberFormat.getNumberInstance(Locale.ROOT);
        format.setMinimumFractionDigits(amount.scale());
        return format.format(amount) + " " + currency;
    }
}
