package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.core.session.SessionToken;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputRulesIT extends AbstractCommandTest {
    private static final String HEADER =
            "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name\n";

    @Test
    void refusesInputThatWouldPayWrongly() throws IOException {
        startCluster(createOptions(), "east");
        checkRefusalLeavesKeyUnused();
        checkFutureTokens();
        checkOtherSpellingOfPaidKey();
    }

    private void checkRefusalLeavesKeyUnused() {
        Session session = client.openSession();
        assertThatThrownBy(() -> session.submitPayout(new PayoutRequest("k ", "w1", 100, "USD", DESTINATION)))
                .hasMessageStartingWith("invalid_request: idempotency_key must not start or end with a space");
        List<Result> results = session.submitPayouts(List.of(
                new PayoutRequest("k", "mistyped", 9_000_000_000_000_000L, "USD", DESTINATION),
                new PayoutRequest("k", "w1", 100, "DEM", DESTINATION),
                new PayoutRequest("k", "w1", 100, "USD", DESTINATION)));
        assertThat(results.subList(0, 2))
                .allMatch(result -> result.error().outcome() == Outcome.NOT_COMMITTED)
                .map(result -> result.error().field())
                .containsExactly("amount_minor", "currency");
        assertThat(results.getLast().getOrThrow().replayed()).isFalse();
    }

    private void checkFutureTokens() throws IOException {
        Payout.Commit commit =
                client.openSession().findPayout("k").orElseThrow().commit();
        SessionToken empty = SessionToken.createEmpty(new ObjectMapper()
                .readTree(cluster.getDirectory().resolve("topology.json").toFile())
                .get("cluster_id")
                .asText());
        for (SessionToken token :
                List.of(empty.advance(0, commit.epoch(), 1_000_000), empty.advance(0, commit.epoch() + 50, 1))) {
            Session session = client.openSession(token.encode());
            assertThatThrownBy(() -> session.findPayout("k")).hasMessageStartingWith("invalid_token");
            assertThatThrownBy(() -> session.submitPayout(new PayoutRequest("later", "w1", 100, "USD", DESTINATION)))
                    .hasMessageStartingWith("invalid_token");
        }
    }

    private void checkOtherSpellingOfPaidKey() throws IOException {
        runCommand(0, "pay", writePayroll("52,w52,9.50,USD,011000015,123,Ann\n"));
        assertThat(runCommand(5, "pay", writePayroll("00052,w52,9.50,USD,011000015,123,Ann\n"), "--pay-run=may")
                        .errorOutput())
                .contains("row 2: its key 00052 would pay again what the key 52 has paid");
        assertThat(client.openSession().findPayout("00052")).isEmpty();
    }

    private String writePayroll(String rows) throws IOException {
        return Files.writeString(directory.resolve("payroll.csv"), HEADER + rows)
                .toString();
    }
}
