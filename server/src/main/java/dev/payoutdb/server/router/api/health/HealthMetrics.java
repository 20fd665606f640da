package dev.payoutdb.server.router.api.health;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.server.router.api.http.JsonValues;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.MultiGauge;
import io.micrometer.core.instrument.Tags;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Exposes the latest assessment to Prometheus. Before the first one the gauges are absent, and not 0. */
final class HealthMetrics {
    private final MultiGauge status;
    private final MultiGauge conditions;
    private final MultiGauge owedCounts;
    private final MultiGauge owedAmounts;

    HealthMetrics(MeterRegistry registry) {
        status = MultiGauge.builder("payoutdb.health.status")
                .description("The cluster's health as this router sees it: 0 ok, 1 warning, 2 critical.")
                .register(registry);
        conditions = MultiGauge.builder("payoutdb.health.condition")
                .description("1 for each condition that holds. 'payoutdb status' has its message and remedy.")
                .register(registry);
        owedCounts = MultiGauge.builder("payoutdb.health.owed.payouts")
                .description("Payouts that are neither paid nor replaced, by state. NaN while a shard gives no counts.")
                .register(registry);
        owedAmounts = MultiGauge.builder("payoutdb.health.owed.amount")
                .description("The amount of the owed payouts in major units. NaN while a shard gives no counts.")
                .register(registry);
    }

    void publish(Assessment assessment) {
        setRows(status, Map.of(Tags.empty(), (double) (assessment.getSeverity().getNumber() - Severity.INFO_VALUE)));
        Map<Tags, Double> conditionRows = new HashMap<>();
        for (Assessment.MergedCondition merged : assessment.conditions()) {
            Tags tags = Tags.of(
                    "code",
                    merged.condition().getCode(),
                    "level",
                    JsonValues.getLabel(merged.condition().getSeverity()));
            merged.subjects().forEach(subject -> conditionRows.put(tags.and("subject", subject), 1.0));
        }
        setRows(conditions, conditionRows);
        publishOwed(assessment.owed());
    }

    private void publishOwed(OwedPayouts owed) {
        double unknownPart = owed.unknownShards().isEmpty() ? 0 : Double.NaN;
        Map<Tags, Double> counts = new HashMap<>();
        Map<Tags, Double> amounts = new HashMap<>();
        Stream.of("pending", "uncertain", "submitted", "declined", "cancelled")
                .forEach(state -> counts.put(Tags.of("state", state), unknownPart));
        for (OwedPayouts.Sum sum : owed.sums()) {
            Tags tags = Tags.of("state", JsonValues.getLabel(sum.state()));
            counts.merge(tags, (double) sum.count(), Double::sum);
            amounts.put(
                    tags.and("currency", sum.currency()),
                    unknownPart + Double.parseDouble(JsonValues.formatAmount(sum.amountMinor(), sum.currency())));
        }
        setRows(owedCounts, counts);
        setRows(owedAmounts, amounts);
    }

    private static void setRows(MultiGauge gauge, Map<Tags, Double> values) {
        List<MultiGauge.Row<?>> rows = new ArrayList<>();
        values.forEach((tags, value) -> rows.add(MultiGauge.Row.of(tags, value)));
        gauge.register(rows, true);
    }
}
