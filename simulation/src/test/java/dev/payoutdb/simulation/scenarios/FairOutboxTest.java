package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A small run behind a backlog of 20 s, at a bank that takes 200 payouts a second. */
class FairOutboxTest extends PayFileScenario {
    private static final int BACKLOG_SIZE = 4_000;
    private static final long URGENT_TIMEOUT_MS = 2_000;

    private void startSlowBank() {
        start(1, new ClusterConfig().setShardCount(1).setBankLimits(50, 4));
    }

    private List<String> submitRun(String payRunId, int rowCount) {
        List<Wage> wages = createWages(payRunId + "-", rowCount);
        for (List<Wage> page : Lists.partition(wages, 1_000)) {
            List<Result<WrittenPayout>> results = submitRows(payRunId, page.toArray(Wage[]::new));
            assertThat(results).allMatch(Result.Success.class::isInstance);
        }
        return wages.stream().map(wage -> wage.deriveKey(payRunId)).toList();
    }

    private void assertOvertakesBacklog(List<String> keys) {
        cluster.runFor(URGENT_TIMEOUT_MS);
        assertThat(keys).allMatch(key -> bank.findReceipt(key) != null);
        assertThat(bank.getReceipts()).hasSizeLessThan(BACKLOG_SIZE / 2);
    }

    @Test
    void sendsASmallRunBeforeALargeOne() {
        startSlowBank();
        submitRun("large", BACKLOG_SIZE);

        assertOvertakesBacklog(submitRun("urgent", 3));

        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getStatus()
                        .getPrimaryStatus()
                        .getOldestDueAgeMs())
                .isGreaterThan(URGENT_TIMEOUT_MS / 2);
        cluster.runFor(30_000);
        assertThat(cluster.getPrimary(0)
                        .getNode()
                        .getStatus()
                        .getPrimaryStatus()
                        .getOldestDueAgeMs())
                .isZero();
    }

    @Test
    void findsASmallRunAmidAnInheritedBacklog() {
        startSlowBank();
        setOutboxesPaused(true);
        submitRun("first", BACKLOG_SIZE / 2);
        List<String> urgentKeys = submitRun("urgent", 3);
        submitRun("last", BACKLOG_SIZE / 2);
        awaitPromotionAfter(() -> cluster.getPrimary(0).crash());
        awaitSignOff();

        operator.setOutboxPaused(0, false);
        runUntil("the first batch has arrived", () -> !bank.getReceipts().isEmpty());

        assertOvertakesBacklog(urgentKeys);
    }

    @Test
    void sendsAnOldRunWhileNewOnesExceedTheBanksRate() {
        startSlowBank();
        List<String> oldKeys = submitRun("old", 600);
        long endMs = cluster.getWorld().scheduler().getNowMs() + 20_000;
        for (int runIndex = 0; cluster.getWorld().scheduler().getNowMs() < endMs; runIndex++) {
            submitRun("new" + runIndex, 90);
            cluster.runFor(100);
        }

        assertThat(oldKeys).allMatch(key -> bank.findReceipt(key) != null);
    }
}
