package dev.payoutdb.cli.bench;

import dev.payoutdb.server.config.SignOffPolicy;
import dev.payoutdb.testbed.chaos.ChaosReport;
import dev.payoutdb.testbed.chaos.ChaosRun;
import dev.payoutdb.testbed.chaos.Fault;
import dev.payoutdb.testbed.cluster.Rail;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Runs the real-process fault test. */
@Command(
        name = "chaos",
        description =
                "Inject seeded random faults into a new local cluster under load, and check every promise. Exits with 1 on a violation, a stall or a crash.")
public final class ChaosCommand implements Callable<Integer> {
    @Mixin
    NewClusterOptions newCluster;

    @Mixin
    Output output;

    @Option(names = "--seed", description = "Fixes the sequence of faults. Default: the time.")
    long seed = System.currentTimeMillis() / 1000;

    @Option(
            names = "--failovers",
            paramLabel = "N",
            defaultValue = "20",
            description = "End after this many failovers. Default: ${DEFAULT-VALUE}.")
    int failoverCount;

    @Option(
            names = "--max-duration",
            paramLabel = "S",
            defaultValue = "1800",
            description = "Start no fault after this many seconds. Default: ${DEFAULT-VALUE}.")
    int maxDurationSeconds;

    @Option(
            names = "--faults",
            paramLabel = "FAULT",
            split = ",",
            description = "Inject only these, of: ${COMPLETION-CANDIDATES}.")
    List<Fault> faults = List.of(Fault.values());

    @Option(
            names = "--sign-off",
            paramLabel = "auto|manual",
            description =
                    "With manual, each ledger is signed off after 1.5 s, which tests the fence for longer. Default: auto.")
    private SignOffPolicy signOff = SignOffPolicy.AUTO;

    @Option(names = "--large-payouts", description = "Send payouts of about 8 KiB, the maximum size.")
    boolean hasLargePayouts;

    @Option(
            names = "--rail",
            paramLabel = "http|nacha",
            description = "With nacha, the simulated bank takes ACH files over SFTP. Default: http.")
    Rail rail = Rail.HTTP;

    @Override
    public Integer call() throws IOException {
        ChaosRun.Options options = new ChaosRun.Options(
                seed, failoverCount, Duration.ofSeconds(maxDurationSeconds), faults, hasLargePayouts);
        newCluster.rail = rail;
        ChaosReport report = newCluster.runOnNewCluster(
                signOff == SignOffPolicy.MANUAL,
                cluster -> new ChaosRun(cluster, options, Output::logProgress).run(),
                ChaosReport::isPassed);
        output.printResult(report, report.format());
        return report.isPassed() ? 0 : 1;
    }
}
