package dev.payoutdb.testbed.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.history.Tally;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short version of {@code payoutdb chaos}. */
class ChaosIT {
    @Test
    void keepsEveryPromiseUnderRandomFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory)
            throws IOException {
        ChaosRun.Options options = new ChaosRun.Options(1, 8, Duration.ofMinutes(5), List.of(Fault.values()), false);
        try (LocalCluster cluster = LocalCluster.up(new ClusterOptions(directory)
                .setShardCount(2)
                .putSetting(Setting.RETURN_DELAY_MS, Setting.RETURN_DELAY_MS.getDefaultValue())
                .applyShortRunSettings())) {
            ChaosReport report = new ChaosRun(cluster, options, System.out::println).run();

            assertThat(report.isPassed())
                    .as("logs in %s%n%s", directory, report.format())
                    .isTrue();
            assertThat(report.getTotal().failoverCount()).isGreaterThanOrEqualTo(options.failoverCount());
            assertThat(report.getTotal().gapEntryCount()).isPositive();
            assertThat(report.verdict().getCount(Tally.CHECKED_READS)).isGreaterThan(1000);
        }
    }
}
