package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.model.Health;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.topology.Setting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The bank omits a receipt from its log, changes an old one, or deletes a return. */
class BankLogIT extends AbstractCommandTest {
    @Test
    void reportsAnUnloggedReceiptAndAChangedEntry() throws IOException {
        startCluster(
                createOptions()
                        .putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 500)
                        .putProviderSetting("max_page_size", "2")
                        .putProviderSetting("unlogged_key", "\"unlogged\""),
                "east");
        for (String key : List.of("changed", "first", "second", "unlogged", "third")) {
            client.openSession().submitPayout(new PayoutRequest(key, key, 100, "USD", DESTINATION));
            waitUntilState(key, PayoutState.PAID);
        }

        await().atMost(TIMEOUT).until(() -> listConditionCodes().contains("receipts_missing"));
        runCommand(ExitCodes.ATTENTION, "status");
        assertThat(runCommand(0, "receipts", "list", "--json").output().lines())
                .singleElement()
                .asString()
                .contains("\"missing\"", "\"unlogged\"");
        runCommand(0, "receipts", "accept", "--reason", "The bank has confirmed the payment", "--yes");
        await().atMost(TIMEOUT).until(() -> !listConditionCodes().contains("receipts_missing"));

        cluster.createProviderApi()
                .put("/v1/settings", Map.of("changed_key", "changed"))
                .requireSuccess();

        await().atMost(TIMEOUT).until(() -> readPayout("changed").conflict());
        assertThat(runCommand(ExitCodes.ATTENTION, "audit", "--json")
                        .parseJson()
                        .findValuesAsText("idempotency_key"))
                .containsExactly("changed");
    }

    @Test
    void reissuesOnlyThePayoutWhoseReturnTheBankStillShows() throws IOException {
        // Without the rereading, only the replacement makes the shard ask the bank.
        startCluster(
                createOptions()
                        .putSetting(Setting.RECEIPT_LOG_INTERVAL_MS, 500)
                        .putSetting(Setting.RETURN_PERIOD_MS, 0),
                "east");
        List<String> keys = List.of("deleted", "kept");
        for (String key : keys) {
            client.openSession().submitPayout(new PayoutRequest(key, key, 100, "USD", DESTINATION));
            waitUntilState(key, PayoutState.PAID);
        }
        cluster.createProviderApi()
                .post("/v1/returns", Map.of("idempotency_keys", keys))
                .requireSuccess();
        keys.forEach(key -> waitUntilState(key, PayoutState.DECLINED));
        cluster.createProviderApi()
                .put("/v1/settings", Map.of("deleted_return_key", "deleted"))
                .requireSuccess();

        keys.forEach(key -> runCommand("reissue", key, "--yes"));

        waitUntilState(Reissues.deriveKey("kept"), PayoutState.PAID);
        await().atMost(TIMEOUT).until(() -> readPayout("deleted").conflict());
        assertThat(readPayout(Reissues.deriveKey("deleted")).state()).isEqualTo(PayoutState.CANCELLED);
        assertThat(runCommand(0, "payout", "deleted", "--json").output()).contains("no longer shows");
    }

    private void waitUntilState(String key, PayoutState state) {
        await().atMost(TIMEOUT)
                .until(() ->
                        client.openSession().findPayout(key).map(Payout::state).equals(Optional.of(state)));
    }

    private Payout readPayout(String key) {
        return client.openSession().findPayout(key).orElseThrow();
    }

    private List<String> listConditionCodes() {
        return client.createOperatorClient().getHealth().conditions().stream()
                .map(Health.Condition::code)
                .toList();
    }
}
