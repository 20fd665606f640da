package dev.payoutdb.cli.bench;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.bench.Benchmark;
import dev.payoutdb.testbed.bench.BenchmarkReport;
import dev.payoutdb.testbed.bench.RoutingBenchmark;
import java.io.IOException;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "routing",
        description = "Measure writes and reads while the path to the primaries is long, cut or new.")
final class RoutingCommand extends BenchmarkCommand {
    @Option(
            names = "--scenario",
            description = "west_primaries (the default), regions_cut, shard_down, router_restart or region_loss.")
    RoutingBenchmark.Scenario scenario = RoutingBenchmark.Scenario.WEST_PRIMARIES;

    @Option(
            names = "--phase-for",
            paramLabel = "S",
            defaultValue = "10",
            description = "Seconds of each steady phase, 1 to 40. Default: ${DEFAULT-VALUE}.")
    int phaseSeconds;

    @Override
    BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
        return new RoutingBenchmark(benchmark, Duration.ofSeconds(phaseSeconds)).run(scenario);
    }

    @Override
    public Integer call() throws IOException {
        if (phaseSeconds < 1 || phaseSeconds > 40) {
            throw new CommandException("--phase-for must be 1 to 40, was " + phaseSeconds);
        }
        return super.call();
    }
}
