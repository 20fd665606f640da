package dev.payoutdb.testbed.demo;

import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterOptions;
import dev.payoutdb.testbed.cluster.LocalCluster;
import dev.payoutdb.testbed.cluster.Rail;
import dev.payoutdb.testbed.history.Verdict;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.scenario.Scenario;
import dev.payoutdb.testbed.scenario.UnmetExpectationException;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Carries payrolls through four failovers on new local clusters, and checks the promises. */
public final class Demo {
    private static final int PAYOUTS_PER_SECOND = 50;
    private static final int READS_PER_SECOND = 100;
    private static final int SHARD_COUNT = 2;
    private static final long SEED = 1;

    private Demo() {}

    /**
     * Returns whether every scene went as expected and every promise was kept. The clusters are stopped afterwards.
     *
     * @param temporary whether Ctrl-C deletes {@code directory}
     */
    public static boolean run(Path directory, boolean temporary, Rail rail, PrintWriter writer) throws IOException {
        DemoOutput output = new DemoOutput(writer);
        if (ClusterOptions.isSmallMachine()) {
            output.printStep(
                    "This machine has few processors, so the failure timeout is %,d ms instead of %,d ms.",
                    ClusterOptions.SMALL_MACHINE_FAILURE_TIMEOUT_MS, Setting.FAILURE_TIMEOUT_MS.getDefaultValue());
        }
        ClusterOptions evidenceOnlyOptions = new ClusterOptions(directory.resolve("evidence-only"))
                .setShardCount(1)
                .keepBodiesInPrimarySite()
                .setRail(rail)
                .setTemporary(temporary);
        output.printHeading("Starting a cluster of %d shards in three sites, in %s".formatted(SHARD_COUNT, directory));
        ClusterOptions options = new ClusterOptions(directory)
                .setShardCount(SHARD_COUNT)
                .setTemporary(temporary)
                .setRail(rail);
        if (!runScenes(options, List.of(Scenes::destroyPrimary, Scenes::pausePrimary, Scenes::destroyRegion), output)) {
            return false;
        }
        output.printHeading("Starting a cluster of 1 shard whose remote witnesses get only the metadata");
        return runScenes(evidenceOnlyOptions, List.of(Scenes::destroyRegionWithAllBodies), output);
    }

    private static boolean runScenes(ClusterOptions options, List<Consumer<Scenes>> sceneActions, DemoOutput output)
            throws IOException {
        options.applyShortRunSettings().setProgressListener(line -> output.printStep("%s.", line));
        try (LocalCluster cluster = LocalCluster.up(options);
                Scenario scenario = new Scenario(cluster, SEED)) {
            Load load = scenario.startLoad(PAYOUTS_PER_SECOND, READS_PER_SECOND);
            output.printStep(
                    "A background load of %d payouts/s and %d reads/s runs from now on.",
                    PAYOUTS_PER_SECOND, READS_PER_SECOND);
            Scenes scenes = new Scenes(cluster, scenario, output);
            sceneActions.forEach(action -> action.accept(scenes));

            output.printHeading("Verdict: the clients' record, checked against the API and the bank's log");
            load.stop();
            output.printStep(
                    "Checking %,d payouts and the recorded reads.",
                    scenario.getGenerator().getHistory().getPayoutCount());
            Verdict verdict = scenario.checkHistory();
            output.printIndented(verdict.format());
            Scenario.checkExpectation(
                    verdict.isSettled(), "every ledger is signed off, and no payout waits to be sent");
            output.printStep("Stopping the cluster.");
            return verdict.isPassed();
        } catch (UnmetExpectationException exception) {
            output.printHeading(String.valueOf(exception.getMessage()));
            return false;
        }
    }
}
