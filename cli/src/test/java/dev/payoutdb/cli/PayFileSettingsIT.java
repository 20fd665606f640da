package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import org.junit.jupiter.api.Test;

/** Every earlier file is older than the duplicate window, and every file needs a control total. */
class PayFileSettingsIT extends AbstractPayFileTest {
    private static final String ONE_ROW = "--expect-count=1";

    @Override
    ClusterOptions configureCluster(ClusterOptions options) {
        return options.setShardCount(1)
                .putSetting(Setting.DUPLICATE_WINDOW_MS, 0)
                .putSetting(Setting.REQUIRE_CONTROL_TOTAL, 1);
    }

    @Test
    void refusesFileThatIsCutBetweenRows() {
        assertThat(payRows(5, "jan-1,w1,9.50", "--pay-run=~jan").errorOutput()).contains("--expect-count");
        payRows(5, "jan-1,w1,9.50");
        payRows(5, "jan-1,w1,9.50", "--pay-run=~jan", "--expect-count=2");
        assertWages("");
        payRows(0, "jan-1,w1,9.50 jan-2,w2,8.00", "--pay-run=~jan", "--expect-count=2");
    }

    @Test
    void paysEqualWagesOfTheNextMonthOnlyWithAPeriod() {
        payRows(0, "jan-1,w1,9.50", "--pay-run=~jan", ONE_ROW);
        assertRefusal("repeated_wage", "--period", "feb-1,w1,9.50", "--pay-run=~feb", ONE_ROW);
        payRows(0, "feb-1,w1,9.50", "--pay-run=~feb", FEBRUARY, ONE_ROW);
        assertWages("w1=9.50 w1=9.50");
    }

    @Test
    void refusesRespelledKeyRepeatedPeriodAndRepeatedRowAfterTheWindow() {
        payRows(0, "jan-00417,00417,9.50", "--pay-run=~jan", JANUARY, ONE_ROW);
        assertRefusal("respelled_key", "~jan-00417", "JAN-417,417@00417,9.50", ONE_ROW);
        assertRefusal("repeated_wage", "~jan", "again,00417,9.75", "--pay-run=~again", JANUARY, ONE_ROW);
        assertRefusal("repeated_wage", "~first", "first,w2,9.50 copy,w2,9.50", "--expect-count=2");
    }

    @Test
    void refusesUndeclaredCorrectionAfterTheWindow() {
        payRows(0, "wrong,w1,9.50", "--pay-run=~wrong", ONE_ROW, "--wait");
        runCommand(4, "pay-run", "cancel", "~wrong", "--reason=test", "--yes");
        assertRefusal("cancelled_run", "~wrong", "fixed,w1,9.75", ONE_ROW);
        payRows(0, "next,w1,9.50", "--close-run=~wrong", FEBRUARY, ONE_ROW);
    }
}
