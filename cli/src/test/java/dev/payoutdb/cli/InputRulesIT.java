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
import dev.payoutdb.testbed.cluster.ClusterDirectory;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
        checkRewrittenAccountId();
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
                .readTree(new ClusterDirectory(cluster.getDirectory())
                        .getTopologyFile()
                        .toFile())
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

    private void checkRewrittenAccountId() throws IOException {
        String header = HEADER.replace("idempotency_key,", "");
        Path path = Files.writeString(
                directory.resolve("june.csv"),
                header + "3-12,9.50,USD,011000015,123,Ann\nw7,8.00,USD,011000015,124,Bo\n");
        assertThat(runCommand(0, "pay", path.toString(), "--pay-run=june", "--wait")
                        .output())
                .contains("2 new", "2 paid");
        String original = Files.readString(path);
        Files.writeString(path, original.replace("3-12", "12-Mar"));
        assertThat(runCommand(5, "pay", path.toString(), "--pay-run=june").errorOutput())
                .contains("row 2: ", "june:12-Mar")
                .doesNotContain("row 3");
        assertThat(client.openSession().findPayout("june:12-Mar")).isEmpty();
        Files.writeString(path, original + "w8,7.00,USD,011000015,125,Cy\n");
        assertThat(runCommand(0, "pay", path.toString(), "--pay-run=june", "--add-rows")
                        .output())
                .contains("1 new, 2 replayed");

        runCommand(0, "outbox", "pause", "--all", "--reason=test");
        assertThat(runCommand(4, "pay", path.toString(), "--pay-run=july", "--wait", "--wait-timeout=0")
                        .output())
                .contains("3 pending");
    }

    private String writePayroll(String rows) throws IOException {
        return Files.writeString(directory.resolve("payroll.csv"), HEADER + rows)
                .toString();
    }
}
