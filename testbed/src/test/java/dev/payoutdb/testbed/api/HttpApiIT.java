package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.ClusterProcess;
import dev.payoutdb.testbed.cluster.WitnessLayout;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.ClassOrderer;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestClassOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Tests the HTTP API and the console on one cluster of real processes. The destructive groups come last. */
@Execution(ExecutionMode.SAME_THREAD)
@TestClassOrder(ClassOrderer.OrderAnnotation.class)
class HttpApiIT {
    private static ApiFixture api;

    @BeforeAll
    static void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
        ClusterOptions options = new ClusterOptions(directory).setWitnessLayout(WitnessLayout.THREE_SITES);
        if (ClusterOptions.isSmallMachine()) {
            // On two processors, the cluster's cold JVMs need over 10 s for the largest batch.
            options.putSetting(Setting.WRITE_TIMEOUT_MS, 40_000);
        }
        api = new ApiFixture(options);
    }

    @AfterAll
    static void stopCluster() {
        if (api != null) {
            api.close();
        }
    }

    @Nested
    @Order(1)
    class Clients extends ClientCases {
        Clients() {
            super(api);
        }

        @Test
        void worksWithAGeneratedTypeScriptClient() throws Exception {
            NodeProject.runScript(
                    "test-client", Map.of("PAYOUTDB_URL", api.client.url(), "OPERATOR_TOKEN", api.operator.token()));
        }
    }

    @Nested
    @Order(2)
    class Access extends AccessCases {
        Access() {
            super(api);
        }
    }

    @Nested
    @Order(3)
    class PayRuns extends PayRunCases {
        PayRuns() {
            super(api);
        }
    }

    @Nested
    @Order(3)
    class PayFiles extends PayFileCases {
        PayFiles() {
            super(api);
        }
    }

    @Nested
    @Order(3)
    class Receipts extends ReceiptCases {
        Receipts() {
            super(api);
        }
    }

    @Nested
    @Order(3)
    class Employers extends EmployerCases {
        Employers() {
            super(api);
        }
    }

    @Nested
    @Order(3)
    class Holds extends HoldCases {
        Holds() {
            super(api);
        }
    }

    @Nested
    @Order(4)
    class Operators extends OperatorCases {
        Operators() {
            super(api);
        }
    }

    @Nested
    @Order(5)
    class Incident extends IncidentCases {
        Incident() {
            super(api);
        }
    }

    @Nested
    @Order(6)
    class Afterwards {
        @Test
        void everyDocumentedOperationHasSucceeded() {
            // That one needs another bank, and succeeds in ClosedBankIT under the same contract.
            assertThat(api.contract.getOperationIdsWithoutSuccess()).containsExactly("waiveBank");
        }

        @Test
        void noLogHasATokenOrAnAccountNumber() throws IOException {
            try (Stream<Path> files = Files.list(api.cluster.getDirectory().resolve("logs"))) {
                assertThat(files).isNotEmpty().allSatisfy(file -> assertHasNoSecret(Files.readString(file)));
            }
        }

        @Test
        void noMetricHasATokenOrAnAccountNumber() throws IOException {
            List<ClusterProcess> processes = api.cluster.getClusterFile().processes().stream()
                    .filter(process -> process.site() != null && process.isRunning())
                    .toList();
            assertThat(processes).extracting(ClusterProcess::kind).contains("node", "witness", "gateway", "router");
            for (ClusterProcess process : processes) {
                try (InputStream body =
                        URI.create(process.monitoringUrl() + "/metrics").toURL().openStream()) {
                    String metrics = new String(body.readAllBytes(), StandardCharsets.UTF_8);
                    assertThat(metrics).contains("payoutdb_");
                    assertHasNoSecret(metrics);
                }
            }
        }

        private void assertHasNoSecret(String text) {
            assertThat(text)
                    .doesNotContain(
                            ApiFixture.ACCOUNT_NUMBER,
                            api.client.token(),
                            api.auditor.token(),
                            api.operator.token(),
                            api.cluster.getClusterFile().providerToken());
        }
    }
}
