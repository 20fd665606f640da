package dev.payoutdb.server.node.shard;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.server.gateway.ManualLoop;
import dev.payoutdb.server.node.shard.Recovery.Phase;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.storage.disk.FileDisk;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import dev.payoutdb.storage.log.JournalLogStore;
import dev.payoutdb.storage.log.LogStore;
import java.nio.file.Path;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class RecoveryPhaseTest {
    private static final long EPOCH = 2;

    private final ManualLoop loop = new ManualLoop();
    private FileDisk disk;
    private LogStore logStore;
    private KeyValueStore store;
    private Recovery recovery;

    @BeforeEach
    void createRecovery(@TempDir Path logDirectory, @TempDir Path stateDirectory) {
        disk = new FileDisk(logDirectory);
        logStore = JournalLogStore.open(disk, loop, 1 << 20);
        store = RocksKeyValueStore.open(stateDirectory);
        recovery = new Recovery(EPOCH, logStore.getLog(0), new ShardState(store, "cluster", 0), loop::monotonicMillis);
    }

    @AfterEach
    void closeStores() {
        logStore.close();
        disk.close();
        store.close();
    }

    @ParameterizedTest
    @EnumSource(names = "COPYING_TAIL", mode = EnumSource.Mode.EXCLUDE)
    void refusesEveryPhaseButTheSuccessor(Phase next) {
        recovery.transitionTo(Phase.SEALING);

        assertThatThrownBy(() -> recovery.transitionTo(next))
                .hasMessage("Illegal recovery transition from phase=SEALING to next=%s in epoch=2", next);
    }

    @Test
    void refusesToApplyALogWithoutItsEpochStart() {
        recovery.transitionTo(Phase.SEALING);
        recovery.transitionTo(Phase.COPYING_TAIL);

        assertThatThrownBy(() -> recovery.transitionTo(Phase.APPLYING_TAIL))
                .hasMessageContaining("uncommitted start of epoch=2");
    }

    @Test
    void refusesAppendsAndActivationBeforeTheTailIsApplied() {
        recovery.transitionTo(Phase.SEALING);
        recovery.transitionTo(Phase.COPYING_TAIL);
        logStore.getLog(0)
                .append(LogChunk.newBuilder()
                        .setEpoch(EPOCH)
                        .setFirstPosition(1)
                        .setRecordCount(1)
                        .build());
        recovery.transitionTo(Phase.APPLYING_TAIL);

        assertThatThrownBy(recovery::checkMayAppend).hasMessageContaining("phase=APPLYING_TAIL");
        assertThatThrownBy(() -> recovery.transitionTo(Phase.CONFIGURING))
                .hasMessageContaining("applied_position=0 at end_position=1");
    }
}
