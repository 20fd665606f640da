package dev.payoutdb.server.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.payoutdb.core.proto.EnsembleIdentity;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EnsembleFilesTest {
    @TempDir
    Path directory;

    @Test
    void distinguishesFormattedMemberFromEmptyOneAlsoAfterRestart() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory)) {
            EnsembleFiles files =
                    new EnsembleFiles(ensemble.getConfig(TestEnsemble.EAST).dataDirectory());
            assertThat(files.readIdentity().getFormatted()).isTrue();
            ensemble.startMembers(TestEnsemble.EAST);
            assertThat(files.readIdentity().getFormatted()).isTrue();

            ensemble.stopAndWipeMember(TestEnsemble.EAST);
            assertThat(files.readIdentity()).isEqualTo(EnsembleIdentity.getDefaultInstance());
            ensemble.startMembers(TestEnsemble.EAST);
            assertThat(files.readIdentity()).isEqualTo(EnsembleIdentity.getDefaultInstance());
        }
    }

    @Test
    void reportsADeletedTransactionLog() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory)) {
            ensemble.startMembers(TestEnsemble.EAST, TestEnsemble.CENTRAL);
            ensemble.waitUntilConnected(TestEnsemble.EAST, TestEnsemble.CENTRAL);
            ZooKeeperStore store = ensemble.getStore(TestEnsemble.EAST);
            // A member creates its transaction log at its first write, which may follow its connection.
            await().atMost(TestEnsemble.TIMEOUT)
                    .until(() -> store.readOrCreateEnsembleId().isPresent());
            Path dataDirectory = ensemble.getConfig(TestEnsemble.EAST).dataDirectory();
            EnsembleFiles files = new EnsembleFiles(dataDirectory);
            assertThat(files.findDamage(store, _ -> {})).isEmpty();

            try (DirectoryStream<Path> logs = Files.newDirectoryStream(dataDirectory.resolve("version-2"), "log.*")) {
                for (Path log : logs) {
                    Files.delete(log);
                }
            }

            assertThat(files.findDamage(store, _ -> {})).get().asString().contains("was deleted");
        }
    }

    @Test
    void doesNotTakeAnotherMemberIndexForDamage() throws Exception {
        try (TestEnsemble ensemble = new TestEnsemble(directory)) {
            EnsembleConfig config = ensemble.getConfig(TestEnsemble.WEST);
            ZooKeeperStore.start(config).close();

            assertThatThrownBy(() -> ZooKeeperStore.start(new EnsembleConfig(
                            TestEnsemble.EAST,
                            config.dataDirectory(),
                            config.members(),
                            config.clientPort(),
                            config.keyStoreFile(),
                            config.trustStoreFile())))
                    .isNotInstanceOf(DamagedDatabaseException.class)
                    .hasMessageContaining("zookeeper.id");
        }
    }
}
