package dev.payoutdb.cli;

import static org.awaitility.Awaitility.await;

import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Shard;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs commands and the SDK against one shard of real processes. A failed test keeps its directory. */
abstract class AbstractCommandTest {
    static final Duration TIMEOUT = Duration.ofMinutes(2);
    static final Destination DESTINATION = new Destination("011000015", "000123456789", "Zoë Example");

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    LocalCluster cluster;
    PayoutdbClient client;

    @AfterEach
    void stopCluster() {
        try (LocalCluster _ = cluster) {
            if (client != null) {
                client.close();
            }
        }
    }

    ClusterOptions createOptions() {
        return new ClusterOptions(directory.resolve("cluster"))
                .applyShortRunSettings()
                .setShardCount(1);
    }

    /** Starts the cluster, and a client that uses the routers of {@code sites} in this order. */
    void startCluster(ClusterOptions options, String... sites) {
        cluster = LocalCluster.up(options);
        ClusterFile file = cluster.getClusterFile();
        client = new PayoutdbClient(new ClientOptions(
                Stream.of(sites).map(file::getApiUrl).map(URI::create).toList(), file.operatorToken()));
    }

    void awaitShard(Predicate<Shard> condition) {
        await().atMost(TIMEOUT)
                .until(() -> client.createOperatorClient().listShards().getFirst(), condition);
    }

    CommandRun runCommand(int expectedExitCode, String... arguments) {
        return runCommand(arguments).expectExit(expectedExitCode);
    }

    CommandRun runCommand(String... arguments) {
        return CommandRun.run(Stream.concat(
                        Stream.of(arguments),
                        Stream.of("--dir", cluster.getDirectory().toString()))
                .toArray(String[]::new));
    }

    Payout awaitPayout(String key, Predicate<Payout> condition) {
        return await().atMost(TIMEOUT)
                .until(
                        () -> client.openSession()
                                .withMaxStaleness(Duration.ZERO)
                                .findPayout(key),
                        found -> found.filter(condition).isPresent())
                .orElseThrow();
    }

    /** Restores a cluster of one shard whose sites are destroyed, and resumes its payments. */
    void restoreBackup(Path backup) {
        runCommand(0, "restore", backup.toString());
        cluster.start("east", "west", "central");
        List<GapLedger> ledgers = await().atMost(TIMEOUT)
                .ignoreExceptions()
                .until(
                        () -> client.createOperatorClient().listLedgers(null).stream()
                                .filter(ledger -> ledger.forced() != null)
                                .toList(),
                        found -> !found.isEmpty());
        for (GapLedger ledger : ledgers) {
            runCommand(0, "ledger", "confirm-fence", ledger.id(), "--reason", "all gateways are destroyed", "--yes");
            await().atMost(TIMEOUT)
                    .until(() -> runCommand("ledger", "sign-off", ledger.id(), "--reason", "reviewed")
                                    .exitCode()
                            == 0);
        }
        runCommand(0, "outbox", "resume", "--all", "--confirm-undelivered", "--reason", "no order was lost");
    }
}
