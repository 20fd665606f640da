package dev.payoutdb.simulation.scenarios;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.external.BankFaults;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A bank returns from an outage with a small quota, for which the read of its log competes with lookups. */
class BankQuotaTest extends Scenario {
    private static final long SEED = 2;
    private static final int SHARD_COUNT = 5;
    private static final int PAGE_COUNT = 80;
    private static final long LAG_BOUND_MS = 10_000;

    private List<String> writeToEachShard() {
        return IntStream.range(0, SHARD_COUNT)
                .mapToObj(shard -> write(createSession(), clients.createRequest(shard, shard)))
                .toList();
    }

    @ParameterizedTest
    @ValueSource(doubles = {2.4, 10})
    void readsTheLogAndSendsAgainWithinTheQuota(double requestsPerSecond) {
        start(
                SEED,
                new ClusterConfig()
                        .setShardCount(SHARD_COUNT)
                        .setBankPageSize(1)
                        .set(Setting.RECEIPT_LAG_BOUND_MS, LAG_BOUND_MS));
        for (int count = 0; count < PAGE_COUNT / SHARD_COUNT; count++) {
            awaitReceipts(writeToEachShard());
        }
        // Each shard goes on looking up the payout that this leaves uncertain.
        bank.setFaults(BankFaults.createLostRequests());
        writeToEachShard();
        cluster.runFor(200);
        setBankConnected(false);
        cluster.runFor(2_000);
        List<String> keys = writeToEachShard();
        cluster.runFor(10_000);

        bank.clearFaults();
        bank.setQuota(requestsPerSecond);

        // One read of the log takes about 50 s at the lowest quota, and the outage and the trial payout each need their
        // own.
        cluster.runUntil(
                "a payout is sent", 420_000, () -> keys.stream().anyMatch(key -> bank.findReceipt(key) != null));
        bank.setQuota(0);
    }
}
