package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterApi.Reply;
import dev.payoutdb.testbed.history.Tally;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.extension.TestExecutionExceptionHandler;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test a cluster of real processes. A failed test keeps its directory, with every process's log. */
abstract class AbstractClusterTest {
    static final String FIRST_PRIMARY = "node-0-0";
    static final String FIRST_STANDBY = "node-0-1";
    static final int PAYROLL_SIZE = 1_000;
    private static final long SEED = 1;
    private static final Pattern ROLE_EVENT =
            Pattern.compile("Starting a candidacy|Asking primary|Failing over|A heartbeat took");
    private static final int MAX_ROLE_EVENTS = 20;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    LocalCluster cluster;
    Scenario scenario;

    /** Adds the moves of the primary role to a failed assertion, because a CI server may not keep the directory. */
    @RegisterExtension
    final TestExecutionExceptionHandler failureHandler = (_, failure) -> {
        if (cluster != null && failure instanceof AssertionError) {
            AssertionError described = new AssertionError(failure.getMessage() + readRoleEvents(), failure);
            described.setStackTrace(failure.getStackTrace());
            throw described;
        }
        throw failure;
    };

    private String readRoleEvents() throws IOException {
        List<String> events = new ArrayList<>();
        for (ClusterProcess process : cluster.getClusterFile().processes()) {
            if (process.kind().equals(ClusterProcess.NODE) && Files.exists(process.logFile())) {
                events.addAll(Files.readAllLines(process.logFile()));
            }
        }
        return events.stream()
                .filter(ROLE_EVENT.asPredicate())
                .sorted()
                .limit(MAX_ROLE_EVENTS)
                .collect(Collectors.joining("\n", "\n", ""));
    }

    @AfterEach
    void stopCluster() {
        try (LocalCluster _ = cluster) {
            if (scenario != null) {
                scenario.close();
            }
        }
    }

    ClusterOptions createOptions() {
        return new ClusterOptions(directory).setShardCount(1).applyShortRunSettings();
    }

    void startCluster(ClusterOptions options) throws IOException {
        cluster = LocalCluster.up(options);
        scenario = new Scenario(cluster, SEED);
    }

    Load startLoad() {
        return scenario.startLoad(100, 100);
    }

    /** Sleeps until the standby and every replica would have started a candidacy, had they suspected the primary. */
    void waitOutFailureDetection() {
        ClusterOptions options = createOptions();
        Polling.sleep(Duration.ofMillis(2 * options.getSetting(Setting.FAILURE_TIMEOUT_MS)
                + 4 * options.getSetting(Setting.CANDIDATE_BACKOFF_MS)));
    }

    long getEpoch() {
        return scenario.getShard(0).epoch();
    }

    void payNewPayroll() {
        scenario.awaitPaidOnce(scenario.submitNewPayroll(PAYROLL_SIZE, 0));
    }

    /** Posts an operator's request through west, which every test leaves running. */
    Reply postAsOperator(String path, Map<String, ?> body) {
        return cluster.createOperatorApi(WEST).post(path, body);
    }

    /** Asserts that no promise is broken, and that every payout is paid or declined. */
    void assertPromisesKept() {
        Verdict verdict = scenario.checkHistory();
        assertThat(verdict.isPassed() && verdict.isSettled())
                .as(verdict.format())
                .isTrue();
        assertThat(verdict.getCount(Tally.UNCERTAIN) + verdict.getCount(Tally.UNRESOLVED))
                .as(verdict.format())
                .isZero();
    }
}
