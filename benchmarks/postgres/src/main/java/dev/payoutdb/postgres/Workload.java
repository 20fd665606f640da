package dev.payoutdb.postgres;

import dev.payoutdb.testbed.load.Latency;
import dev.payoutdb.testbed.load.LoadProfile;
import dev.payoutdb.testbed.load.LoadProfile.ReadKind;
import dev.payoutdb.testbed.load.Metric;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The loads that both systems get. */
enum Workload {
    SINGLE_PAYOUTS(12_000, Metric.PAYOUTS_ACKNOWLEDGED, Latency.ACKNOWLEDGEMENT),
    BATCHED_PAYOUTS(12_000, Metric.PAYOUTS_ACKNOWLEDGED, Latency.ACKNOWLEDGEMENT),
    SINGLE_READS(30_000, Metric.READS_ANSWERED, Latency.READ),
    BULK_LOOKUPS(100_000, Metric.LOOKUP_KEYS, Latency.READ),
    PAY_RUNS(12_000, Metric.PAYOUTS_ACKNOWLEDGED, Latency.ACKNOWLEDGEMENT);

    private static final int BATCH_SIZE = 100;
    /** Short, and with uniform targets, so that a router's cache answers few reads. PostgreSQL's service has none. */
    private static final long STALENESS_BUDGET_MS = 1_000;

    final int defaultRate;
    final Metric operations;
    final Latency latency;

    Workload(int defaultRate, Metric operations, Latency latency) {
        this.defaultRate = defaultRate;
        this.operations = operations;
        this.latency = latency;
    }

    /** The {@code rate} is in payouts, reads or looked-up keys a second. */
    LoadProfile createProfile(double rate, int accountCount, Duration duration) {
        LoadProfile.Builder profile = LoadProfile.builder()
                .accountCount(accountCount)
                .duration(duration)
                .payoutsPerSecond(0)
                .readsPerSecond(0)
                .mix(LoadProfile.Mix.UNIFORM)
                .tokenFraction(0)
                .budgetsMs(List.of(STALENESS_BUDGET_MS));
        return switch (this) {
            case SINGLE_PAYOUTS ->
                profile.payoutsPerSecond(rate).batches(0, BATCH_SIZE).build();
            case BATCHED_PAYOUTS ->
                profile.payoutsPerSecond(rate)
                        .batches(1, BATCH_SIZE)
                        .replayRatio(0)
                        .conflictRatio(0)
                        .build();
            case PAY_RUNS ->
                profile.payoutsPerSecond(rate)
                        .payRunFraction(1)
                        .conflictRatio(0)
                        .build();
            case SINGLE_READS ->
                profile.readsPerSecond(rate)
                        .readWeights(Map.of(ReadKind.KEY, 1, ReadKind.ACCOUNT, 1))
                        .build();
            case BULK_LOOKUPS ->
                profile.readsPerSecond(rate / BATCH_SIZE)
                        .readWeights(Map.of(ReadKind.LOOKUP, 1))
                        .lookupSize(BATCH_SIZE)
                        .build();
        };
    }
}
