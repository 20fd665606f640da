package dev.payoutdb.server.node.state;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShardStateTest {
    @Test
    void discardsTheRowsOfASnapshotLoadThatAnEarlierReleaseDidNotComplete(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            byte[] key = {StateTables.ACCOUNT_PREFIX, 'x'};
            store.write(List.of(new KeyValueStore.Mutation(key, new byte[0])));

            ShardState state = new ShardState(store, "cluster", 0);

            assertThat(store.get(key)).isNull();
            assertThat(state.getApplied().getPosition()).isZero();
        }
    }
}
