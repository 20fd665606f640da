package dev.payoutdb.cli.backup;

import com.google.common.util.concurrent.RateLimiter;
import dev.payoutdb.cli.backup.BackupManifest.ShardFile;
import dev.payoutdb.cli.support.ClientCommand;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.LocalClusterAccess;
import dev.payoutdb.cli.support.Table;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.client.OperatorClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException.UnavailableException;
import dev.payoutdb.client.model.Shard;
import dev.payoutdb.core.Release;
import dev.payoutdb.core.proto.StateHeader;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** Creates and verifies backups. */
@Command(
        name = "backup",
        description = "Back up a running cluster, or verify a backup.",
        subcommands = {BackupCommand.CreateCommand.class, BackupCommand.VerifyCommand.class})
public final class BackupCommand {
    static final int THREAD_COUNT = 4;

    private BackupCommand() {}

    private static void printManifest(BackupManifest manifest, Terminal terminal, boolean json) {
        if (json) {
            terminal.printJson(manifest);
            return;
        }
        Table table = new Table(">SHARD", ">EPOCH", ">POSITION", ">PAYOUTS", ">BYTES");
        for (ShardFile file : manifest.shards()) {
            table.addRow(
                    file.shard(),
                    file.epoch(),
                    file.position(),
                    Text.formatCount(file.payoutCount()),
                    Text.formatCount(file.sizeBytes()));
        }
        terminal.printTable(table);
        terminal.printLine("Verified backup %s of cluster %s, begun at %s, with %s payouts. It is complete up to %s."
                .formatted(
                        manifest.id(),
                        manifest.clusterId(),
                        Text.formatTime(Instant.ofEpochMilli(manifest.createdAtMs())),
                        Text.formatCount(manifest.shards().stream()
                                .mapToLong(ShardFile::payoutCount)
                                .sum()),
                        manifest.describeRecoveryPoint()));
    }

    @Command(
            name = "create",
            description =
                    "Copy every shard from a follower, and verify the copy. It needs a credential with the role backup.")
    static final class CreateCommand extends ClientCommand {
        private static final int MAX_ATTEMPTS_PER_SHARD = 5;
        private static final Duration RETRY_DELAY = Duration.ofSeconds(2);

        private record CopiedShard(String clusterId, ShardFile file) {}

        @Parameters(paramLabel = "DIRECTORY", description = "A new directory for this backup.")
        Path outputDirectory;

        @Option(
                names = "--max-rate",
                paramLabel = "MIB",
                description =
                        "MiB read each second, from all shards together. Default: enough for about 2 hours, and at least 10.")
        @Nullable
        Integer maxMebibytesPerSecond;

        @Option(
                names = "--max-staleness",
                paramLabel = "S",
                defaultValue = "" + BackupManifest.DEFAULT_MAX_STALENESS_SECONDS,
                description = "Seconds that a follower may lag. Default: ${DEFAULT-VALUE}.")
        int maxStalenessSeconds;

        @Override
        protected boolean isLongRunning() {
            return true;
        }

        @Override
        public Integer call() throws IOException, InterruptedException {
            checkUsage(maxMebibytesPerSecond == null || maxMebibytesPerSecond >= 1, "--max-rate must be at least 1");
            checkUsage(maxStalenessSeconds >= 5, "--max-staleness must be at least 5");
            BackupDirectory backup = new BackupDirectory(outputDirectory);
            try (PayoutdbClient client = new PayoutdbClient(createClientOptions(LocalClusterAccess::backupToken));
                    Closeable _ = backup.lockForWriting()) {
                printManifest(writeBackup(client.createOperatorClient(), backup), getTerminal(), json);
            }
            return ExitCodes.OK;
        }

        private BackupManifest writeBackup(OperatorClient operator, BackupDirectory backup)
                throws IOException, InterruptedException {
            long createdAtMs = System.currentTimeMillis();
            List<Shard> sourceShards = operator.listShards();
            int defaultRate = BackupRate.computeMebibytesPerSecond(
                    sourceShards.size(),
                    sourceShards.stream()
                            .map(Shard::payoutCount)
                            .filter(Objects::nonNull)
                            .toList());
            double mebibytesPerSecond = maxMebibytesPerSecond == null ? defaultRate : maxMebibytesPerSecond;
            RateLimiter limiter = RateLimiter.create(Math.scalb(mebibytesPerSecond, 20));
            List<CopiedShard> shards = Tasks.runAll(
                    sourceShards,
                    BackupRate.computeStreamCount(defaultRate),
                    shard -> copyShard(operator, shard.shard(), backup, limiter));
            BackupManifest manifest = new BackupManifest(
                    BackupManifest.FORMAT_VERSION,
                    UUID.randomUUID().toString(),
                    shards.getFirst().clusterId(),
                    Release.VERSION,
                    createdAtMs,
                    1_000L * maxStalenessSeconds,
                    shards.stream().map(CopiedShard::file).toList(),
                    operator.listRevokedTokenHashes());
            backup.writeManifest(manifest);
            return manifest;
        }

        /** The client has already retried for the retry timeout, so a failure is final. */
        private InputStream openShard(OperatorClient operator, int shard) {
            try {
                return operator.openBackup(shard, Duration.ofSeconds(maxStalenessSeconds));
            } catch (UnavailableException e) {
                throw new CommandException(
                        ExitCodes.UNAVAILABLE,
                        "The backup is not finished, because shard %d cannot be read (%s). See payoutdb status --nodes. If its followers lag, wait for them or raise --max-staleness."
                                .formatted(shard, e.getMessage()));
            }
        }

        /** A copy that breaks off, as when its follower dies, starts again from the first row. */
        private CopiedShard copyShard(OperatorClient operator, int shard, BackupDirectory backup, RateLimiter limiter)
                throws InterruptedException {
            for (int attempt = 1; ; attempt++) {
                try (InputStream rows = openShard(operator, shard)) {
                    backup.writeShard(shard, rows, limiter);
                    StateHeader header = backup.readHeader(shard);
                    return new CopiedShard(header.getClusterId(), backup.describeShard(shard, header));
                } catch (IOException | UnavailableException e) {
                    String message = "Attempt %d to copy shard %d failed: %s".formatted(attempt, shard, e);
                    if (attempt == MAX_ATTEMPTS_PER_SHARD) {
                        throw new CommandException(message + ". The backup is not finished.", e);
                    }
                    getTerminal().printNote(message);
                    Thread.sleep(RETRY_DELAY);
                }
            }
        }
    }

    @Command(name = "verify", description = "Check a backup's checksums, and read all its rows. It needs no cluster.")
    static final class VerifyCommand implements Callable<Integer> {
        @Spec
        CommandSpec spec;

        @Parameters(paramLabel = "DIRECTORY")
        Path backupDirectory;

        @Option(names = "--json", description = "Print JSON instead of a table.")
        boolean json;

        @Override
        public Integer call() throws IOException, InterruptedException {
            BackupDirectory backup = new BackupDirectory(backupDirectory);
            BackupManifest manifest = backup.readManifest();
            Tasks.runAll(
                    IntStream.range(0, manifest.shards().size()).boxed().toList(),
                    THREAD_COUNT,
                    shard -> backup.verifyShard(manifest, shard));
            printManifest(manifest, new Terminal(spec.commandLine()), json);
            return ExitCodes.OK;
        }
    }
}
