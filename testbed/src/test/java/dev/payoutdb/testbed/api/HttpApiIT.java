package dev.payoutdb.testbed.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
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
        api = new ApiFixture(directory);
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
    class Operators extends OperatorCases {
        Operators() {
            super(api);
        }
    }

    @Nested
    @Order(4)
    class Incident extends IncidentCases {
        Incident() {
            super(api);
        }
    }

    @Nested
    @Order(5)
    class Afterwards {
        @Test
        void everyDocumentedOperationHasSucceeded() {
            assertThat(api.contract.getOperationIdsWithoutSuccess()).isEmpty();
        }

        @Test
        void noLogHasATokenOrAnAccountNumber() throws IOException {
            try (Stream<Path> files = Files.list(api.cluster.getDirectory().resolve("logs"))) {
                assertThat(files)
                        .isNotEmpty()
                        .allSatisfy(file -> assertThat(Files.readString(file))
                                .doesNotContain(
                                        ApiFixture.ACCOUNT_NUMBER,
                                        api.client.token(),
                                        api.auditor.token(),
                                        api.operator.token()));
            }
        }
    }
}
