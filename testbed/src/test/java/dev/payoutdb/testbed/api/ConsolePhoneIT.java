package dev.payoutdb.testbed.api;

import static dev.payoutdb.testbed.api.ApiFixture.awaitCluster;
import static dev.payoutdb.testbed.api.ApiFixture.createPayout;
import static dev.payoutdb.testbed.api.ApiFixture.createPayroll;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import dev.payoutdb.server.security.Pem;
import dev.payoutdb.server.security.ProcessSecrets;
import dev.payoutdb.storage.disk.DurableFiles;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import java.io.IOException;
import java.net.URI;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An operator handles an incident on a phone, over TLS, with the steps of phone.test.js. */
class ConsolePhoneIT {
    @Test
    void handlesAnIncidentOverTls(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
        try (ApiFixture api = new ApiFixture(directory, WitnessLayout.THREE_SITES)) {
            String url = restartEastRouterWithTls(api.cluster);
            api.submit(List.of(createPayout("before-the-gap", "worker", 100)));
            awaitCluster()
                    .until(() -> api.auditor.listAll("/v1/shards?limit=10").stream()
                            .allMatch(shard -> shard.get("payouts_at_risk").asInt(1) == 0));
            api.cluster.stallReplication(ReplicationScope.ALL);
            api.submitUncertain(List.of(createPayout("k".repeat(255), "worker", 250_000)));
            List<ObjectNode> payroll = createPayroll("payroll", 60);
            payroll.forEach(payout -> payout.put("pay_run_id", "january"));
            api.submit(payroll);
            api.awaitState(payroll, "paid");
            api.cluster.destroy("node-0-0", "node-1-0");
            api.cluster.resumeReplication(ReplicationScope.ALL);

            NodeProject.runBrowserScript(
                    "test-phone",
                    Map.of(
                            "PAYOUTDB_URL",
                            url,
                            "OTHER_ROUTER_URL",
                            api.client.url(),
                            "PROVIDER_URL",
                            api.cluster.getClusterFile().providerUrl(),
                            "PROVIDER_TOKEN",
                            api.cluster.getClusterFile().providerToken(),
                            "OPERATOR_TOKEN",
                            api.operator.token(),
                            "ROUTER_PID",
                            String.valueOf(api.cluster
                                    .getClusterFile()
                                    .getProcess("router-east")
                                    .pid()),
                            "TRUSTED_KEY_SHA256",
                            hashHttpsKey(api.cluster)));

            assertThat(api.auditor.listAll("/v1/gap-ledgers?limit=100"))
                    .allMatch(ledger -> ledger.get("signed_off").asBoolean());
        }
    }

    /** A router serves TLS on every host name but the exact text {@code localhost}, so this one stays on loopback. */
    private static String restartEastRouterWithTls(LocalCluster cluster) throws IOException {
        int port = URI.create(cluster.getClusterFile().getApiUrl(LocalCluster.EAST))
                .getPort();
        cluster.terminate("router-east");
        try (DirectoryStream<Path> topologies =
                Files.newDirectoryStream(cluster.getDirectory().resolve("config"), "topology*.json")) {
            for (Path topology : topologies) {
                DurableFiles.writePrivateFile(
                        topology,
                        Files.readString(topology).replace("\"127.0.0.1:" + port + '"', "\"LOCALHOST:" + port + '"'));
            }
        }
        cluster.start("router-east");
        return "https://localhost:" + port;
    }

    private static String hashHttpsKey(LocalCluster cluster) throws IOException, GeneralSecurityException {
        Path certificate = ProcessSecrets.locate(cluster.getDirectory().resolve("secrets"), "router-east")
                .getHttpsCertificate();
        return Base64.getEncoder()
                .encodeToString(Hashing.sha256()
                        .hashBytes(
                                Pem.readCertificate(certificate).getPublicKey().getEncoded())
                        .asBytes());
    }
}
