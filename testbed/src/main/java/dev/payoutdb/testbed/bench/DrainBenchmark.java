package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.math.Quantiles;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Measures the rate at which a backlog reaches the provider, between 10% and 90% of it, in each of several rounds. */
public record DrainBenchmark(int backlogSize, int roundCount) {
    public DrainBenchmark {
        checkArgument(
                backlogSize >= 1 && roundCount >= 1,
                "backlogSize=%s and roundCount=%s must be >= 1",
                backlogSize,
                roundCount);
    }

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        return benchmark.measure(Duration.ofMinutes(5).multipliedBy(roundCount), (_, measurements) -> {
            List<Double> rates = new ArrayList<>();
            for (int round = 0; round < roundCount; round++) {
                Backlog backlog = Backlog.create(benchmark, backlogSize);
                long startCount = backlog.awaitDelivery(0.1);
                long startNanos = System.nanoTime();
                long deliveredCount = backlog.awaitDelivery(0.9) - startCount;
                rates.add(deliveredCount * 1e9 / (System.nanoTime() - startNanos));
                benchmark.logProgress("Delivered at %,.0f payouts/s".formatted(rates.getLast()));
                backlog.awaitDelivery(1);
            }
            measurements.figures.put(
                    "median_delivered_per_second", Quantiles.median().compute(rates));
        });
    }
}
