package dev.payoutdb.server.node.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.server.node.state.migration.StateMigration;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StateMigrationTest {
    private static final int ROW_COUNT = 3_000;

    @TempDir
    Path directory;

    @Test
    void repeatsAnInterruptedMigrationAndRunsACompletedOneOnlyOnce() {
        StateMigration.Step countRows = (store, header) -> StateLayout.convertRows(store, 'A', row -> {
            header.setPayoutCount(header.getPayoutCount() + 1);
            return List.of(new Mutation(row.key(), new byte[1_001]));
        });
        StateMigration.Step crash = (_, _) -> {
            throw new IllegalStateException("crash");
        };
        try (KeyValueStore store = createStore(1)) {
            assertThatThrownBy(() -> StateMigration.migrateIfNeeded(store, List.of(List.of(countRows), List.of(crash))))
                    .hasMessage("crash");
            StateMigration.migrateIfNeeded(store, List.of(List.of(countRows)));
            StateMigration.migrateIfNeeded(store, List.of(List.of(crash)));

            assertThat(new ShardState(store, "cluster", 0).getHeader().getPayoutCount())
                    .isEqualTo(ROW_COUNT);
            assertThat(store.scan(new byte[] {'A'}, new byte[] {'B'}, Integer.MAX_VALUE))
                    .hasSize(ROW_COUNT)
                    .allMatch(row -> row.value().length == 1_001);
        }
    }

    @Test
    void opensThePreviousVersion() {
        try (KeyValueStore store = createStore(1)) {
            assertThat(new ShardState(store, "cluster", 0).getHeader().getFormatVersion())
                    .isEqualTo(5);
        }
    }

    @Test
    void refusesANewerVersion() {
        try (KeyValueStore store = createStore(6)) {
            assertThatThrownBy(() -> new ShardState(store, "cluster", 0)).hasMessageContaining("format_version=6");
        }
    }

    private KeyValueStore createStore(int formatVersion) {
        KeyValueStore store = RocksKeyValueStore.open(directory);
        store.write(IntStream.range(0, ROW_COUNT)
                .mapToObj(index -> new Mutation(("A" + index).getBytes(StandardCharsets.UTF_8), new byte[1_000]))
                .toList());
        StateHeader header = StateHeader.newBuilder()
                .setFormatVersion(formatVersion)
                .setClusterId("cluster")
                .build();
        store.write(List.of(new Mutation(StateLayout.HEADER_KEY, header.toByteArray())));
        return store;
    }
}
