package dev.payoutdb.simulation.scenarios;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.ClusterImage;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.runtime.Violation;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A rollback makes a shard take an epoch number a second time, and a stopped node keeps the abandoned history. */
class ReusedEpochTest extends Scenario {
    private static final long SEED = 2;

    @Test
    void haltsNoWitnessInAForcedFailoverFromTheAbandonedHistory() {
        runSetUp(this::startOnlyTheAbandonedNode);

        operator.forceFailover(standby, ClusterConfig.MAIN_WITNESS_GROUP);

        try {
            cluster.runFor(TIMEOUT_MS);
        } catch (Violation violation) {
            runSetUp(() ->
                    assertThat(violation).hasMessageContainingAll("witness-", "lacks the end of the stored chunk"));
            throw violation;
        }
    }

    /** The monitor knows one history for each epoch, and must know the candidate's. So that history runs last. */
    private void startOnlyTheAbandonedNode() {
        start(SEED);
        operator.setOutboxPaused(0, true);
        cluster.runFor(1_000);
        ClusterImage image = new ClusterImage(cluster, cluster.getMachines());
        long reusedEpoch = writeBatchInNextEpoch(20);
        Map<Machine, Machine.DiskImage> currentDisks = new LinkedHashMap<>();
        cluster.getOtherMachines(cluster.getNodes(0)).forEach(machine -> currentDisks.put(machine, machine.copyDisk()));

        image.restoreDisks();
        assertThat(writeBatchInNextEpoch(200)).isEqualTo(reusedEpoch);

        currentDisks.forEach(Machine::restoreDisk);
        cluster.getMonitor().forgetWitnesses(0);
        currentDisks.keySet().forEach(Machine::start);
        standby.start();
        cluster.runFor(OBSERVATION_MS);
    }

    /** Starts the cluster, commits a chunk of many records, and stops every machine. Returns the chunk's epoch. */
    private long writeBatchInNextEpoch(int payoutCount) {
        awaitPromotionAfter(cluster::healAll);
        awaitSignOff();
        cluster.runFor(OBSERVATION_MS);
        List<Result<WrittenPayout>> results = awaitResult(onResults -> createSession()
                .writePayouts(
                        Stream.generate(this::createRequest).limit(payoutCount).toList(), onResults));
        assertThat(results).hasOnlyElementsOfType(Result.Success.class);
        cluster.runFor(2_000);
        cluster.getMachines().forEach(Machine::cutPower);
        cluster.runFor(OBSERVATION_MS);
        return getModel().getEpoch();
    }

    /** The run has ended with a violation, so the final audit would fail too. */
    @Override
    @AfterEach
    void auditFinalState() {}
}
