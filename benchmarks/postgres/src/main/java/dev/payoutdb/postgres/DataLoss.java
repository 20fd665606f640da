package dev.payoutdb.postgres;

import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ApiClient;
import dev.payoutdb.testbed.history.History;
import dev.payoutdb.testbed.load.LoadGenerator;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Destroys PostgreSQL's primary under load while its replication is stalled, and counts what the standby lacks. */
final class DataLoss {
    private static final int PAYOUTS_PER_SECOND = 12_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(2);

    private DataLoss() {}

    static String measure(PostgresDeployment deployment, LoadGenerator generator, int accountCount, int gapSize)
            throws IOException {
        PostgresCluster cluster = deployment.getCluster();
        History history = generator.getHistory();
        generator.start(Workload.BATCHED_PAYOUTS.createProfile(PAYOUTS_PER_SECOND, accountCount, TIMEOUT));
        Polling.sleep(Duration.ofSeconds(5));
        cluster.stallReplication();
        int lastIndex = history.getPayoutCount() + gapSize;
        Polling.waitUntil(
                "the gap is acknowledged",
                TIMEOUT,
                Duration.ofMillis(5),
                () -> history.getPayoutCount() > lastIndex && history.isAcknowledged(lastIndex));
        cluster.destroyPrimary();

        int standby = IntStream.range(1, PostgresCluster.SERVER_COUNT)
                .boxed()
                .max(Comparator.comparingLong(
                        server -> Long.parseLong(cluster.runSql(server, "SELECT pg_last_wal_receive_lsn() - '0/0'"))))
                .orElseThrow();
        cluster.runSql(standby, "SELECT pg_promote()");
        Set<String> storedKeys = cluster.runSql(standby, "SELECT idempotency_key FROM payout")
                .lines()
                .collect(Collectors.toSet());
        Set<String> receiptKeys = new HashSet<>();
        new ApiClient(deployment.getEndpoints()).forEachReceipt(receipt -> receiptKeys.add(receipt.idempotencyKey()));
        List<String> lostKeys = IntStream.range(0, history.getPayoutCount())
                .filter(history::isAcknowledged)
                .mapToObj(history.getKeySpace()::formatKey)
                .filter(key -> !storedKeys.contains(key))
                .toList();
        return "acknowledged_and_missing=%d of_which_without_receipt=%d in_outbox_but_already_paid=%d"
                .formatted(
                        lostKeys.size(),
                        lostKeys.stream()
                                .filter(key -> !receiptKeys.contains(key))
                                .count(),
                        cluster.runSql(standby, "SELECT unnest(keys) FROM outbox")
                                .lines()
                                .filter(receiptKeys::contains)
                                .count());
    }
}
