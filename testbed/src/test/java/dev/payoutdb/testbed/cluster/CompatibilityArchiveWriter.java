package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.testbed.json.JsonFiles;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/** Writes the archive that {@link CompatibilityIT} opens. See src/test/resources/compatibility/README.md. */
final class CompatibilityArchiveWriter {
    static final String EXPECTATIONS_FILE_NAME = "expectations.json";
    static final int PAYROLL_SIZE = 20;
    static final int OPEN_GAP_SHARD = 1;

    /**
     * What the release that wrote the archive answered.
     *
     * @param payouts every payout outside the open gap
     * @param ledger the signed-off ledger of shard 0
     * @param openGapPayouts paid payouts of which only the witnesses and a gateway know
     * @param basePorts the cluster's port range, which determines the provider URL in its batches
     * @param receiptKeys the keys in the simulated provider's log. Release 0.3.0's archive has neither of these two.
     */
    record Expectations(
            String clusterId,
            String sessionToken,
            List<JsonNode> payouts,
            JsonNode ledger,
            List<JsonNode> operatorActions,
            long openGapEpoch,
            List<JsonNode> openGapPayouts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Integer> basePorts,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<String> receiptKeys) {}

    private CompatibilityArchiveWriter() {}

    /** Takes the path of the new archive. */
    public static void main(String[] arguments) throws IOException, InterruptedException {
        Path directory = Files.createTempDirectory("payoutdb-archive");
        ClusterOptions options = new ClusterOptions(directory).setShardCount(2).applyShortRunSettings();
        try (LocalCluster cluster = LocalCluster.up(options);
                Scenario scenario = new Scenario(cluster, 7)) {
            JsonFiles.write(directory.resolve(EXPECTATIONS_FILE_NAME), createData(cluster, scenario));
        }
        writeArchive(directory, Path.of(arguments[0]));
        ClusterDirectory.deleteRecursively(directory);
    }

    private static Expectations createData(LocalCluster cluster, Scenario scenario)
            throws IOException, InterruptedException {
        ClusterApi api = cluster.createOperatorApi(WEST);
        List<Payroll> payrolls = new ArrayList<>(
                List.of(scenario.submitNewPayroll(PAYROLL_SIZE, 0), scenario.submitNewPayroll(PAYROLL_SIZE, 1)));
        payrolls.forEach(scenario::awaitPaidOnce);

        long epoch = scenario.getShard(0).epoch();
        cluster.stallReplication(ReplicationScope.ofShard(0));
        payrolls.add(scenario.submitNewPayroll(PAYROLL_SIZE, 0));
        cluster.destroy(LocalCluster.getNodeName(0, 0));
        String ledgerId = scenario.awaitSignedOffLedger(0, epoch).id();
        cluster.resumeReplication(ReplicationScope.ALL);
        cluster.start(LocalCluster.getNodeName(0, 0));
        scenario.awaitPaidOnce(payrolls.getLast());

        api.post("/v1/shards/0/outbox/pause", Map.of("reason", "keeps a payroll pending"))
                .requireSuccess();
        payrolls.add(scenario.submitNewPayroll(PAYROLL_SIZE, 0));
        cluster.awaitReady();
        scenario.awaitReplication(0);
        scenario.awaitReplication(1);
        List<JsonNode> payouts = readPayouts(
                api,
                payrolls.stream()
                        .flatMap(payroll -> scenario.getKeys(payroll).stream())
                        .toList());
        String sessionToken = readSessionToken(
                cluster.getClusterFile(),
                payouts.getLast().required("idempotency_key").asText());

        cluster.stallReplication(ReplicationScope.ofShard(OPEN_GAP_SHARD));
        Payroll gapPayroll = scenario.submitNewPayroll(PAYROLL_SIZE, OPEN_GAP_SHARD);
        scenario.awaitPaidOnce(gapPayroll);
        ClusterSpec spec = new ClusterDirectory(cluster.getDirectory()).readSpec();
        Expectations expectations = new Expectations(
                spec.clusterId(),
                sessionToken,
                payouts,
                api.get("/v1/gap-ledgers/" + ledgerId).requireSuccess(),
                api.listAll("/v1/operator-actions"),
                scenario.getShard(OPEN_GAP_SHARD).epoch(),
                readPayouts(api, scenario.getKeys(gapPayroll)),
                List.of(spec.basePort()),
                listReceiptKeys(cluster));

        // Without coordinators nothing is promoted, so the gap stays open.
        terminateKind(cluster, ClusterProcess.COORDINATOR);
        terminateKind(cluster, ClusterProcess.GATEWAY);
        cluster.destroy(LocalCluster.getNodeName(OPEN_GAP_SHARD, 0));
        terminateKind(cluster, ClusterProcess.NODE);
        return expectations;
    }

    static List<String> listReceiptKeys(LocalCluster cluster) {
        return cluster.createProviderApi().listAll("/v1/receipts").stream()
                .map(receipt -> receipt.required("idempotency_key").asText())
                .toList();
    }

    static List<JsonNode> readPayouts(ClusterApi api, List<String> keys) {
        return keys.stream()
                .map(key -> api.get("/v1/payouts/" + key).requireSuccess())
                .toList();
    }

    /** Reads the payout with {@code key} in a session, and returns the reply. */
    static HttpResponse<String> readInSession(ClusterFile file, String key, String... sessionTokens)
            throws IOException, InterruptedException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(file.getApiUrl(WEST) + "/v1/payouts/" + key))
                .header("Authorization", "Bearer " + file.clientToken());
        if (sessionTokens.length > 0) {
            request.header("Session-Token", String.join(",", sessionTokens));
        }
        try (HttpClient client = HttpClient.newBuilder()
                .version(HttpClient.Version.HTTP_1_1)
                .proxy(HttpClient.Builder.NO_PROXY)
                .build()) {
            return client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
    }

    private static String readSessionToken(ClusterFile file, String key) throws IOException, InterruptedException {
        return readInSession(file, key).headers().firstValue("Session-Token").orElseThrow();
    }

    private static void terminateKind(LocalCluster cluster, String kind) {
        cluster.terminate(cluster.getClusterFile()
                .getProcessNames(process -> process.kind().equals(kind))
                .toArray(String[]::new));
    }

    private static void writeArchive(Path directory, Path archive) throws IOException {
        try (ZipOutputStream output =
                        new ZipOutputStream(Files.newOutputStream(archive, StandardOpenOption.CREATE_NEW));
                Stream<Path> dataFiles = Files.walk(directory.resolve("data"))) {
            // RocksDB's LOG files are diagnostics, which name the machine's paths.
            List<Path> files = Stream.concat(Stream.of(directory.resolve(EXPECTATIONS_FILE_NAME)), dataFiles)
                    .filter(path -> Files.isRegularFile(path)
                            && !path.getFileName().toString().matches("LOCK|LOG(\\.old.*)?"))
                    .sorted()
                    .toList();
            for (Path file : files) {
                output.putNextEntry(new ZipEntry(directory.relativize(file).toString()));
                Files.copy(file, output);
            }
        }
    }
}
