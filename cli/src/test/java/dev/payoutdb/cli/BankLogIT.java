package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.client.model.Health;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.core.topology.Setting;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** The bank omits a receipt from its log, and changes an old one. */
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
            await().atMost(TIMEOUT)
                    .until(() -> client.openSession()
                            .findPayout(key)
                            .map(Payout::state)
                            .equals(Optional.of(PayoutState.PAID)));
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

    private Payout readPayout(String key) {
        return client.openSession().findPayout(key).orElseThrow();
    }

    private List<String> listConditionCodes() {
        return client.createOperatorClient().getHealth().conditions().stream()
                .map(Health.Condition::code)
                .toList();
    }
}
