package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.log.UnsupportedFormatException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.rocksdb.RocksDBException;

class StoreDamageTest {
    private static final int ROW_COUNT = 1_000;
    private static final int FOOTER_BYTES = 53;

    @TempDir
    Path directory;

    @Test
    void findsAFlippedBitAnywhereInATable() throws IOException {
        createStore().close();
        Path table = findFile(".sst");
        long size = Files.size(table);
        List<Long> missedOffsets = new ArrayList<>();
        for (long offset = 0;
                offset < size;
                offset += offset < size - 5_000 ? 997 : offset < size - 2 * FOOTER_BYTES ? 17 : 1) {
            flipBit(table, offset);
            try {
                RocksFiles.verifyTable(table);
                missedOffsets.add(offset - size);
            } catch (RocksDBException _) {
                // The damage was found.
            }
            flipBit(table, offset);
        }
        assertThat(missedOffsets).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST-", "CURRENT"})
    void remembersVerifiedDamageUntilTheRowsAreReplaced(String fileName) throws IOException {
        try (RocksKeyValueStore store = createStore()) {
            store.verifyFiles(_ -> {});
            assertThat(store.findDamage()).isEmpty();

            Path file = findFile(fileName);
            flipBit(file, Files.size(file) / 2);
            store.verifyFiles(_ -> {});
            assertThat(store.findDamage().orElseThrow()).contains(fileName);

            store.installStaged(false);
            store.verifyFiles(_ -> {});
            assertThat(store.findDamage()).isEmpty();
        }
    }

    @Test
    void neverReportsAnUnreadableRowAsAbsent() throws IOException {
        createStore().close();
        flipBit(findFile(".sst"), 50_000);
        try (KeyValueStore store = RocksKeyValueStore.open(directory);
                KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
            int readableCount = snapshot.scan(createKey(0), Integer.MAX_VALUE).size();

            assertThat(readableCount).isBetween(1, ROW_COUNT - 1);
            assertThatThrownBy(() -> snapshot.scan(createKey(readableCount), 1))
                    .isInstanceOf(DamagedStoreException.class);
            assertThatThrownBy(() -> store.get(createKey(readableCount))).isInstanceOf(DamagedStoreException.class);
        }
        try (KeyValueStore store = RocksKeyValueStore.open(directory)) {
            assertThat(store.findDamage()).isPresent();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".sst", "MANIFEST-", "CURRENT"})
    void treatsAMissingFileAsDamage(String fileName) throws IOException {
        createStore().close();
        Files.delete(findFile(fileName));

        assertThatThrownBy(() -> RocksKeyValueStore.open(directory)).isInstanceOf(DamagedStoreException.class);
    }

    @Test
    void refusesANewerTableFormatWithoutCallingItDamage() throws IOException {
        createStore().close();
        Path table = findFile(".sst");
        // The footer ends with a little-endian version of 4 bytes, and a magic number of 8.
        flipBit(table, Files.size(table) - 11);

        assertThatThrownBy(() -> RocksKeyValueStore.open(directory)).isInstanceOf(UnsupportedFormatException.class);
    }

    @Test
    void salvagesTheRowsAroundADamagedBlock() throws IOException {
        createStore().close();
        flipBit(findFile(".sst"), 50_000);
        try (SalvagingKeyValueStore store = new SalvagingKeyValueStore(RocksKeyValueStore.open(directory))) {
            assertThat(countRows(store)).isBetween(900L, 999L);
            assertThat(store.findDamage()).isPresent();

            store.salvage();

            assertThat(countRows(store)).isBetween(900L, 999L);
            assertThat(store.findDamage()).isEmpty();
        }
    }

    private static long countRows(KeyValueStore store) {
        return IntStream.range(0, ROW_COUNT)
                .filter(index -> store.get(createKey(index)) != null)
                .count();
    }

    private RocksKeyValueStore createStore() {
        Random random = new Random(1);
        RocksKeyValueStore store = RocksKeyValueStore.open(directory);
        for (int index = 0; index < ROW_COUNT; index++) {
            byte[] value = new byte[100];
            random.nextBytes(value);
            store.write(List.of(new Mutation(createKey(index), value)));
        }
        store.flush();
        return store;
    }

    private static byte[] createKey(int index) {
        return ByteBuffer.allocate(Integer.BYTES).putInt(index).array();
    }

    private Path findFile(String namePart) throws IOException {
        try (Stream<Path> files = Files.list(directory.resolve("current"))) {
            return files.filter(file -> file.getFileName().toString().contains(namePart))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static void flipBit(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ 1);
        }
    }
}
