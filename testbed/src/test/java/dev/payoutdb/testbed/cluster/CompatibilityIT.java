package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.CompatibilityArchiveWriter.OPEN_GAP_SHARD;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import dev.payoutdb.testbed.cluster.CompatibilityArchiveWriter.Expectations;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.history.ApiModel.Payout;
import dev.payoutdb.testbed.json.JsonFiles;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts a cluster on the disks that each release wrote. See src/test/resources/compatibility/README.md. */
class CompatibilityIT extends AbstractClusterTest {
    private static final List<String> REQUEST_FIELDS =
            List.of("idempotency_key", "account_id", "amount_minor", "currency", "destination", "reference");

    @ParameterizedTest
    @ValueSource(strings = {"0.3.0", "0.4.0", "0.5.0", "0.6.0", "0.7.0"})
    void servesDataOfRelease(String version) throws IOException, InterruptedException {
        Expectations expected = startOnArchive(version);
        ClusterApi api = cluster.createOperatorApi(WEST);

        for (JsonNode payout : expected.payouts()) {
            assertHasFields(api.get("/v1/payouts/" + getKey(payout)).requireSuccess(), payout);
            assertKeyIsClaimed(api, payout);
        }
        JsonNode ledger = expected.ledger();
        assertHasFields(
                api.get("/v1/gap-ledgers/" + ledger.required("id").asText()).requireSuccess(), ledger);
        assertThat(api.listAll("/v1/operator-actions")).containsAll(expected.operatorActions());
        assertThat(CompatibilityArchiveWriter.readInSession(
                                cluster.getClusterFile(),
                                getKey(expected.payouts().getLast()),
                                expected.sessionToken())
                        .statusCode())
                .isEqualTo(200);
        assertOpenGapIsRecovered(expected);
        assertOnlyPendingPayoutsAreSent(api, expected);
        // A process that cannot read its store sets it aside and copies from its peers, which would hide the failure.
        try (Stream<Path> paths = Files.walk(directory.resolve("data"), 2)) {
            assertThat(paths).noneMatch(path -> path.getFileName().toString().startsWith("corrupt-"));
        }
    }

    /** Nothing tells this node's directory from that of another cluster with the same topology. */
    @Test
    void promotesNoNodeThatHasMissedTheUpgradeFromFormatVersion1() throws IOException {
        startOnArchive("0.3.0");
        cluster.awaitReady();
        String[] nodes = IntStream.range(0, 5)
                .mapToObj(index -> LocalCluster.getNodeName(0, index))
                .toArray(String[]::new);
        scenario.submitNewPayroll(10, 0);
        cluster.kill(nodes);
        MoreFiles.deleteRecursively(directory.resolve("data").resolve(FIRST_STANDBY));
        extractArchive("0.3.0", "data/" + FIRST_STANDBY + "/");

        cluster.start(FIRST_STANDBY);

        Scenario.waitUntil(
                "the node reports that it takes no epoch",
                () -> cluster.createOperatorApi(WEST)
                        .get("/v1/health")
                        .body()
                        .toString()
                        .contains("still that of release 0.3.0"));
    }

    private Expectations startOnArchive(String version) throws IOException {
        extractArchive(version, "");
        Expectations expected = JsonFiles.read(
                directory.resolve(CompatibilityArchiveWriter.EXPECTATIONS_FILE_NAME), Expectations.class);
        ClusterOptions options = createOptions().setShardCount(2);
        ObjectNode spec =
                JsonFiles.MAPPER.valueToTree(ClusterSpec.create(options).markFormatted());
        expected.basePorts().forEach(spec.putArray("earlier_base_ports")::add);
        new ClusterDirectory(directory)
                .writeSpec(
                        JsonFiles.MAPPER.treeToValue(spec.put("cluster_id", expected.clusterId()), ClusterSpec.class));
        startCluster(options);
        return expected;
    }

    private static String getKey(JsonNode payout) {
        return payout.required("idempotency_key").asText();
    }

    /** A later release may add fields, also to a nested object. */
    private static void assertHasFields(JsonNode actual, JsonNode expected) {
        if (expected.isObject()) {
            expected.properties().forEach(field -> assertHasFields(actual.required(field.getKey()), field.getValue()));
        } else {
            assertThat(actual).isEqualTo(expected);
        }
    }

    private static void assertKeyIsClaimed(ClusterApi api, JsonNode payout) {
        ObjectNode request = payout.<ObjectNode>deepCopy().retain(REQUEST_FIELDS);
        request.withObjectProperty("destination").put("account_number", "000123456789");
        assertThat(api.post("/v1/payouts", request.put("account_id", "other-" + getKey(payout)))
                        .status())
                .isEqualTo(409);
    }

    private void assertOpenGapIsRecovered(Expectations expected) {
        Ledger ledger = scenario.awaitSignedOffLedger(OPEN_GAP_SHARD, expected.openGapEpoch());
        Map<String, Payout> entries = scenario.readEntries(ledger);
        assertThat(entries).hasSameSizeAs(expected.openGapPayouts());
        for (JsonNode payout : expected.openGapPayouts()) {
            assertThat(entries.get(getKey(payout)))
                    .extracting(Payout::amountMinor, Payout::state, Payout::receiptId)
                    .containsExactly(
                            payout.required("amount_minor").asLong(),
                            "paid",
                            payout.required("receipt_id").asText());
        }
    }

    private void assertOnlyPendingPayoutsAreSent(ClusterApi api, Expectations expected) {
        List<String> pendingKeys = expected.payouts().stream()
                .filter(payout -> payout.required("state").asText().equals("pending"))
                .map(CompatibilityIT::getKey)
                .toList();
        assertThat(pendingKeys).isNotEmpty();
        api.post(
                        "/v1/shards/0/outbox/resume",
                        Map.of(
                                "reason",
                                "pays the pending payroll",
                                "expected_version",
                                api.get("/v1/shards/0").requireSuccess().required("pause_version")))
                .requireSuccess();
        Scenario.waitUntil(
                "the pending payouts are paid",
                () -> scenario.getClient().lookUpPayouts(pendingKeys).stream()
                        .allMatch(payout -> payout.orElseThrow().state().equals("paid")));
        assertThat(CompatibilityArchiveWriter.listReceiptKeys(cluster))
                .containsExactlyInAnyOrderElementsOf(Iterables.concat(expected.receiptKeys(), pendingKeys));
    }

    private void extractArchive(String version, String pathPrefix) throws IOException {
        try (ZipInputStream input =
                new ZipInputStream(getClass().getResourceAsStream("/compatibility/%s.zip".formatted(version)))) {
            for (ZipEntry entry = input.getNextEntry(); entry != null; entry = input.getNextEntry()) {
                if (entry.getName().startsWith(pathPrefix)) {
                    Path file = directory.resolve(entry.getName());
                    Files.createDirectories(file.getParent());
                    Files.copy(input, file);
                }
            }
        }
    }
}
