package dev.payoutdb.server.router;

import static dev.payoutdb.server.router.ModelCluster.getError;
import static dev.payoutdb.server.router.ModelCluster.getValue;
import static dev.payoutdb.server.router.ModelCluster.withBudget;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.topology.ShardMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardHintsTest {
    private static final int KEY_COUNT = 100_000;

    private final ShardHints hints = new ShardHints(1 << 19);
    private final ModelCluster cluster = new ModelCluster();

    @Test
    void keepsNearlyAllHintsWhileAFifthOfItsSlotsAreUsed() {
        putKeys(KEY_COUNT);

        assertThat(IntStream.range(0, KEY_COUNT)
                        .filter(index -> hints.findShard("key-" + index) == index % ShardMap.BUCKET_COUNT)
                        .count())
                .isGreaterThan(KEY_COUNT * 999 / 1_000);
    }

    @Test
    void rarelyHasAHintForAnUnknownKey() {
        putKeys(KEY_COUNT);

        assertThat(IntStream.range(0, KEY_COUNT)
                        .filter(index -> hints.findShard("unknown-" + index) != ShardHints.NO_SHARD)
                        .count())
                .isLessThan(10);
    }

    @Test
    void evictsTheOldestHintOfAFullBucket() {
        ShardHints bucket = new ShardHints(8);

        IntStream.rangeClosed(0, 8).forEach(index -> bucket.putShard("key-" + index, index));

        assertThat(IntStream.rangeClosed(0, 8).map(index -> bucket.findShard("key-" + index)))
                .containsExactly(ShardHints.NO_SHARD, 1, 2, 3, 4, 5, 6, 7, 8);
    }

    @Test
    void readsNoClaimForAKeyThatItHasWrittenOrRead() {
        cluster.write(ModelCluster.NO_TOKEN, ModelCluster.createPayout("written", "account", 100));
        cluster.pay("read", "account");

        getValue(cluster.readPayout("written", withBudget(0)).result());
        assertThat(countClaimQueries()).isZero();
        getValue(cluster.readPayout("read", withBudget(0)).result());
        getValue(cluster.readPayout("read", withBudget(0)).result());
        assertThat(countClaimQueries()).isOne();
    }

    private long countClaimQueries() {
        return cluster.runtime.countMessages(message -> message.envelope().getReadRequest().getQueriesList().stream()
                .anyMatch(query -> query.getKind() == ReadQuery.Kind.CLAIM));
    }

    @Test
    void findsAPayoutDespiteAWrongShardHint() {
        cluster.pay("key", ModelCluster.createId("account", 0));
        cluster.hints.putShard("key", 1);

        getValue(cluster.readPayout("key", withBudget(0)).result());

        assertThat(cluster.hints.findShard("key")).isZero();
    }

    @Test
    void forgetsAWrongHintToAnUnavailableShard() {
        String key = ModelCluster.createId("key", 0);
        cluster.pay(key, ModelCluster.createId("account", 0));
        cluster.hints.putShard(key, 1);
        cluster.runtime.dropFilter = message -> message.envelope().getShard() == 1;

        getError(cluster.readPayout(key, withBudget(0)).result());

        getValue(cluster.readPayout(key, withBudget(0)).result());
    }

    private void putKeys(int keyCount) {
        IntStream.range(0, keyCount).forEach(index -> hints.putShard("key-" + index, index % ShardMap.BUCKET_COUNT));
    }
}
