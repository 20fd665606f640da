package dev.payoutdb.server.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.version.VersionRange;
import dev.payoutdb.server.config.TestTopologies;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DataDirectoryTest {
    private final TopologyFile topology = TestTopologies.createTopology(1);

    @TempDir
    Path path;

    @Test
    void refusesAnotherProcessClusterOrShardCount() {
        openDirectory(topology, "node-0-0").close();
        TopologyFile otherCluster = new TopologyFile(
                "other",
                topology.signOff(),
                topology.shardWitnessGroups(),
                topology.settings(),
                topology.provider(),
                "secrets",
                List.of(),
                Map.of(),
                topology.processes());

        assertThatThrownBy(() -> openDirectory(topology, "node-0-1")).hasMessageContaining("has name=node-0-0");
        assertThatThrownBy(() -> openDirectory(otherCluster, "node-0-0")).hasMessageContaining("has cluster_id=test");
        assertThatThrownBy(() -> openDirectory(TestTopologies.createTopology(2), "node-0-0"))
                .hasMessageContaining("has shard_count=1");
        openDirectory(topology, "node-0-0").close();
    }

    @Test
    void refusesADirectoryInUse() {
        try (DataDirectory _ = openDirectory(topology, "node-0-0")) {
            assertThatThrownBy(() -> openDirectory(topology, "node-0-0")).hasMessageContaining("in use");
        }
    }

    @Test
    void leavesAnUnrelatedDirectoryUntouched() throws IOException {
        Files.writeString(path.resolve("notes.txt"), "text");
        assertThatThrownBy(() -> openDirectory(topology, "node-0-0"))
                .hasMessageContaining("not a payoutdb data directory");
        assertThat(path.toFile().list()).containsExactly("notes.txt");
    }

    @Test
    void formatsOnlyOnce(@TempDir Path configDirectory) {
        Path topologyPath = configDirectory.resolve("topology.json");
        topology.write(topologyPath);
        DataDirectoryInitializer.format(topologyPath, "witness-east", path);
        assertThatThrownBy(() -> DataDirectoryInitializer.format(topologyPath, "witness-east", path))
                .hasMessageContaining("not empty");
    }

    @Test
    void setsCorruptRocksDbFilesAsideAndStartsEmpty() throws IOException {
        byte[] key = {1};
        try (DataDirectory directory = openDirectory(topology, "node-0-0")) {
            try (KeyValueStore store = RocksKeyValueStore.open(directory.getStatePath())) {
                store.write(List.of(new KeyValueStore.Mutation(key, key)));
                store.flush();
            }
            try (Stream<Path> files = Files.walk(directory.getStatePath())) {
                Path table = files.filter(file -> file.toString().endsWith(".sst"))
                        .findFirst()
                        .orElseThrow();
                Files.write(table, new byte[(int) Files.size(table)]);
            }
            try (KeyValueStore store = directory.openStore(() -> RocksKeyValueStore.open(directory.getStatePath()))) {
                assertThat(store.get(key)).isNull();
            }
            assertThat(path.resolve("corrupt-1/state")).isNotEmptyDirectory();
        }
    }

    @Test
    void setsAsideOnlyADamagedStoreAndNothingAfterOtherFailures() throws IOException {
        RuntimeException diskFull = new UncheckedIOException(new IOException("No space left on device"));
        RuntimeException damage = new DamagedStoreException("Checksum mismatch", null);
        try (DataDirectory directory = openDirectory(topology, "node-0-0")) {
            Files.createDirectory(directory.getLogPath());
            Files.createDirectory(directory.getStatePath());

            assertThatThrownBy(() -> directory.openStore(() -> {
                        throw diskFull;
                    }))
                    .isSameAs(diskFull);
            assertThat(directory.countCorruptStores()).isZero();

            assertThatThrownBy(() -> directory.openStore(() -> {
                        throw damage;
                    }))
                    .isSameAs(damage);
            assertThat(path.resolve("corrupt-1/state")).exists();
            assertThat(directory.getLogPath()).exists();
        }
    }

    private DataDirectory openDirectory(TopologyFile file, String name) {
        return DataDirectory.open(path, file, file.getProcess(name));
    }

    @Test
    void migratesThePreviousFormatVersionAndRefusesANewerOne() throws IOException {
        openDirectory(topology, "node-0-0").close();
        Path identityFile = path.resolve("identity.properties");
        String identity = Files.readString(identityFile);

        for (int version = 1; version <= 4; version++) {
            Files.writeString(identityFile, identity.replace("format_version=5", "format_version=" + version));
            openDirectory(topology, "node-0-0").close();
            assertThat(identityFile).content().contains("format_version=5");
        }

        Files.writeString(identityFile, identity.replace("format_version=5", "format_version=6"));
        assertThatThrownBy(() -> openDirectory(topology, "node-0-0")).hasMessageContaining("has format_version=6");
    }

    @Test
    void keepsTheFinalizedVersionAndRefusesAnUnsupportedOrDamagedOne() throws IOException {
        int version = VersionRange.SUPPORTED.newest();
        try (DataDirectory directory = openDirectory(topology, "node-0-0")) {
            assertThat(directory.getFinalizedVersion()).isZero();
            directory.storeFinalizedVersion(version);
            assertThat(directory.repairIdentityFile()).isEmpty();
        }
        try (DataDirectory directory = openDirectory(topology, "node-0-0")) {
            assertThat(directory.getFinalizedVersion()).isEqualTo(version);
        }
        Path identityFile = path.resolve("identity.properties");
        String identity = Files.readString(identityFile);

        Files.writeString(identityFile, identity.replaceAll("(?<=(cluster|finalized)_version=).*", "99"));
        assertThatThrownBy(() -> openDirectory(topology, "node-0-0"))
                .hasMessageContainingAll("has cluster_version=99", "cannot be rolled back");
        Files.writeString(identityFile, identity.replaceAll("(?<=(cluster|finalized)_version=).*", "2"));
        assertThatThrownBy(() -> openDirectory(topology, "node-0-0")).hasMessageContaining("supports both 2 and 3");
        Files.writeString(identityFile, identity.replaceAll("(?<=finalized_version=).*", "99"));
        assertThatThrownBy(() -> openDirectory(topology, "node-0-0")).hasMessageContaining("is damaged");
    }
}
