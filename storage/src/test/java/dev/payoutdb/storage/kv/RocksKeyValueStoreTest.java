package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.storage.ChildJvm;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RocksKeyValueStoreTest {
    private static final HexFormat HEX = HexFormat.of();
    private static final byte[] FIRST_KEY = {};
    private static final byte[] LAST_KEY = HEX.parseHex("ffffffffffffffffff");

    @TempDir
    Path directory;

    @Test
    void matchesSortedMapWithUnsignedKeys() {
        Random random = new Random(1);
        NavigableMap<String, String> model = new TreeMap<>();
        for (int round = 0; round < 10; round++) {
            try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
                List<String> rowsAtSnapshot = formatEntries(model);
                KeyValueStore.Snapshot snapshot = store.createSnapshot();
                Map<String, Mutation> batch = new LinkedHashMap<>();
                for (int i = 0; i < 100; i++) {
                    String key = HEX.toHexDigits((byte) random.nextInt(256));
                    String value = random.nextInt(3) == 0 ? null : HEX.toHexDigits(random.nextInt());
                    batch.put(key, new Mutation(HEX.parseHex(key), value == null ? null : HEX.parseHex(value)));
                    model.compute(key, (_, _) -> value);
                }
                store.write(List.copyOf(batch.values()));
                batch.values()
                        .forEach(mutation ->
                                assertThat(store.get(mutation.key())).isEqualTo(mutation.value()));
                assertThat(formatRows(store.scan(HEX.parseHex("70"), HEX.parseHex("90"), 1_000)))
                        .isEqualTo(formatEntries(model.subMap("70", "90")));
                assertThat(formatRows(store.scan(FIRST_KEY, LAST_KEY, 7)))
                        .isEqualTo(formatEntries(model).subList(0, 7));
                assertThat(formatRows(store.scanBackward(HEX.parseHex("70"), HEX.parseHex("90"), 1_000)))
                        .isEqualTo(formatEntries(model.subMap("70", "90")).reversed());
                assertThat(formatRows(store.scanBackward(FIRST_KEY, LAST_KEY, 7)))
                        .isEqualTo(formatEntries(model).reversed().subList(0, 7));
                assertThat(formatRows(snapshot.scan(FIRST_KEY, 1 << 20))).isEqualTo(rowsAtSnapshot);
                assertThat(snapshot.scan(FIRST_KEY, 11)).hasSize(Math.min(3, rowsAtSnapshot.size()));
                store.flush();
            }
        }
    }

    @Test
    void showsStagedRowsOnlyOnceTheyAreInstalled() {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            store.write(createRow(1));
            store.writeStaged(createRow(2));
            store.discardStaged();
            store.writeStaged(createRow(3));
            store.writeStaged(createRow(4));
            assertThat(listKeys(store)).containsExactly(1);

            store.installStaged(false);

            assertThat(listKeys(store)).containsExactly(3, 4);
        }
    }

    @Test
    void keepsTheOldRowsUnlessAnInterruptedInstallationHadMovedThemAway() throws IOException {
        for (boolean wasMoved : List.of(false, true)) {
            Path root = directory.resolve("moved-" + wasMoved);
            try (KeyValueStore store = RocksKeyValueStore.open(root)) {
                store.write(createRow(1));
                store.writeStaged(createRow(2));
            }
            Files.move(root.resolve("staged"), root.resolve("loaded"));
            if (wasMoved) {
                Files.move(root.resolve("current"), root.resolve("discarded"));
            }

            try (KeyValueStore store = RocksKeyValueStore.open(root)) {
                assertThat(listKeys(store)).containsExactly(wasMoved ? 2 : 1);
                assertThat(store.scanStaged(FIRST_KEY, 100)).hasSize(wasMoved ? 0 : 1);
            }
            assertThat(root.toFile().list()).doesNotContain("loaded", "discarded");
        }
    }

    private static List<Mutation> createRow(int key) {
        return List.of(new Mutation(new byte[] {(byte) key}, new byte[] {0}));
    }

    private static List<Integer> listKeys(KeyValueStore store) {
        return store.scan(FIRST_KEY, LAST_KEY, 10).stream()
                .map(row -> (int) row.key()[0])
                .toList();
    }

    @Test
    void installingNothingRemovesRowsAndArchivesOnRequest() {
        KeyValueStore store = RocksKeyValueStore.open(directory);
        for (boolean archive : List.of(false, true)) {
            store.write(createRow(1));
            store.installStaged(archive);
            assertThat(listKeys(store)).isEmpty();
        }
        assertThatThrownBy(() -> RocksKeyValueStore.open(directory)).isInstanceOf(UncheckedIOException.class);
        store.close();
        assertThatThrownBy(() -> store.get(FIRST_KEY)).hasMessageContaining("closed");
        assertThat(directory.toFile().list()).contains("archive-1").doesNotContain("discarded", "archive-2");
    }

    @Test
    void scanThrowsOnDamagedBlock() throws IOException {
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            store.write(EndlessWriter.createBatch(0));
            store.flush();
        }
        try (Stream<Path> files = Files.walk(directory)) {
            Path table = files.filter(path -> path.toString().endsWith(".sst"))
                    .findFirst()
                    .orElseThrow();
            byte[] content = Files.readAllBytes(table);
            content[content.length / 2] ^= 1;
            Files.write(table, content);
        }
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            assertThatThrownBy(() -> store.scan(FIRST_KEY, LAST_KEY, Integer.MAX_VALUE))
                    .hasMessageContaining("checksum mismatch");
            assertThatThrownBy(() -> store.scanBackward(FIRST_KEY, LAST_KEY, Integer.MAX_VALUE))
                    .hasMessageContaining("checksum mismatch");
        }
    }

    @Test
    void killLeavesPrefixOfWholeBatchesAndNoTemporaryFile(@TempDir Path temporaryDirectory) throws Exception {
        int lastBatch = 60;
        Process writer = ChildJvm.startProcess(EndlessWriter.class, directory, temporaryDirectory);
        try (BufferedReader output = writer.inputReader(StandardCharsets.UTF_8)) {
            assertThat(output.lines().anyMatch(Integer.toString(lastBatch)::equals))
                    .isTrue();
            writer.destroyForcibly().waitFor();
        }
        assertThat(temporaryDirectory).isEmptyDirectory();
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            Map<Integer, Integer> rowCounts = new TreeMap<>();
            store.scan(FIRST_KEY, LAST_KEY, Integer.MAX_VALUE)
                    .forEach(row -> rowCounts.merge(ByteBuffer.wrap(row.key()).getInt(4), 1, Integer::sum));
            // Only three memtables fit in memory, so automatic flushes must have followed the explicit one.
            assertThat(rowCounts.size()).isGreaterThan(EndlessWriter.FLUSHED_BATCH + 1);
            for (int batch = 0; batch < rowCounts.size(); batch++) {
                assertThat(rowCounts).containsEntry(batch, EndlessWriter.ROW_COUNT);
            }
        }
    }

    private static List<String> formatRows(List<Row> rows) {
        return rows.stream()
                .map(row -> HEX.formatHex(row.key()) + "=" + HEX.formatHex(row.value()))
                .toList();
    }

    private static List<String> formatEntries(Map<String, String> entries) {
        return entries.entrySet().stream()
                .map(entry -> entry.getKey() + "=" + entry.getValue())
                .toList();
    }

    /** Writes batches of 2 MB whose keys interleave, and prints the number of each. */
    static final class EndlessWriter {
        static final int ROW_COUNT = 2_000;
        static final int FLUSHED_BATCH = 2;

        private EndlessWriter() {}

        static List<Mutation> createBatch(int batch) {
            List<Mutation> mutations = new ArrayList<>();
            for (int row = 0; row < ROW_COUNT; row++) {
                mutations.add(new Mutation(
                        ByteBuffer.allocate(8).putInt(row).putInt(batch).array(), new byte[1_000]));
            }
            return mutations;
        }

        public static void main(String[] arguments) {
            // Every key begins with a zero byte.
            RowLayout layout = arguments.length > 1 ? new RowLayout("", "\0", "", 3 << 20, 2) : null;
            KeyValueStore store = RocksKeyValueStore.open(Path.of(arguments[0]), layout);
            for (int batch = 0; !System.out.checkError(); batch++) {
                store.write(createBatch(batch));
                if (batch == FLUSHED_BATCH) {
                    store.flush();
                }
                System.out.println(batch);
            }
        }
    }
}
