package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.load.LoadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;

/** Switches shard 0 between the regions repeatedly, and measures how long each switchover holds its writes. */
public record SwitchoverBenchmark(int switchoverCount) {
    private static final Duration INTERVAL = Duration.ofSeconds(3);

    public SwitchoverBenchmark {
        checkArgument(switchoverCount >= 1, "switchoverCount must be >= 1, was %s", switchoverCount);
    }

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        LoadGenerator generator = benchmark.getGenerator();
        ApiClient api = new ApiClient(generator.getEndpoints());
        return benchmark.measure(Duration.ofMinutes(switchoverCount), (load, measurements) -> {
            measurements.beginPhase("switchovers");
            for (int index = 0; index < switchoverCount; index++) {
                long startMicros = generator.getHistory().getTimeMicros();
                ApiModel.Shard shard = api.listShards().getFirst();
                checkState(
                        api.postAction(
                                "/v1/shards/0/switchover",
                                Map.of("expected_epoch", shard.epoch(), "reason", "benchmark")),
                        "the switchover to standby=%s was refused",
                        shard.standby());
                Polling.sleep(INTERVAL);
                double holdMs = WriteDisruption.findLongestHoldMs(generator, 0, startMicros);
                benchmark.logProgress(
                        "The switchover to %s held writes for %.0f ms".formatted(shard.standby(), holdMs));
                measurements.figures.merge("longest_write_hold_ms", holdMs, Math::max);
            }
            WriteDisruption.addErrorCounts(load, measurements);
        });
    }
}
