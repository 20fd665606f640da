package dev.payoutdb.server.coordinator.zookeeper;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.EnsembleIdentity;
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
