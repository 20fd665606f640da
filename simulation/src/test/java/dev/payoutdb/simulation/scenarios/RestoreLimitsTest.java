package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.topology.ProviderSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ShardBackup;
import dev.payoutdb.simulation.cluster.TopologyEdits;
import dev.payoutdb.simulation.external.BankFaults;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** The known issues of restores and forced failovers. The bank itself fails a test at a key's second arrival. */
class RestoreLimitsTest extends ForcedScenario {
    private static final long SEED = 2;
    private static final BankFaults HOUR_LAG = new BankFaults(0, 0, 0, 0, 0, 1, 3_600_000);

    private PayoutRequest request;

    /** A failure of {@code steps} must not count as the expected one. */
    private static void runSetUp(Runnable steps) {
        try {
            steps.run();
        } catch (AssertionError error) {
            throw new IllegalStateException("The set-up failed", error);
        }
    }

    /** Takes a backup, runs {@code change}, pays {@link #request}, and finishes a restore of that backup. */
    private void payAndRestore(Runnable change) {
        start(SEED);
        cluster.runFor(3_000);
        ShardBackup backup = ShardBackup.create(westReplica);
        change.run();
        request = createRequest();
        awaitReceipts(List.of(write(createSession(), request)));
        cluster.getMachines().forEach(machine -> machine.setTopology(null));
        ShardBackup.restoreCluster(cluster, List.of(backup));
        awaitPromotionAfter(cluster::healAll);
        cluster.runFor(3_000);
        confirmAndSignOff(0);
    }

    private void assertRerunPaysNothing() {
        sendWrite(createSession(), request);
        cluster.runFor(OBSERVATION_MS);
        assertThat(bank.getReceipts()).hasSize(1);
    }

    @Test
    @ExpectedToFail(value = "A lag above the bound is not detected", withExceptions = AssertionError.class)
    void paysOnceAfterARestoreIfTheLogLagsBeyondItsBound() {
        runSetUp(() -> payAndRestore(() -> bank.setFaults(HOUR_LAG)));

        assertRerunPaysNothing();
    }

    @Test
    @ExpectedToFail(value = "Nothing that survives names that bank", withExceptions = AssertionError.class)
    void paysOnceAfterARestoreIfOnlyTheLostHistoryKnewABank() {
        runSetUp(() -> payAndRestore(() -> {
            cluster.getMachines()
                    .forEach(machine -> machine.setTopology(
                            TopologyEdits.setProvider(cluster.getTopology(), new ProviderSpec("second"))));
            cluster.runFor(2 * OBSERVATION_MS);
        }));

        assertRerunPaysNothing();
    }

    @Test
    @ExpectedToFail(value = "A new cluster does not wait for the lag bound", withExceptions = AssertionError.class)
    void paysOnceIfAnEarlierSystemPaidJustBeforeTheFirstStart() {
        runSetUp(() -> {
            createCluster(SEED, new ClusterConfig().set(Setting.RECEIPT_LAG_BOUND_MS, HOUR_LAG.visibilityDelayMs()));
            bank.setFaults(HOUR_LAG);
            request = createRequest();
            bank.addForeignReceipt(request);
            awaitPromotionAfter(cluster::healAll);
        });

        assertRerunPaysNothing();
    }

    @Test
    @ExpectedToFail(value = "Another reference looks like a reused key", withExceptions = AssertionError.class)
    void replaysARebuiltPayoutWhoseReferenceTheBankHasReplaced() {
        runSetUp(() -> {
            startWithOneRegion(SEED, 1);
            setBankConnected(false);
            stallReplication();
            cluster.runFor(1_000);
            request = createRequest().toBuilder().setReference("PPD 0042").build();
            write(createSession(), request);
            loseEast();
            setBankConnected(true);
            bank.addLogEntry(BankProvider.createReceipt(request, "first", false));
            forceFailover();
            confirmAndSignOff();
        });

        assertThat(tryWrite(
                        createSession(),
                        request.toBuilder().setReference("Wages").build()))
                .isInstanceOf(Result.Success.class);
    }

    /** These runs have broken a promise, so the final audit would fail too. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
