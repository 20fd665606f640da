package dev.payoutdb.cli.bench;

import dev.payoutdb.cli.support.CommandException;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The benchmark of a release. */
@Command(
        name = "payday",
        description =
                "Load dated runs, release them at one instant, destroy a primary in the middle, and time the last receipt.")
final class PaydayCommand implements Callable<Integer> {
    private static final int ASSUMED_LOAD_RATE = 4_000;
    private static final int MIN_LEAD_SECONDS = 20;

    @Mixin
    NewClusterOptions newCluster;

    @Mixin
    Output output;

    @Option(names = "--payouts", paramLabel = "N", defaultValue = "300000", description = "Default: ${DEFAULT-VALUE}.")
    int payoutCount;

    @Option(
            names = "--employers",
            paramLabel = "N",
            defaultValue = "20",
            description = "They take the runs in turn. Default: ${DEFAULT-VALUE}.")
    int employerCount;

    @Option(
            names = "--run-size",
            paramLabel = "N",
            description = "The rows of every run. Default: a median of 5, and one run with 5%% of all.")
    @Nullable
    Integer runSize;

    @Option(
            names = "--lead",
            paramLabel = "S",
            description =
                    "Seconds from the start of the load until the release. Default: enough for 4,000 payouts a second.")
    @Nullable
    Integer leadSeconds;

    @Option(names = "--no-failover", description = "Destroy no primary.")
    boolean skipsFailover;

    @Option(
            names = "--seed",
            defaultValue = "1",
            description = "Fixes the sizes of the runs. Default: ${DEFAULT-VALUE}.")
    long seed;

    @Override
    public Integer call() throws IOException {
        if (payoutCount < 100 || employerCount < 1 || (runSize != null && runSize < 1)) {
            throw new CommandException("--payouts must be at least 100, and --employers and --run-size at least 1");
        }
        Duration lead = Duration.ofSeconds(
                leadSeconds != null ? leadSeconds : MIN_LEAD_SECONDS + payoutCount / ASSUMED_LOAD_RATE);
        PaydayBenchmark benchmark =
                new PaydayBenchmark(new PaydayRuns(payoutCount, runSize, seed), employerCount, lead, !skipsFailover);
        PaydayBenchmark.Report report =
                newCluster.runOnNewCluster(false, benchmark::runOn, PaydayBenchmark.Report::isPassed);
        output.printResult(report, report.format());
        return report.isPassed() ? 0 : 1;
    }
}
