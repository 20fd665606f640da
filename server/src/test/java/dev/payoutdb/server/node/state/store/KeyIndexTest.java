package dev.payoutdb.server.node.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyIndexTest {
    private static final long[] RANGE_EDGES = {1, 8_191, 8_192, 16_383, 16_384};

    @Test
    void listsTheRowsThatADrainedBacklogLeavesAlsoAfterReopening(@TempDir Path directory) {
        Random random = new Random(1);
        TreeSet<Long> remaining = new TreeSet<>();
        random.longs(30, 1, 200_000).forEach(remaining::add);
        for (long position : RANGE_EDGES) {
            remaining.add(position);
        }
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            KeyIndex index = openIndex(store);
            for (long position = 1; position < 200_000; position++) {
                index.insert(position, "key");
            }
            writeGeneration(index, store);
            for (long position = 1; position < 200_000; position++) {
                if (!remaining.contains(position)) {
                    index.delete(position);
                }
            }
            assertThat(scanAll(index, 3)).containsExactlyElementsOf(remaining);
            writeGeneration(index, store);
            assertThat(scanAll(openIndex(store), 1_000)).containsExactlyElementsOf(remaining);
        }
    }

    private static KeyIndex openIndex(KeyValueStore store) {
        return new KeyIndex(
                new PositionTable<>(store, 'o', key -> key.getBytes(UTF_8), bytes -> new String(bytes, UTF_8)));
    }

    private static void writeGeneration(KeyIndex index, KeyValueStore store) {
        store.write(index.getTable().freezeGeneration());
        index.getTable().dropFrozenGeneration();
    }

    private static List<Long> scanAll(KeyIndex index, int limit) {
        List<Long> positions = new ArrayList<>();
        for (List<IndexEntry> page = index.scan(0, limit);
                !page.isEmpty();
                page = index.scan(positions.getLast(), limit)) {
            page.forEach(entry -> positions.add(entry.position()));
        }
        return positions;
    }
}
