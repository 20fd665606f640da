package dev.payoutdb.testbed.cluster;

import static dev.payoutdb.testbed.cluster.LocalCluster.EAST;
import static dev.payoutdb.testbed.cluster.LocalCluster.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.testbed.cluster.ClusterApi.Reply;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Metric;
import dev.payoutdb.testbed.proxy.NetworkFaults.Death;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Upgrades a cluster under load to {@link NextRelease}, rolls it back, upgrades it again and finalizes the upgrade. */
class RollingUpgradeIT extends AbstractClusterTest {
    private static final int OLD_VERSION = NextRelease.VERSION - 1;
    private static final String LAST_NODE = "node-0-4";

    /** The processes of a group restart together. One witness, one gateway, one router and one coordinator at most are down. */
    private static final List<List<String>> RESTART_GROUPS = List.of(
            List.of("witness-0-east", "gateway-east", "node-0-2", "node-0-3"),
            List.of("coordinator-east", "router-east", FIRST_PRIMARY),
            List.of("witness-0-central", "gateway-central", FIRST_STANDBY),
            List.of("coordinator-central", "router-west"),
            List.of("witness-0-west", "gateway-west"),
            List.of("coordinator-west", LAST_NODE));

    /** These groups are the site east, which has every kind of process, and the primary. */
    private static final int EAST_GROUP_COUNT = 2;

    @TempDir
    Path nextRelease;

    @Test
    void upgradesRollsBackAndFinalizesWithoutAFailedWrite() throws IOException {
        NextRelease.compileClasses(nextRelease);
        // The restarts starve the other processes of a loaded machine, which must not move the primary.
        startCluster(createOptions()
                .putSetting(Setting.FAILURE_TIMEOUT_MS, ClusterOptions.SMALL_MACHINE_FAILURE_TIMEOUT_MS));
        Load load = startLoad();
        List<List<String>> eastGroups = RESTART_GROUPS.subList(0, EAST_GROUP_COUNT);

        restartGroups(eastGroups, nextRelease);
        payNewPayroll();
        assertThat(awaitState("installing").required("cluster_version").asInt()).isEqualTo(OLD_VERSION);
        assertThat(finalizeUpgrade(WEST).status()).isEqualTo(409);
        restartGroups(eastGroups, null);
        awaitState("current");

        restartGroups(eastGroups, nextRelease);
        killPrimary();
        restartGroups(RESTART_GROUPS.subList(EAST_GROUP_COUNT, RESTART_GROUPS.size()), nextRelease);
        cluster.failBack();
        assertThat(awaitState("ready_to_finalize").at("/shards/0/rules_version").asInt())
                .isEqualTo(OLD_VERSION);
        Scenario.waitUntil(
                "the health shows upgrade_not_finalized",
                () -> cluster.createOperatorApi(WEST)
                        .get("/v1/health")
                        .requireSuccess()
                        .findValuesAsText("code")
                        .contains("upgrade_not_finalized"));

        cutPowerOfEastDuringFinalization();
        JsonNode upgrade = awaitState("current");
        assertThat(upgrade.findValues("cluster_version"))
                .extracting(JsonNode::asInt)
                .containsOnly(NextRelease.VERSION);
        assertThat(upgrade.findValuesAsText("release")).containsOnly(NextRelease.RELEASE);
        finalizeUpgrade(EAST).requireSuccess();

        assertOldBuildIsRefused();
        for (String node : cluster.getClusterFile()
                .getProcessNames(process -> process.kind().equals(ClusterProcess.NODE))) {
            Scenario.waitUntil(
                    node + " applies a record of the new type",
                    () -> readLog(node).contains(NextRelease.APPLIED_MESSAGE));
        }
        payNewPayroll();
        assertThat(load.stop().summarize().getCount(Metric.PAYOUTS_FAILED)).isZero();
        // Only a promotion with an assumption waits for the bank's lag bound.
        assertThat(cluster.createOperatorApi(WEST)
                        .get("/v1/gap-ledgers")
                        .requireSuccess()
                        .findValues("assumption"))
                .isNotEmpty()
                .allMatch(JsonNode::isNull);
        assertPromisesKept();
    }

    private void restartGroups(List<List<String>> groups, @Nullable Path patch) throws IOException {
        for (List<String> group : groups) {
            String[] names = group.toArray(String[]::new);
            cluster.installPatch(patch, names);
            cluster.terminate(names);
            cluster.start(names);
            cluster.awaitReady();
        }
    }

    private void killPrimary() {
        long epoch = getEpoch();
        String primary = scenario.getPrimary(0);
        cluster.kill(primary);
        scenario.awaitSignedOffLedger(0, epoch);
        cluster.start(primary);
        cluster.awaitReady();
    }

    /** The site has the primary and the finalizing router, and loses its power as soon as one of its disks has the version. */
    private void cutPowerOfEastDuringFinalization() {
        long epoch = getEpoch();
        // The gateway survives, because its death during a request would leave payouts uncertain.
        String[] victims = cluster.resolveTargets(EAST).stream()
                .filter(name -> !name.equals("gateway-east"))
                .toArray(String[]::new);
        // The request is refused while a process answers late, and ends with the router.
        CompletableFuture<Void> requests = CompletableFuture.runAsync(() -> Scenario.waitUntil(
                "the finalization is accepted", () -> finalizeUpgrade(EAST).status() != 409));
        Path identityFile =
                new ClusterDirectory(directory).getDataDirectory(FIRST_PRIMARY).resolve("identity.properties");
        Polling.waitUntil(
                "the finalized version in " + identityFile,
                Duration.ofSeconds(90),
                Duration.ofMillis(1),
                () -> readFile(identityFile).contains("finalized_version=" + NextRelease.VERSION));
        cluster.kill(Death.SILENT, victims);
        requests.cancel(false);
        scenario.awaitSignedOffLedger(0, epoch);
        cluster.start(EAST);
        cluster.awaitReady();
    }

    private void assertOldBuildIsRefused() throws IOException {
        cluster.terminate(LAST_NODE);
        cluster.installPatch(null, LAST_NODE);
        assertThatThrownBy(() -> cluster.start(LAST_NODE))
                .hasMessageContainingAll("has cluster_version=" + NextRelease.VERSION, "cannot be rolled back");

        cluster.destroy(LAST_NODE);
        try {
            cluster.start(LAST_NODE);
        } catch (ClusterException _) {
            // The process exits before or after its first health check.
        }
        Scenario.waitUntil("the old build exits on an empty directory", () -> !cluster.isRunning(LAST_NODE));
        assertThat(readLog(LAST_NODE))
                .contains("has finalized cluster_version=%d, and this release supports only"
                        .formatted(NextRelease.VERSION));

        cluster.installPatch(nextRelease, LAST_NODE);
        cluster.start(LAST_NODE);
        cluster.awaitReady();
    }

    private Reply finalizeUpgrade(String site) {
        return cluster.createOperatorApi(site)
                .post("/v1/upgrade/finalize", Map.of("cluster_version", NextRelease.VERSION, "reason", "Tested"));
    }

    /** Returns the first status that has {@code state}, and the versions of every process and shard. */
    private JsonNode awaitState(String state) {
        AtomicReference<JsonNode> upgrade = new AtomicReference<>();
        Scenario.waitUntil("the upgrade has state=" + state, () -> {
            upgrade.set(cluster.createOperatorApi(WEST).get("/v1/upgrade").requireSuccess());
            return upgrade.get().required("state").asText().equals(state)
                    && upgrade.get().findValues("reachable").stream().allMatch(JsonNode::asBoolean)
                    && upgrade.get().at("/shards/0/rules_version").isInt();
        });
        return upgrade.get();
    }

    private String readLog(String name) {
        return readFile(cluster.getClusterFile().getProcess(name).logFile());
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
