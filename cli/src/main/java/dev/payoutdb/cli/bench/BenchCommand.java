package dev.payoutdb.cli.bench;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.bench.Benchmark;
import dev.payoutdb.testbed.bench.BenchmarkReport;
import dev.payoutdb.testbed.bench.CatchUpBenchmark;
import dev.payoutdb.testbed.bench.DrainBenchmark;
import dev.payoutdb.testbed.bench.FailoverBenchmark;
import dev.payoutdb.testbed.bench.GatewayDeathBenchmark;
import dev.payoutdb.testbed.bench.LoadBenchmark;
import dev.payoutdb.testbed.bench.OverheadBenchmark;
import dev.payoutdb.testbed.bench.SavedRun;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The benchmarks. */
@Command(
        name = "bench",
        description =
                "Run a benchmark, on a new local cluster by default, and check its history. Exits with 1 if the check fails.",
        subcommands = {
            BenchCommand.LoadCommand.class,
            BenchCommand.FailoverCommand.class,
            BenchCommand.CatchUpCommand.class,
            BenchCommand.DrainCommand.class,
            PaydayCommand.class,
            BenchCommand.GatewayDeathCommand.class,
            PartialFailureCommand.class,
            RoutingCommand.class,
            RoleChangeCommands.SwitchoverCommand.class,
            RoleChangeCommands.ReturnCommand.class,
            RoleChangeCommands.RollingRestartCommand.class,
            BenchCommand.OverheadCommand.class,
            StateCommands.StateCommand.class,
            StateCommands.FillCommand.class,
            BenchCommand.CheckCommand.class
        })
public final class BenchCommand {
    private BenchCommand() {}

    @Command(
            name = "load",
            description = "Offer an open-loop load, and report rates, latencies, routing, CPU and memory.")
    static final class LoadCommand extends BenchmarkCommand {
        @Option(
                names = "--duration",
                paramLabel = "S",
                defaultValue = "60",
                description = "Measured seconds. Default: ${DEFAULT-VALUE}.")
        int durationSeconds;

        @Option(
                names = "--stall-at",
                paramLabel = "S",
                description = "The measured second at which every follower is stalled. Default: 0.")
        int stallStartSeconds;

        @Option(names = "--stall-for", paramLabel = "S", description = "Seconds of the stall. Default: no stall.")
        int stallSeconds;

        @Option(
                names = "--baseline-for",
                paramLabel = "S",
                description =
                        "Further seconds of new payouts without reads and replays, to compare with. Default: none.")
        int baselineSeconds;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new LoadBenchmark(
                            Duration.ofSeconds(durationSeconds),
                            Duration.ofSeconds(stallStartSeconds),
                            Duration.ofSeconds(stallSeconds),
                            Duration.ofSeconds(baselineSeconds))
                    .run(benchmark);
        }
    }

    @Command(name = "failover", description = "Time a primary's death, with its disk lost, until its shard pays again.")
    static final class FailoverCommand extends BenchmarkCommand {
        @Option(
                names = "--gap",
                paramLabel = "N",
                defaultValue = "50000",
                description = "Payouts in each gap. Default: ${DEFAULT-VALUE}.")
        int gapSize;

        @Option(names = "--region", description = "Destroy the primaries' whole region.")
        boolean region;

        @Option(names = "--no-burst", description = "Let the steady load fill the gap, instead of one payroll.")
        boolean noBurst;

        @Option(
                names = "--crash",
                description = "Kill the process on a live host, which closes its connections. Default: a silent death.")
        boolean crash;

        @Option(
                names = "--second-death",
                paramLabel = "S",
                description =
                        "Destroy the next primary too, this many seconds after the first, with a gap of the same size.")
        @Nullable
        Integer secondDeathSeconds;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new FailoverBenchmark(
                            gapSize,
                            region,
                            !noBurst,
                            crash ? Death.RESET : Death.SILENT,
                            Optional.ofNullable(secondDeathSeconds).map(Duration::ofSeconds))
                    .run(benchmark);
        }

        @Override
        public Integer call() throws IOException {
            if (gapSize < 0) {
                throw new CommandException("--gap must be at least 0, was " + gapSize);
            }
            if (secondDeathSeconds != null && (region || noBurst)) {
                throw new CommandException("--second-death cannot be combined with --region or --no-burst");
            }
            traffic.retryUnansweredReads = region;
            return super.call();
        }
    }

    @Command(name = "catch-up", description = "Time a stalled or new standby until it is current.")
    static final class CatchUpCommand extends BenchmarkCommand {
        @Option(
                names = "--behind",
                paramLabel = "S",
                defaultValue = "180",
                description = "Seconds of the stall. Default: ${DEFAULT-VALUE}.")
        int stallSeconds;

        @Option(
                names = "--new-standby",
                description = "Start the standby from an empty disk instead. Use it with --preload.")
        boolean newStandby;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new CatchUpBenchmark(Duration.ofSeconds(stallSeconds), newStandby).run(benchmark);
        }
    }

    @Command(name = "drain", description = "Measure the rate at which a backlog reaches the provider.")
    static final class DrainCommand extends BenchmarkCommand {
        @Option(
                names = "--backlog",
                paramLabel = "N",
                defaultValue = "500000",
                description = "Payouts in each round. Default: ${DEFAULT-VALUE}.")
        int backlogSize;

        @Option(names = "--rounds", paramLabel = "N", defaultValue = "3", description = "Default: ${DEFAULT-VALUE}.")
        int roundCount;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new DrainBenchmark(backlogSize, roundCount).run(benchmark);
        }
    }

    @Command(
            name = "gateway-death",
            description = "Kill the sending gateway repeatedly, and count the payouts left uncertain and unsent.")
    static final class GatewayDeathCommand extends BenchmarkCommand {
        @Option(names = "--deaths", paramLabel = "N", defaultValue = "100", description = "Default: ${DEFAULT-VALUE}.")
        int deathCount;

        @Option(
                names = "--backlog",
                paramLabel = "N",
                description = "Kill it while it delivers a backlog of this size. Default: none.")
        int backlogSize;

        @Option(names = "--site", description = "Kill the gateway's whole site.")
        boolean wholeSite;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new GatewayDeathBenchmark(deathCount, backlogSize, wholeSite, seed).run(benchmark);
        }
    }

    @Command(name = "overhead", description = "Compare latencies without and with another command, such as a backup.")
    static final class OverheadCommand extends BenchmarkCommand {
        @Option(
                names = "--baseline-for",
                paramLabel = "S",
                defaultValue = "20",
                description = "Seconds of load before each execution of COMMAND. Default: ${DEFAULT-VALUE}.")
        int baselineSeconds;

        @Option(names = "--rounds", paramLabel = "N", defaultValue = "3", description = "Default: ${DEFAULT-VALUE}.")
        int roundCount;

        @Parameters(paramLabel = "COMMAND", arity = "1..*", description = "A program and its arguments, after --.")
        List<String> command;

        @Override
        BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
            return new OverheadBenchmark(command, Duration.ofSeconds(baselineSeconds), roundCount).run(benchmark);
        }
    }

    @Command(
            name = "check",
            description = "Merge the --output directories of one run's generators, and check their histories together.")
    static final class CheckCommand implements Callable<Integer> {
        @Mixin
        TargetOptions target;

        @Mixin
        Output output;

        @Option(names = "--csv", paramLabel = "F", description = "Write the merged time series to this file.")
        @Nullable
        Path csvFile;

        @Parameters(paramLabel = "OUTPUT", arity = "1..*", description = "Each generator's --output directory.")
        List<Path> directories;

        @Override
        public Integer call() throws IOException {
            ClusterEndpoints endpoints = target.readEndpoints();
            List<SavedRun> runs = new ArrayList<>();
            for (Path directory : directories) {
                runs.add(SavedRun.read(directory));
            }
            BenchmarkReport report = SavedRun.checkAll(runs, endpoints, target.createCheckOptions(), csvFile);
            output.printResult(report, report.format());
            return report.isPassed() ? 0 : 1;
        }
    }
}
