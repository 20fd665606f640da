package dev.payoutdb.cli.bench;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.bench.Benchmark;
import dev.payoutdb.testbed.bench.BenchmarkReport;
import dev.payoutdb.testbed.bench.PartialFailureBenchmark;
import dev.payoutdb.testbed.chaos.PartialFault;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "partial-failure",
        description =
                "Slow or partly cut off processes, and time the recovery of shard 0 and the effect on the others.")
final class PartialFailureCommand extends BenchmarkCommand {
    @Option(
            names = "--fault",
            paramLabel = "F",
            split = ",",
            defaultValue =
                    "cut:primary:router-east,cut:primary:routers,cut:primary:gateways,slow-disk:primary,slow-network:primary,slow-process:primary",
            description =
                    "slow-disk:A, slow-process:A, slow-network:A, lossy-network:A, cut:A:B or cut-one-way:A:B. A and B are a process, a site, primary, followers, witnesses, gateways, routers or coordinators. Default: ${DEFAULT-VALUE}.")
    List<String> faults = new ArrayList<>();

    @Option(
            names = "--rounds",
            paramLabel = "N",
            defaultValue = "1",
            description = "Runs of each fault. Default: ${DEFAULT-VALUE}.")
    int roundCount;

    @Option(
            names = "--fault-for",
            paramLabel = "S",
            defaultValue = "12",
            description = "Seconds of each fault. Default: ${DEFAULT-VALUE}.")
    int faultSeconds;

    @Option(
            names = "--rest-for",
            paramLabel = "S",
            defaultValue = "10",
            description = "Seconds without a fault before each. Default: ${DEFAULT-VALUE}.")
    int restSeconds;

    @Option(
            names = "--gap",
            paramLabel = "N",
            description = "Payouts that every follower lacks when a fault starts. Default: 0.")
    int gapSize;

    @Option(
            names = "--no-fail-back",
            description = "Leave the primaries where they are after each fault. 'primary' still means node-0-0.")
    boolean noFailBack;

    private List<PartialFault> parsedFaults = List.of();

    @Override
    BenchmarkReport runBenchmark(Benchmark benchmark) throws IOException {
        return new PartialFailureBenchmark(
                        parsedFaults,
                        Duration.ofSeconds(faultSeconds),
                        Duration.ofSeconds(restSeconds),
                        gapSize,
                        !noFailBack)
                .run(benchmark);
    }

    @Override
    public Integer call() throws IOException {
        if (roundCount < 1 || faultSeconds < 1 || restSeconds < 1 || gapSize < 0) {
            throw new CommandException("--rounds, --fault-for and --rest-for must be at least 1, and --gap at least 0");
        }
        try {
            parsedFaults = Collections.nCopies(roundCount, faults).stream()
                    .flatMap(List::stream)
                    .map(PartialFault::parse)
                    .toList();
        } catch (IllegalArgumentException exception) {
            throw new CommandException("Invalid --fault: " + exception.getMessage());
        }
        return super.call();
    }
}
