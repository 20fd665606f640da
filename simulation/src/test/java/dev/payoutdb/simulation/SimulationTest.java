package dev.payoutdb.simulation;

import static dev.payoutdb.testsupport.SetUp.runSetUp;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.payoutdb.simulation.runtime.Trace;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class SimulationTest {
    private static final int SEED_COUNT =
            Integer.getInteger("simulation.seeds", Boolean.parseBoolean(System.getenv("CI")) ? 5_000 : 300);
    private static final int MAX_FAILURES = 5;

    /** A change of the harness or the protocol that makes one of these unreachable has weakened the simulation. */
    private static final List<String> REQUIRED_PATHS = List.of(
            "bank.held-request",
            "bank.lost-reply",
            "bank.lost-request",
            "bank.throttled",
            "client.read.staleness_budget_exceeded",
            "client.write.idempotency_conflict",
            "client.write.token_lost",
            "fault.corruption-detected",
            "fault.empty-disk",
            "fault.forked-node-returns",
            "fault.forked-witness-returns",
            "fault.old-disk",
            "fault.power-cut-inside-task",
            "fault.rollback-with-descendants",
            "fault.storage-error",
            "fetch.diverged",
            "forced.records-discarded",
            "gateway.report.not-attested",
            "ledger.completed-by-later-epoch",
            "fetch.from-witness",
            "node.tail-truncated",
            "node.trimmed",
            "outcome.abandoned",
            "outcome.overdue",
            "outcome.proven-unsent",
            "payout.replacement",
            "promotion.automatic-failover",
            "promotion.operator-failover",
            "promotion.restart",
            "promotion.switchover",
            "recovered-body.client",
            "recovered-body.gateway",
            "recovered-body.node",
            "recovered-body.witness",
            "snapshot.last-page",
            "upgrade.directory-refused",
            "upgrade.peer-refused",
            "upgrade.power-cut",
            "upgrade.version-change",
            "witness.log-reset",
            "witness.tail-truncated",
            "witness.trimmed",
            "write-reply.outcome-unknown");

    @Test
    void keepsEveryPromiseUnderRandomFaults() {
        SeedRunner runner = new SeedRunner(_ -> {});
        runner.runSeeds(0, SEED_COUNT, 1, Runtime.getRuntime().availableProcessors(), MAX_FAILURES);
        assertThat(runner.getFailures())
                .map(failure -> "tools/simulate --replay %d: %s"
                        .formatted(failure.seed(), failure.violation().getMessage()))
                .isEmpty();
        assertThat(runner.getPathSeedCounts().keySet()).containsAll(REQUIRED_PATHS);
    }

    @Test
    @ExpectedToFail(value = "Each recovery reads the bank's whole log again", withExceptions = AssertionError.class)
    void paysInTimeAfterARestoreAndARestartAtASlowBank() {
        assertSeedPasses(113_506, "shard-does-not-pay");
    }

    @Test
    void passesTheSeedThatOnceSwitchedOverWithAGap() {
        assertSeedPasses(201_173, "switchover-with-gap");
    }

    @Test
    @ExpectedToFail(value = "A source reads one page at a time for all readers", withExceptions = AssertionError.class)
    void servesSeveralFileCopiesInTimeWithTheSmallestPages() {
        assertSeedPasses(202_859, "replica-behind");
    }

    @Test
    void reportsAnOverduePayoutInTimeWithAClockThatIsBehind() {
        assertSeedPasses(204_879, "invalid-result-ignored");
    }

    /** A failure of any other check than {@code knownCheckName} fails the set-up. */
    private static void assertSeedPasses(long seed, String knownCheckName) {
        Simulation.Outcome outcome = Simulation.runSeed(seed);
        runSetUp(() -> assertThat(outcome.violation())
                .satisfiesAnyOf(
                        violation -> assertThat(violation).isNull(),
                        violation -> assertThat(violation.getCheckName()).isEqualTo(knownCheckName)));

        assertThat(outcome.violation()).isNull();
    }

    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 5, 7, 8, 9})
    void replaysEveryMessageOfASeed(long seed) {
        assertThat(hashTrace(seed)).isEqualTo(hashTrace(seed)).isNotEqualTo(hashTrace(seed + 10));
    }

    @Test
    void runsTheSameWithAndWithoutATrace() {
        for (long seed = 20; seed < 30; seed++) {
            assertThat(Simulation.runSeed(seed, Trace.Level.EVENTS, _ -> {})).isEqualTo(Simulation.runSeed(seed));
        }
    }

    private static String hashTrace(long seed) {
        Hasher hasher = Hashing.sha256().newHasher();
        Simulation.runSeed(seed, Trace.Level.MESSAGES, line -> hasher.putUnencodedChars(line));
        return hasher.hash().toString();
    }
}
