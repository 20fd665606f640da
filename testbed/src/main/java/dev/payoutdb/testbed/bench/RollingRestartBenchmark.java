package dev.payoutdb.testbed.bench;

import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.load.LoadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/** Restarts every process in turn with SIGTERM. It fails if a promotion is no switchover, or waits for an operator. */
public record RollingRestartBenchmark() {
    private static final Duration TIMEOUT_PER_PROCESS = Duration.ofSeconds(60);

    public BenchmarkReport run(Benchmark benchmark) throws IOException {
        LocalCluster cluster = benchmark.getCluster();
        LoadGenerator generator = benchmark.getGenerator();
        ApiClient api = new ApiClient(generator.getEndpoints());
        List<String> names = cluster.getClusterFile().getProcessNames(process -> process.site() != null);
        return benchmark.measure(TIMEOUT_PER_PROCESS.multipliedBy(names.size()), (load, measurements) -> {
            Set<String> oldLedgerIds =
                    api.listLedgers().stream().map(ApiModel.Ledger::id).collect(Collectors.toSet());
            measurements.beginPhase("rolling restart");
            for (String name : names) {
                long startMicros = generator.getHistory().getTimeMicros();
                cluster.terminate(name);
                cluster.start(name);
                cluster.awaitReady();
                int shard = Objects.requireNonNullElse(
                        cluster.getClusterFile().getProcess(name).shard(), 0);
                double holdMs = WriteDisruption.findLongestHoldMs(generator, shard, startMicros);
                benchmark.logProgress(
                        "The restart of %s held the writes of shard %d for %.0f ms".formatted(name, shard, holdMs));
                measurements.figures.merge("longest_write_hold_ms", holdMs, Math::max);
            }
            Polling.waitUntil(
                    "all ledgers to be signed off",
                    TIMEOUT_PER_PROCESS,
                    Duration.ofMillis(100),
                    () -> api.listLedgers().stream().allMatch(ApiModel.Ledger::signedOff));
            List<ApiModel.Ledger> ledgers = api.listLedgers().stream()
                    .filter(ledger -> !oldLedgerIds.contains(ledger.id()))
                    .toList();
            ledgers.forEach(ledger -> checkState(
                    ledger.cause().equals("switchover"),
                    "ledger %s has cause=%s, expected switchover",
                    ledger.id(),
                    ledger.cause()));
            measurements.figures.put("switchovers", (double) ledgers.size());
            WriteDisruption.addErrorCounts(load, measurements);
        });
    }
}
