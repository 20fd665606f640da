package dev.payoutdb.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.testbed.cluster.ClusterApi;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.json.JsonFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** Starts a cluster on an archive that a release wrote. See testbed/src/test/resources/compatibility/README.md. */
abstract class AbstractArchiveTest extends AbstractCommandTest {
    /** The archive's bank URL is unreachable and states no lag bound, so the wait after a pause can last the default one. */
    static final Duration PAYMENT_TIMEOUT = TIMEOUT.plusMillis(Setting.RECEIPT_LAG_BOUND_MS.getDefaultValue());

    private static final String EMPLOYER = "globex";
    private static final String HELD_RUN_ID = "held-2027-01";

    ClusterApi api;
    JsonNode expected;

    /** Extracts the archive into the cluster's directory, and reads its expectations. */
    void extractArchive(String name) throws IOException {
        Path clusterDirectory = directory.resolve("cluster");
        try (ZipInputStream input =
                new ZipInputStream(getClass().getResourceAsStream("/compatibility/%s.zip".formatted(name)))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                Path file = clusterDirectory.resolve(entry.getName());
                Files.createDirectories(file.getParent());
                Files.copy(input, file);
            }
        }
        expected = JsonFiles.MAPPER.readTree(
                clusterDirectory.resolve("expectations.json").toFile());
    }

    CommandRun resubmitEverything() {
        ClusterApi clientApi = new ClusterApi(
                cluster.getClusterFile().getApiUrl(LocalCluster.EAST),
                cluster.getClusterFile().clientToken());
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(clientApi
                                .post("/v1/payout-batches", Map.of("payouts", expected.required("requests")))
                                .requireSuccess()
                                .findValues("error"))
                        .isEmpty());
        return runCommand(
                0,
                "pay",
                directory.resolve("cluster/pay-run.csv").toString(),
                "--pay-run",
                expected.required("pay_run_id").asText());
    }

    /** Checks that no row of the held run was sent, and approves it. Archives before 0.7.0 have no held run. */
    void approveHeldRun() throws IOException {
        Set<String> heldKeys =
                collectKeys(streamExpected("payouts").filter(payout -> payout.hasNonNull("hold_reason")));
        assertThat(!heldKeys.isEmpty()).isEqualTo(Files.exists(directory.resolve("cluster/held-run.csv")));
        if (heldKeys.isEmpty()) {
            return;
        }
        assertThat(listArrivals()).doesNotContainAnyElementsOf(heldKeys);
        assertHeldWagesAreIndexed();
        Path tokenFile = Files.writeString(
                Files.createTempFile(directory, "approver", ".token"),
                cluster.addCredential("approver", Role.APPROVER, List.of(EMPLOYER)));
        String digest = runCommand(0, "pay-run", "review", HELD_RUN_ID, "--employer", EMPLOYER)
                .output()
                .replaceFirst("(?s).*Digest: (\\S+).*", "$1");
        runCommand(
                0,
                "pay-run",
                "approve",
                HELD_RUN_ID,
                "--employer",
                EMPLOYER,
                "--digest",
                digest,
                "--token-file",
                tokenFile.toString(),
                "--reason",
                "Reviewed");
    }

    /** The claims of a held run do not expire. Release 0.7.0 indexed them by destination, and the upgrade adds their accounts. */
    private void assertHeldWagesAreIndexed() throws IOException {
        String text = Files.readString(directory.resolve("cluster/held-run.csv"));
        for (String changedText : List.of(text.replace("held-", "other-"), text.replace(",55019283", ",66019283"))) {
            String path = Files.writeString(directory.resolve("repeated.csv"), changedText)
                    .toString();
            await().atMost(TIMEOUT)
                    .untilAsserted(() -> assertThat(runCommand(
                                            5,
                                            "pay",
                                            path,
                                            "--employer",
                                            EMPLOYER,
                                            "--pay-run=again",
                                            "--period=2027-01-01..2027-01-31",
                                            "--dry-run")
                                    .errorOutput())
                            .contains("repeated_wage", "12 findings"));
        }
    }

    /** Returns a key once for each time that the bank received it. A later result has the ID of its acceptance. */
    List<String> listArrivals() {
        Set<JsonNode> receiptIds = new HashSet<>();
        return cluster.createProviderApi().listAll("/v1/receipts").stream()
                .filter(receipt -> receiptIds.add(receipt.required("receipt_id")))
                .map(AbstractArchiveTest::getKey)
                .toList();
    }

    Stream<JsonNode> streamExpected(String field) {
        return expected.required(field).valueStream();
    }

    /** A later release may add fields at any depth. */
    static void assertHasFields(JsonNode actual, JsonNode expectedNode, String path) {
        if (expectedNode.isObject()) {
            expectedNode.forEachEntry((name, value) -> assertHasFields(actual.path(name), value, path + "." + name));
        } else {
            assertThat((Object) actual).as(path).isEqualTo(expectedNode);
        }
    }

    static Set<String> collectKeys(Stream<JsonNode> payouts) {
        return payouts.map(AbstractArchiveTest::getKey).collect(Collectors.toSet());
    }

    static String getKey(JsonNode payout) {
        return payout.required("idempotency_key").asText();
    }

    static boolean hasState(JsonNode payout, String state) {
        return payout.required("state").asText().equals(state);
    }
}
