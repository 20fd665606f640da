package dev.payoutdb.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.client.model.Shard;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupRateTest {
    @ParameterizedTest(name = "{0} shards of {1} payouts, and {2} without a count")
    @CsvSource({"2, 750000, 0, 10", "0, 0, 3, 10", "40, 54000000, 0, 115", "10, 54000000, 30, 115"})
    void growsWithThePayouts(int shardCount, long payoutCount, int unknownCount, int expectedRate) {
        List<Shard> shards = new ArrayList<>(Collections.nCopies(shardCount, createShard(payoutCount)));
        shards.addAll(Collections.nCopies(unknownCount, createShard(null)));

        assertThat(BackupRate.computeMebibytesPerSecond(shards)).isEqualTo(expectedRate);
    }

    private static Shard createShard(@Nullable Long payoutCount) {
        return new Shard(
                0,
                1,
                "active",
                null,
                null,
                null,
                payoutCount,
                null,
                null,
                null,
                null,
                null,
                null,
                List.of(),
                List.of(),
                List.of());
    }
}
