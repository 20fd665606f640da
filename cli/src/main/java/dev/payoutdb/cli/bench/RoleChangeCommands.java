package dev.payoutdb.cli.bench;

import dev.payoutdb.testbed.bench.Benchmark;
import dev.payoutdb.testbed.bench.BenchmarkReport;
import dev.payoutdb.testbed.bench.ReturnBenchmark;
import dev.payoutdb.testbed.bench.RollingRestartBenchmark;
import dev.payoutdb.testbed.bench.SwitchoverBenchmark;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import java.io.IOException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The benchmarks of what clients feel when a primary's role moves. */
final class RoleChangeCommands {
    private RoleChangeCommands() {}

    @Command(name = "switchover", description = "Switch shard 0 between the regions, and measure how long writes wait.")
    static final class SwitchoverCommand extends BenchmarkCommand {
        @Option(names = "--count", paramLabel = "N", defaultValue = "10", description = "Default: ${DEFAULT-VALUE}.")
        int switchoverCount;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new SwitchoverBenchmark(switchoverCount).run(benchmark);
        }
    }

    @Command(name = "return", description = "Destroy a primary, and compare the latency 30 s later with that before.")
    static final class ReturnCommand extends BenchmarkCommand {
        @Option(names = "--crash", description = "Kill the process on a live host. Default: a silent death.")
        boolean crash;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new ReturnBenchmark(crash ? Death.RESET : Death.SILENT).run(benchmark);
        }
    }

    @Command(
            name = "rolling-restart",
            description = "Restart every process in turn with SIGTERM, and count failed writes.")
    static final class RollingRestartCommand extends BenchmarkCommand {
        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new RollingRestartBenchmark().run(benchmark);
        }
    }
}
