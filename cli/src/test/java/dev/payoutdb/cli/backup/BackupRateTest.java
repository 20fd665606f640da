package dev.payoutdb.cli.backup;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BackupRateTest {
    @ParameterizedTest(name = "{0} shards of {1} payouts, and {2} without a count")
    @CsvSource({"2, 750000, 0, 10", "0, 0, 3, 10", "40, 54000000, 0, 215", "10, 54000000, 30, 215"})
    void growsWithThePayouts(int shardCount, long payoutCount, int unknownCount, int expectedRate) {
        assertThat(BackupRate.computeMebibytesPerSecond(
                        shardCount + unknownCount, Collections.nCopies(shardCount, payoutCount)))
                .isEqualTo(expectedRate);
    }

    @ParameterizedTest(name = "{0} MiB a second")
    @CsvSource({"10, 4", "215, 11", "1000, 16"})
    void copiesMoreShardsAtOnceForAHigherRate(int rate, int expectedStreamCount) {
        assertThat(BackupRate.computeStreamCount(rate)).isEqualTo(expectedStreamCount);
    }
}
