package dev.payoutdb.server.node.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PositionTableTest {
    @ParameterizedTest(name = "seed={0}")
    @ValueSource(longs = {1, 2, 3, 4})
    void scansMatchAModelWhileGenerationsAreWrittenLate(long seed, @TempDir Path directory) {
        Random random = new Random(seed);
        NavigableMap<Long, String> model = new TreeMap<>();
        List<Mutation> unwritten = new ArrayList<>();
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            PositionTable<String> table =
                    new PositionTable<>(store, 'o', row -> row.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));
            for (int step = 0; step < 3_000; step++) {
                long position = random.nextLong(1, 200);
                int operation = random.nextInt(100);
                if (operation < 4) {
                    store.write(unwritten);
                    unwritten.clear();
                    if (operation < 2) {
                        table.freezeGeneration().forEach(unwritten::add);
                    }
                } else if (model.remove(position) != null) {
                    table.delete(position);
                } else {
                    model.put(position, "row-" + step);
                    table.insert(position, "row-" + step);
                }
                assertThat(scanInPages(table, position, random.nextInt(1, 40)))
                        .isEqualTo(model.tailMap(position, false));
            }
        }
    }

    @Test
    void readsTheStoreOnlyAFewTimesBeforeManyUnwrittenDeletions(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            AtomicInteger scanCount = new AtomicInteger();
            KeyValueStore countingStore = Reflection.newProxy(KeyValueStore.class, (_, method, arguments) -> {
                scanCount.addAndGet(method.getName().equals("scan") ? 1 : 0);
                return method.invoke(store, arguments);
            });
            PositionTable<String> table = new PositionTable<>(
                    countingStore, 'o', row -> row.getBytes(UTF_8), bytes -> new String(bytes, UTF_8));
            LongStream.rangeClosed(1, 4_000).forEach(position -> table.insert(position, "row"));
            store.write(table.freezeGeneration());
            table.dropFrozenGeneration();
            LongStream.range(1, 4_000).forEach(table::delete);

            assertThat(table.scan(0, 1)).containsOnlyKeys(4_000L);
            assertThat(scanCount.get()).isBetween(1, 10);
        }
    }

    private static NavigableMap<Long, String> scanInPages(PositionTable<String> table, long afterPosition, int limit) {
        NavigableMap<Long, String> rows = new TreeMap<>();
        for (NavigableMap<Long, String> page = table.scan(afterPosition, limit);
                !page.isEmpty();
                page = table.scan(page.lastKey(), limit)) {
            assertThat(page.size()).isLessThanOrEqualTo(limit);
            rows.putAll(page);
        }
        return rows;
    }
}
