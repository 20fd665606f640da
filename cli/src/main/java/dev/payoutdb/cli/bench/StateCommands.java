package dev.payoutdb.cli.bench;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.testbed.bench.state.ShardFiller;
import dev.payoutdb.testbed.bench.state.StateBenchmark;
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that apply a synthetic log to a node's state, without a running cluster. */
final class StateCommands {
    private StateCommands() {}

    /** The size and the keys of the log. */
    static final class LogOptions {
        private static final int MIN_PAYOUT_COUNT = 2_000;

        @Option(
                names = "--payouts",
                paramLabel = "N",
                defaultValue = "3000000",
                description = "Default: ${DEFAULT-VALUE}.")
        long payoutCount;

        @Option(
                names = "--accounts",
                paramLabel = "N",
                defaultValue = "750000",
                description = "Default: ${DEFAULT-VALUE}.")
        int accountCount;

        @Option(
                names = "--random-keys",
                description = "Use UUIDs as keys, instead of a pay run's ID and a line number.")
        boolean hasRandomKeys;

        void checkCounts() {
            checkMinimum("--payouts", payoutCount, MIN_PAYOUT_COUNT);
            checkMinimum("--accounts", accountCount, 1);
        }
    }

    private static void checkMinimum(String option, long value, long minimum) {
        if (value < minimum) {
            throw new CommandException("%s must be at least %d, was %d".formatted(option, minimum, value));
        }
    }

    @Command(
            name = "state",
            description = "Measure one follower's state alone: applying payouts and gaps, and lookups.")
    static final class StateCommand implements Callable<Integer> {
        @Mixin
        LogOptions log;

        @Mixin
        Output output;

        @Option(
                names = "--gap",
                paramLabel = "N",
                defaultValue = "50000",
                description = "Payouts in each gap. Default: ${DEFAULT-VALUE}.")
        int gapSize;

        @Option(
                names = "--lookups",
                paramLabel = "N",
                defaultValue = "200000",
                description = "Default: ${DEFAULT-VALUE}.")
        int lookupCount;

        @Option(names = "--rocksdb-only", description = "Measure the store of row_files_enabled=false.")
        boolean usesOnlyRocksDb;

        @Override
        public Integer call() throws IOException {
            log.checkCounts();
            checkMinimum("--gap", gapSize, 1);
            checkMinimum("--lookups", lookupCount, 1);
            Path directory = Files.createTempDirectory("payoutdb-state-");
            try {
                Map<String, Double> figures = new StateBenchmark(
                                log.payoutCount,
                                log.accountCount,
                                log.hasRandomKeys,
                                gapSize,
                                lookupCount,
                                !usesOnlyRocksDb)
                        .run(directory);
                output.printResult(
                        figures,
                        figures.entrySet().stream()
                                .map(figure -> "%-26s %9.2f%n".formatted(figure.getKey(), figure.getValue()))
                                .collect(Collectors.joining()));
            } finally {
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
            return 0;
        }
    }

    @Command(
            name = "fill",
            description = "Add paid payouts to a stopped local cluster of one shard, until it has --payouts.")
    static final class FillCommand implements Callable<Integer> {
        @Mixin
        LogOptions log;

        @Option(names = "--dir", paramLabel = "D", required = true, description = "The cluster's directory.")
        Path directory;

        @Override
        public Integer call() throws IOException {
            log.checkCounts();
            LocalCluster cluster = LocalCluster.attach(directory);
            if (cluster.getClusterFile().processes().stream().anyMatch(process -> cluster.isRunning(process.name()))) {
                throw new CommandException(
                        "The cluster is running. Stop it with: payoutdb cluster down --dir " + directory);
            }
            new ShardFiller(log.payoutCount, log.accountCount, log.hasRandomKeys, Output::logProgress)
                    .fillCluster(new ClusterDirectory(directory));
            return 0;
        }
    }
}
