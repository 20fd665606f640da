package dev.payoutdb.server.node.state.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Streams;
import dev.payoutdb.server.gateway.ManualLoop;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.RocksKeyValueStore;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RowTableTest {
    @Test
    void returnsTheChangeOfARowThatWasReadAhead(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            RowTable<String, String> table = createTable(store);
            table.add("changed", "old");
            table.add("unchanged", "same");
            writeGeneration(table, store);
            ManualLoop loop = new ManualLoop();
            table.createLoad(List.of("changed", "unchanged", "added", "absent")).start(loop, _ -> {});
            loop.advance(1);

            table.add("changed", "new");
            table.add("added", "first");
            writeGeneration(table, store);

            // A read from the store would return these.
            store.write(Stream.of("unchanged", "absent")
                    .map(key -> new Mutation(RowTable.encodeKey('c', key), new byte[1]))
                    .toList());
            assertThat(table.find("unchanged")).isEqualTo("same");
            assertThat(table.find("absent")).isNull();

            assertThat(table.find("changed")).isEqualTo("new");
            assertThat(table.find("added")).isEqualTo("first");
        }
    }

    @Test
    void prefetchesABoundedNumberOfBytes(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            String row = "x".repeat(8_000);
            List<String> keys =
                    IntStream.range(0, 4_000).mapToObj(index -> "k" + index).toList();
            store.write(keys.stream()
                    .map(key -> new Mutation(RowTable.encodeKey('c', key), row.getBytes(UTF_8)))
                    .toList());
            RowTable<String, String> table = createTable(store);
            RowTable<String, String>.Prefetch prefetch = table.createPrefetch();

            assertThat(prefetch.readRows(keys).size()).isBetween(100, 1_200);
            prefetch.runWith(() -> assertThat(keys).allMatch(key -> row.equals(table.findView(key))));
        }
    }

    @Test
    void returnsAndWritesTheLastChangeOfRowsThatArePackedAtAnyTime(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            RowTable<String, String> table = createTable(store);
            Map<String, String> expectedRows = new HashMap<>();
            List<Mutation> unwritten = new ArrayList<>();
            Random random = new Random(1);
            for (int step = 0; step < 100_000; step++) {
                String key = createKey(random.nextInt(300));
                if (random.nextBoolean()) {
                    table.pack(key);
                } else if (table.findDirty(key) == null && random.nextBoolean()) {
                    table.addPacked(key, "packed-" + step);
                    expectedRows.put(key, "packed-" + step);
                } else if (table.findDirty(key) == null) {
                    expectedRows.put(
                            key,
                            table.add(
                                    key, step + "-".repeat(random.nextInt(random.nextInt(200) == 0 ? 100_000 : 200))));
                }
                if (random.nextInt(400) == 0) {
                    store.write(unwritten);
                    unwritten.clear();
                    if (random.nextInt(4) == 0) {
                        table.dropFrozenGeneration();
                    }
                    table.freezeGeneration().forEach(unwritten::add);
                    assertThat(unwritten)
                            .extracting(mutation -> new String(mutation.key(), UTF_8))
                            .doesNotHaveDuplicates();
                }
                String readKey = createKey(random.nextInt(300));
                table.touchRows(List.of(key, readKey), new ArrayList<>());
                assertThat(table.find(readKey)).as("step=%d", step).isEqualTo(expectedRows.get(readKey));
            }
            store.write(unwritten);
            writeGeneration(table, store);
            RowTable<String, String> reopened = createTable(store);
            expectedRows.forEach((key, row) -> assertThat(reopened.find(key)).isEqualTo(row));
        }
    }

    @Test
    void usesAPrefetchedRowOnlyWhileItIsCurrent(@TempDir Path directory) {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            RowTable<String, String> table = createTable(store);
            Map<String, String> expectedRows = new HashMap<>();
            Map<String, RowTable<String, String>.Prefetch> prefetchedRows = new HashMap<>();
            List<Mutation> unwritten = new ArrayList<>();
            Random random = new Random(2);
            for (int step = 0; step < 50_000; step++) {
                String key = "key-" + random.nextInt(40);
                switch (random.nextInt(20)) {
                    case 0 -> {
                        store.write(unwritten);
                        unwritten.clear();
                        table.freezeGeneration().forEach(unwritten::add);
                    }
                    case 1, 2, 3, 4 -> expectedRows.put(key, table.add(key, "row-" + step));
                    case 5, 6, 7, 8 -> table.pack(key);
                    case 9, 10, 11 -> {
                        prefetchedRows.put(key, table.createPrefetch());
                        prefetchedRows.get(key).readRows(List.of(key, key));
                    }
                    case 12 -> {
                        store.write(unwritten);
                        unwritten.clear();
                        table.dropFrozenGeneration();
                    }
                    default ->
                        prefetchedRows
                                .getOrDefault(key, table.createPrefetch())
                                .runWith(() ->
                                        assertThat(table.findView(key)).as(key).isEqualTo(expectedRows.get(key)));
                }
            }
        }
    }

    @Test
    void iteratesTheSameRowsInBothOrders() {
        PackedRows rows = new PackedRows();
        Map<String, Integer> expectedLengths = new TreeMap<>();
        Random random = new Random(3);
        for (int step = 0; step < 5_000; step++) {
            String key = "key-" + random.nextInt(2_000);
            if (random.nextInt(5) == 0) {
                rows.remove(key.getBytes(UTF_8));
                expectedLengths.remove(key);
            } else {
                rows.put(key.getBytes(UTF_8), new byte[step], step);
                expectedLengths.put(key, step);
            }
        }
        List<String> expected =
                expectedLengths.entrySet().stream().map(row -> "c" + row).toList();

        assertThat(describeRows(rows, true)).isEqualTo(expected);
        assertThat(describeRows(rows, false)).containsExactlyInAnyOrderElementsOf(expected);
    }

    /** The first 32 keys have equal hash codes. */
    private static String createKey(int index) {
        return index < 32
                ? Integer.toBinaryString(32 + index).replace("0", "Aa").replace("1", "BB")
                : "kë" + index;
    }

    private static List<String> describeRows(PackedRows rows, boolean isSorted) {
        return Streams.stream(rows.iterateRows((byte) 'c', isSorted))
                .map(row -> new String(row.key(), UTF_8) + "=" + row.value().length)
                .toList();
    }

    private static RowTable<String, String> createTable(KeyValueStore store) {
        return new RowTable<>(
                store,
                'c',
                new RowTable.Codec<>(
                        Function.identity(),
                        Function.identity(),
                        row -> row.getBytes(UTF_8),
                        bytes -> new String(bytes, UTF_8),
                        String::length));
    }

    private static void writeGeneration(WriteBackTable table, KeyValueStore store) {
        // The second generation removes the first from memory.
        store.write(table.freezeGeneration());
        store.write(table.freezeGeneration());
    }
}
