package dev.payoutdb.testbed.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.process.DataDirectoryInitializer;
import dev.payoutdb.testbed.history.ApiModel.Ledger;
import dev.payoutdb.testbed.load.Load;
import dev.payoutdb.testbed.load.Payroll;
import dev.payoutdb.testbed.proxy.ReplicationScope;
import dev.payoutdb.testbed.scenario.Scenario;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Old, foreign, truncated and damaged stores in every kind of process. */
class StoreFaultIT extends AbstractClusterTest {
    private static final String WITNESS = "witness-0-central";
    private static final String GATEWAY = "gateway-central";
    private static final String COORDINATOR = "coordinator-central";
    private static final int GAP_SIZE = 200;

    @TempDir
    Path savedStores;

    @FunctionalInterface
    private interface StoreFault {
        void inject(String process) throws IOException;
    }

    @Override
    ClusterOptions createOptions() {
        return super.createOptions()
                .putSetting(Setting.VERIFICATION_INTERVAL_MS, 1_000)
                .putSetting(Setting.VERIFICATION_BYTES_PER_SECOND, 64 << 20)
                .putSetting(Setting.LOG_SEGMENT_BYTES, 1 << 20)
                .putSetting(Setting.STATE_WRITE_INTERVAL_MS, 200)
                .putSetting(Setting.STATE_FLUSH_POSITIONS, 1_500);
    }

    @Test
    void reportsAFlippedBitInEachStoreAndRepairsThoseThatHaveACopy() throws IOException {
        startCluster(createOptions());
        payNewPayroll();
        // A gateway flushes its receipts when it stops.
        cluster.terminate(GATEWAY);
        cluster.start(GATEWAY);
        assertThat(readConditions())
                .noneMatch(condition -> condition.contains("store_") || condition.contains("verification_"));

        flipBit(findLargestFile("node-0-2", ".sst"), 5_000);
        flipBit(findLargestFile("node-0-3", "MANIFEST"), 100);
        flipBit(findLargestFile("node-0-4", "journal-"), 50_000);
        flipBit(findLargestFile(FIRST_STANDBY, "identity.properties"), 30);
        flipBit(findLargestFile(WITNESS, "journal-"), 50_000);
        flipBit(findLargestFile(GATEWAY, ".sst"), 5_000);
        flipBit(findLargestFile(COORDINATOR, "log."), 100);
        flipBit(findLargestFile("coordinator-east", "snapshot."), 100);
        flipBit(findLargestFile("coordinator-west", "currentEpoch"), 0);
        Load load = startLoad();

        for (String process : List.of("node-0-2", "node-0-3", "node-0-4", FIRST_STANDBY, WITNESS, GATEWAY)) {
            awaitCondition("store_repaired", process);
        }
        for (String process : List.of(COORDINATOR, "coordinator-east", "coordinator-west")) {
            awaitCondition("store_damaged", process);
        }

        long epoch = getEpoch();
        MoreFiles.deleteRecursively(getStore(FIRST_PRIMARY).resolve("log"), RecursiveDeleteOption.ALLOW_INSECURE);
        scenario.awaitSignedOffLedger(0, epoch);
        assertThat(cluster.isRunning(FIRST_PRIMARY)).isFalse();
        load.stop();
        assertPromisesKept();
    }

    @Test
    void repairsAFlippedBitInEachKindOfRowFile() throws IOException {
        startCluster(createOptions().putSetting(Setting.ROW_TAIL_BYTES, 64 << 10));
        payNewPayroll();
        scenario.awaitReplication(0);
        Map<String, String> suffixByNode =
                Map.of(FIRST_STANDBY, ".rows", "node-0-2", ".run", "node-0-3", ".filter", "node-0-4", ".index");

        for (Map.Entry<String, String> node : suffixByNode.entrySet()) {
            // A running node may replace the file at any time.
            cluster.terminate(node.getKey());
            flipBit(findLargestFile(node.getKey(), node.getValue()), 100);
            cluster.start(node.getKey());
        }
        Load load = startLoad();

        for (String node : suffixByNode.keySet()) {
            awaitCondition("store_repaired", node);
        }
        scenario.awaitRole(0, FIRST_STANDBY, "standby");
        load.stop();
        assertPromisesKept();
    }

    @Test
    void recoversFromAFlippedBitInALogOfEveryNode() throws IOException {
        startCluster(createOptions());
        payNewPayroll();
        scenario.awaitReplication(0);
        long epoch = getEpoch();
        String[] nodes = {FIRST_PRIMARY, FIRST_STANDBY, "node-0-2", "node-0-3", "node-0-4"};

        cluster.kill(nodes);
        for (String node : nodes) {
            flipBit(findLargestFile(node, ".rows"), 100);
        }
        cluster.start(nodes);

        for (String node : nodes) {
            awaitCondition("store_repaired", node);
        }
        scenario.awaitSignedOffLedger(0, epoch);
        payNewPayroll();
        assertPromisesKept();
    }

    @Test
    void listsTheExactGapBesideForeignOldTruncatedAndDamagedStores() throws IOException {
        rehearseAndFormatAgain();

        failOverAfter(process -> replaceStore(process, "rehearsal"), true);
        saveStores("old");
        cluster = LocalCluster.up(createOptions());
        payNewPayroll();
        failOverAfter(process -> replaceStore(process, "old"), false);
        failOverAfter(
                process -> {
                    for (Path file : listFiles(getStore(process))) {
                        try (RandomAccessFile content = new RandomAccessFile(file.toFile(), "rw")) {
                            content.setLength(Math.min(content.length() / 2, 20_000));
                        }
                    }
                },
                false);
        failOverAfter(
                process -> {
                    for (Path file : listFiles(getStore(process))) {
                        flipBit(file, Math.min(Files.size(file) / 2, 1_000));
                    }
                },
                false);

        assertShardStopsWithTwoForeignWitnesses();
        assertPromisesKept();
    }

    /** That is more than the design tolerates. Nothing is discarded, so the shard recovers with the right disks. */
    private void assertShardStopsWithTwoForeignWitnesses() throws IOException {
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll payroll = scenario.submitNewPayroll(GAP_SIZE, 0);
        long epoch = getEpoch();
        List<String> witnesses = List.of(WITNESS, "witness-0-west");
        for (String witness : witnesses) {
            cluster.kill(witness);
            saveStore(witness, "real");
            replaceStore(witness, "rehearsal");
            cluster.start(witness);
        }

        cluster.kill(FIRST_PRIMARY);
        waitOutFailureDetection();
        assertThat(getEpoch()).isEqualTo(epoch);

        for (String witness : witnesses) {
            cluster.kill(witness);
            replaceStore(witness, "real");
            cluster.start(witness);
        }
        cluster.resumeReplication(ReplicationScope.ALL);
        scenario.awaitSignedOffLedger(0, epoch);
        scenario.awaitPaidOnce(payroll);
    }

    private void rehearseAndFormatAgain() throws IOException {
        startCluster(createOptions());
        try (Scenario rehearsal = new Scenario(cluster, 2)) {
            rehearsal.awaitPaidOnce(rehearsal.submitNewPayroll(GAP_SIZE, 0));
        }
        scenario.close();
        saveStores("rehearsal");
        for (ClusterProcess process : cluster.getClusterFile().processes()) {
            if (Files.exists(process.dataDirectory())) {
                MoreFiles.deleteRecursively(process.dataDirectory(), RecursiveDeleteOption.ALLOW_INSECURE);
            }
            if (List.of(ClusterProcess.WITNESS, ClusterProcess.COORDINATOR).contains(process.kind())) {
                DataDirectoryInitializer.format(
                        directory.resolve("config/topology.json"), process.name(), process.dataDirectory());
            }
        }
        startCluster(createOptions());
        payNewPayroll();
    }

    /** Gives one process of each kind the fault, and then destroys the primary. Afterwards it replaces what is unusable. */
    private void failOverAfter(StoreFault fault, boolean isForeign) throws IOException {
        String[] processes = {FIRST_STANDBY, WITNESS, GATEWAY, COORDINATOR};
        cluster.stallReplication(ReplicationScope.ALL);
        Payroll payroll = scenario.submitNewPayroll(GAP_SIZE, 0);
        cluster.terminate(processes);
        for (String process : processes) {
            fault.inject(process);
        }
        cluster.start(processes);
        if (isForeign) {
            List.of(FIRST_STANDBY, WITNESS, COORDINATOR).forEach(process -> awaitCondition("foreign_history", process));
        }
        long epoch = getEpoch();

        cluster.destroy(FIRST_PRIMARY);
        cluster.resumeReplication(ReplicationScope.ALL);

        Ledger ledger = scenario.awaitSignedOffLedger(0, epoch);
        assertThat(scenario.readEntries(ledger))
                .containsKeys(scenario.getKeys(payroll).toArray(String[]::new));
        scenario.awaitPaidOnce(payroll);
        if (isForeign) {
            cluster.destroy(FIRST_STANDBY, WITNESS, COORDINATOR);
            cluster.start(FIRST_STANDBY, WITNESS, COORDINATOR);
        }
        cluster.start(FIRST_PRIMARY);
        cluster.awaitReady();
        cluster.failBack();
    }

    private void saveStores(String label) throws IOException {
        cluster.down();
        for (String process : List.of(FIRST_STANDBY, WITNESS, "witness-0-west", GATEWAY, COORDINATOR)) {
            saveStore(process, label);
        }
    }

    private void saveStore(String process, String label) throws IOException {
        copyFiles(getStore(process), savedStores.resolve(label).resolve(process));
    }

    private void replaceStore(String process, String label) throws IOException {
        MoreFiles.deleteRecursively(getStore(process), RecursiveDeleteOption.ALLOW_INSECURE);
        copyFiles(savedStores.resolve(label).resolve(process), getStore(process));
    }

    private static void copyFiles(Path source, Path target) throws IOException {
        for (Path file : listFiles(source)) {
            Path copy = target.resolve(source.relativize(file));
            MoreFiles.createParentDirectories(copy);
            Files.copy(file, copy);
        }
    }

    private void awaitCondition(String code, String process) {
        Scenario.waitUntil(
                "the health assessment has code=%s for %s".formatted(code, process),
                () -> readConditions().stream()
                        .anyMatch(condition ->
                                condition.contains('"' + code + '"') && condition.contains('"' + process + '"')));
    }

    private List<String> readConditions() {
        return cluster
                .createOperatorApi(LocalCluster.WEST)
                .get("/v1/health")
                .requireSuccess()
                .findParents("code")
                .stream()
                .map(JsonNode::toString)
                .toList();
    }

    private Path getDataDirectory(String process) {
        return cluster.getClusterFile().getProcess(process).dataDirectory();
    }

    private Path getStore(String process) {
        return getDataDirectory(process).resolve("store");
    }

    private Path findLargestFile(String process, String namePart) throws IOException {
        return listFiles(getDataDirectory(process)).stream()
                .filter(file -> file.getFileName().toString().contains(namePart))
                .max(Comparator.comparingLong(file -> file.toFile().length()))
                .orElseThrow();
    }

    private static List<Path> listFiles(Path root) throws IOException {
        try (Stream<Path> paths = Files.walk(root)) {
            return paths.filter(
                            path -> Files.isRegularFile(path) && path.toFile().length() > 0)
                    .sorted()
                    .toList();
        }
    }

    private static void flipBit(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 1);
        }
    }
}
