package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The bank accepts each payout, and settles it when the test shortens its delay. */
class LaterSettlementIT extends AbstractCommandTest {
    private static final String UNREACHED_DELAY_MS = "3600000";

    private ClusterOptions createLaterSettlement() {
        return createOptions()
                .putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 500)
                .putProviderSetting("settlement_delay_ms", UNREACHED_DELAY_MS);
    }

    @Test
    void paysOnceAcrossARestoreOfSubmittedPayouts() throws IOException {
        startCluster(createLaterSettlement().putProviderSetting("masks_account_numbers", "true"), "east", "west");
        submitPayout("kept");
        Path backup = directory.resolve("backup");
        runCommand(0, "backup", "create", backup.toString());
        submitPayout("lost");
        runCommand(ExitCodes.ATTENTION, "cancel", "lost", "--reason", "too late", "--yes");
        assertThat(runCommand(0, "audit").output()).contains("SUBMITTED");

        cluster.destroy("east", "west", "central");
        restoreBackup(backup);
        List.of("kept", "lost").forEach(this::submitPayout);
        cluster.createProviderApi()
                .put(
                        "/v1/settings",
                        Map.of(
                                "settlement_delay_ms",
                                1,
                                "repeated_event_probability",
                                1,
                                "change_notice_probability",
                                1))
                .requireSuccess();

        Payout paid =
                awaitPayout("lost", payout -> payout.state() == PayoutState.PAID && payout.changeNotices() != null);
        assertThat(paid.traceNumber()).hasSize(15);
        assertThat(paid.changeNotices())
                .extracting(Payout.ChangeNotice::correctedData)
                .containsExactly("****9999");
        awaitPayout("kept", payout -> payout.state() == PayoutState.PAID);
        assertThat(runCommand(0, "audit").output()).contains("2 payouts, 2 receipts");
        assertThat(cluster.createProviderApi()
                        .get("/v1/stats")
                        .requireSuccess()
                        .get("duplicate_count")
                        .asInt())
                .isZero();
    }

    @Test
    void resolvesOneOverduePayoutAndPollsAChangingListForAnother() throws IOException {
        startCluster(
                createLaterSettlement()
                        .putSetting(Setting.SETTLEMENT_TIMEOUT_MS, 1_000)
                        .putProviderSetting("changes_entries", "true"),
                "east");
        for (String key : List.of("resolved", "late")) {
            submitPayout(key);
            awaitPayout(key, Payout::overdue);
        }
        await().atMost(TIMEOUT)
                .until(() -> runCommand("status", "--json").output().contains("settlement_overdue"));
        assertThat(runCommand(ExitCodes.ATTENTION, "uncertain", "list", "--overdue")
                        .output())
                .contains("submitted, overdue");
        assertThat(runCommand(ExitCodes.ATTENTION, "audit").output()).contains("is overdue");

        Path export = directory.resolve("overdue.csv");
        runCommand(0, "uncertain", "export", "--overdue", "--output", export.toString());
        assertThat(Files.readString(export)).contains("resolved", "late");
        Path answers = Files.writeString(
                directory.resolve("answers.csv"),
                "idempotency_key,version,resolve_as,bank_confirmation\nresolved,%d,paid,case 7\n"
                        .formatted(awaitPayout("resolved", _ -> true).version()));
        runCommand(0, "uncertain", "resolve", answers.toString(), "--reason", "The bank has confirmed it", "--yes");
        awaitPayout("resolved", payout -> payout.state() == PayoutState.PAID);
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("settlement_delay_ms", 1))
                .requireSuccess();

        awaitPayout("late", payout -> payout.state() == PayoutState.PAID);
        runCommand(0, "uncertain", "list", "--overdue");
        runCommand(0, "audit");
    }

    private void submitPayout(String key) {
        client.openSession().submitPayout(new PayoutRequest(key, key, 100, "USD", DESTINATION));
        awaitPayout(key, payout -> payout.state() == PayoutState.SUBMITTED);
    }
}
