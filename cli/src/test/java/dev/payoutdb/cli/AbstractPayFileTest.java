package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.client.ClientOptions;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.testbed.cluster.ClusterFile;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pays files on one cluster of two shards, which the tests of a class share. Each test has its own keys, accounts, runs and bank
 * numbers: {@code ~} in an argument stands for the test's prefix.
 *
 * <p>A row is written as {@code KEY,ACCOUNT[@WORKER],AMOUNT[,SPLIT[,REPLACES]]}, and rows are separated by spaces. The worker decides
 * the bank numbers, and is by default the account.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractPayFileTest {
    static final String JANUARY = "--period=2027-01-01..2027-01-31";
    static final String FEBRUARY = "--period=2027-02-01..2027-02-28";

    private static final String HEADER =
            "idempotency_key,account_id,amount,currency,routing_number,account_number,holder_name,split,replaces";

    private final Map<String, Integer> accountNumbersByWorker = new HashMap<>();
    private final Set<String> usedKeys = new LinkedHashSet<>();
    private int testCount;

    Path directory;
    LocalCluster cluster;
    PayoutdbClient client;

    @BeforeAll
    void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory) {
        directory = temporaryDirectory;
        cluster = LocalCluster.up(configureCluster(new ClusterOptions(directory.resolve("cluster"))
                .applyShortRunSettings()
                .setShardCount(2)));
        client = new PayoutdbClient(createClientOptions());
    }

    ClusterOptions configureCluster(ClusterOptions options) {
        return options;
    }

    ClientOptions createClientOptions() {
        ClusterFile file = cluster.getClusterFile();
        return new ClientOptions(List.of(URI.create(file.getApiUrl("east"))), file.operatorToken());
    }

    @BeforeEach
    void beginNamespace() {
        testCount++;
        usedKeys.clear();
    }

    @AfterAll
    void stopCluster() {
        try (LocalCluster _ = cluster) {
            if (client != null) {
                client.close();
            }
        }
    }

    /** The prefix has only letters, so that it changes no comparison of numbers. */
    String expandPrefix(String text) {
        return text.replace("~", "test%c%c-".formatted('a' + testCount / 26, 'a' + testCount % 26));
    }

    synchronized List<PayoutRequest> createRequests(String rows) {
        List<PayoutRequest> requests = new ArrayList<>();
        for (String row : rows.strip().split("\\s+", -1)) {
            String[] cells = (row + ",,").split(",", -1);
            String[] names = cells[1].split("@", -1);
            String worker = names[names.length - 1];
            int accountNumber = accountNumbersByWorker.computeIfAbsent(
                    expandPrefix("~" + worker), _ -> 10_000_000 + accountNumbersByWorker.size());
            PayoutRequest request = new PayoutRequest(
                    expandPrefix("~" + cells[0]),
                    expandPrefix("~" + names[0]),
                    new BigDecimal(cells[2]).movePointRight(2).longValueExact(),
                    "USD",
                    new Destination("011000015", Integer.toString(accountNumber), worker),
                    null,
                    null,
                    cells[4].isEmpty() ? null : expandPrefix("~" + cells[4]));
            requests.add(request.withSplit(cells[3].isEmpty() ? null : cells[3]));
            usedKeys.add(request.idempotencyKey());
        }
        return requests;
    }

    List<PayoutRequest> createRequests(String payRunId, String rows) {
        return createRequests(rows).stream()
                .map(request -> request.withPayRunId(expandPrefix(payRunId)))
                .toList();
    }

    /** Returns rows of {@code format}, whose argument is the index. */
    static String createRows(String format, int rowCount) {
        return IntStream.range(0, rowCount).mapToObj(format::formatted).collect(Collectors.joining(" ", " ", " "));
    }

    String writeFile(String text) {
        try {
            return Files.writeString(Files.createTempFile(directory, "payroll", ".csv"), expandPrefix(text))
                    .toString();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    CommandRun payRows(String rows, String... options) {
        String text = createRequests(rows).stream()
                .map(request -> String.join(
                        ",",
                        request.idempotencyKey(),
                        request.accountId(),
                        BigDecimal.valueOf(request.amountMinor(), 2).toPlainString(),
                        request.currency(),
                        request.destination().routingNumber(),
                        request.destination().accountNumber(),
                        request.destination().holderName(),
                        Objects.toString(request.split(), ""),
                        Objects.toString(request.replaces(), "")))
                .collect(Collectors.joining("\n", HEADER + "\n", "\n"));
        return runCommand(appendArguments(new String[] {"pay", writeFile(text)}, options));
    }

    CommandRun payRows(int expectedExitCode, String rows, String... options) {
        return payRows(rows, options).expectExit(expectedExitCode);
    }

    /**
     * Asserts that the file is refused, pays nothing, and has a finding of {@code kind} whose text has {@code expectedText}. Returns the
     * report.
     */
    JsonNode assertRefusal(String kind, String expectedText, String rows, String... options) {
        createRequests(rows);
        List<String> storedKeys =
                listPayouts().stream().map(Payout::idempotencyKey).toList();
        JsonNode report;
        try {
            report = payRows(5, rows, appendArguments(options, "--json")).parseJson();
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        assertThat(report.get("problems")).anySatisfy(problem -> {
            assertThat(problem.get("result").asText()).matches(kind);
            assertThat(problem.get("cause").asText()).contains(expandPrefix(expectedText));
        });
        assertThat(listPayouts()).map(Payout::idempotencyKey).isEqualTo(storedKeys);
        return report;
    }

    static String formatConfirmation(JsonNode report) {
        assertThat(report.get("confirmation").isTextual())
                .as("confirmable: " + report)
                .isTrue();
        return "--confirm=" + report.get("confirmation").asText();
    }

    /** Asserts all of this test's payouts that are paid or will be, each as {@code WORKER=AMOUNT}. */
    void assertWages(String expectedWages) {
        assertThat(listPayouts())
                .filteredOn(payout -> payout.state() != PayoutState.CANCELLED)
                .map(payout -> payout.destination().holderName() + "=" + BigDecimal.valueOf(payout.amountMinor(), 2))
                .containsExactlyInAnyOrder(expectedWages.isEmpty() ? new String[0] : expectedWages.split(" ", -1));
    }

    synchronized List<Payout> listPayouts() {
        return client.openSession().withMaxStaleness(Duration.ZERO).lookUpPayouts(List.copyOf(usedKeys)).stream()
                .filter(result ->
                        result.error() == null || !result.error().code().equals("not_found"))
                .map(result -> result.getOrThrow())
                .toList();
    }

    void runWhilePaused(Runnable action) {
        runCommand(0, "outbox", "pause", "--all", "--reason=test");
        try {
            action.run();
        } finally {
            runCommand(0, "outbox", "resume", "--all", "--reason=test");
        }
    }

    CommandRun runCommand(int expectedExitCode, String... arguments) {
        return runCommand(arguments).expectExit(expectedExitCode);
    }

    CommandRun runCommand(String... arguments) {
        return CommandRun.run(appendArguments(
                Stream.of(arguments).map(this::expandPrefix).toArray(String[]::new),
                "--dir=" + cluster.getDirectory()));
    }

    static String[] appendArguments(String[] arguments, String... furtherArguments) {
        return Stream.concat(Stream.of(arguments), Stream.of(furtherArguments)).toArray(String[]::new);
    }
}
