package dev.payoutdb.storage.kv;

import static dev.payoutdb.storage.kv.RowModel.decodeRows;
import static dev.payoutdb.storage.kv.RowModel.decodeValue;
import static dev.payoutdb.storage.kv.RowModel.encode;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.StoreFile;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.StoreFiles.Checkpoint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tests a {@link RocksKeyValueStore} with row files, beside its background threads. */
@Timeout(300)
class RowFileStoreTest {
    private static final RowLayout LAYOUT = new RowLayout("a", "p", "c", 16 << 10, 2);

    @TempDir
    Path root;

    private final RowModel model = new RowModel(1, "aAbcdpz", 1_000);

    @Test
    void hashesAsTheReferenceImplementationDoes() {
        Random random = new Random(1);
        for (int length = 0; length < 300; length++) {
            byte[] key = new byte[length];
            random.nextBytes(key);
            KeyHasher hasher = new KeyHasher(random.nextLong(), random.nextLong());

            assertThat(hasher.hash(key))
                    .isEqualTo(Hashing.sipHash24(hasher.keyLow(), hasher.keyHigh())
                            .hashBytes(key)
                            .asLong());
        }
    }

    @Test
    void matchesASortedMapAcrossCompactionsSnapshotsAndRestarts() {
        Random random = new Random(1);
        for (int start = 0; start < 3; start++) {
            // The last start shows that row files do not depend on the requested layout.
            try (KeyValueStore store = RocksKeyValueStore.open(root, start < 2 ? LAYOUT : null);
                    KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
                NavigableMap<String, String> oldRows = model.copyRows();
                writeRows(store, 100);

                model.assertMatches(store);
                assertThat(RowModel.readAllRows(snapshot)).containsExactlyElementsOf(oldRows.entrySet());
                NavigableMap<String, String> rows = model.copyRows();
                for (int count = 0; count < 100; count++) {
                    List<String> bounds = random.ints(2, 0, model.getKeys().size())
                            .mapToObj(model.getKeys()::get)
                            .sorted()
                            .toList();
                    int limit = random.nextInt(500);
                    assertThat(decodeRows(store.scan(encode(bounds.getFirst()), encode(bounds.getLast()), limit)))
                            .containsExactlyElementsOf(Iterables.limit(
                                    rows.subMap(bounds.getFirst(), bounds.getLast())
                                            .entrySet(),
                                    limit));
                }
            }
        }
    }

    @Test
    void sealsOnlyExcessTailsUntilTheDelayOfCompactionsEnds() throws InterruptedException, IOException {
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            store.delayCompactions(Duration.ofHours(1));
            writeFullTails(store, 0, 5);
            Thread.sleep(200);
            assertThat(listFiles(root, ".run")).isEmpty();

            // A write would wait forever at 24 unsealed tails.
            writeFullTails(store, 5, 40);

            store.delayCompactions(Duration.ZERO);
            waitUntilSealed(root);
            for (int index = 0; index < 40; index++) {
                assertThat(store.get(encode("p" + index))).hasSize(20_000);
            }
        }
    }

    private static void writeFullTails(KeyValueStore store, int startIndex, int endIndex) {
        for (int index = startIndex; index < endIndex; index++) {
            store.write(List.of(new Mutation(encode("p" + index), new byte[20_000])));
        }
    }

    @Test
    void findsEveryRowOfARunWithManyDirectoryPages() throws IOException {
        List<Mutation> rows = IntStream.range(0, 30_000)
                .mapToObj(index -> createRow("p" + index * 2, "%300d".formatted(index)))
                .toList();
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            store.write(rows);
            waitUntilSealed(root);

            for (int index = 0; index < rows.size(); index++) {
                assertThat(store.get(rows.get(index).key()))
                        .isEqualTo(rows.get(index).value());
                assertThat(store.get(encode("p" + (index * 2 + 1)))).isNull();
            }
            List<byte[]> values = store.getAll(IntStream.range(0, 2 * rows.size())
                    .mapToObj(index -> encode("p" + index))
                    .toList());
            for (int index = 0; index < values.size(); index++) {
                assertThat(values.get(index))
                        .isEqualTo(index % 2 == 0 ? rows.get(index / 2).value() : null);
            }
            assertThat(store.scan(encode("p"), encode("q"), Integer.MAX_VALUE)).hasSameSizeAs(rows);
        }
    }

    @Test
    void mergesSmallAndLargeIndexesAtTheSameTime() {
        // An index is large from 128 entries.
        try (KeyValueStore store = RocksKeyValueStore.open(root, new RowLayout("a", "p", "c", 1 << 10, 2))) {
            for (int count = 0; count < 5; count++) {
                writeRows(store, 30);
                model.assertMatches(store);
            }
        }
    }

    @Test
    void showsConcurrentReadersWholeWritesAndNoOlderRow() {
        try (KeyValueStore store = RocksKeyValueStore.open(root, new RowLayout("a", "p", "c", 2 << 10, 2))) {
            writeCounter(store, 0);
            CompletableFuture<?> writer = CompletableFuture.runAsync(
                    () -> IntStream.range(1, 300).forEach(step -> writeCounter(store, step)));
            int[] newestSteps = new int[2];
            while (!writer.isDone()) {
                try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
                    assertThat(RowModel.readAllRows(snapshot).stream()
                                    .map(Map.Entry::getValue)
                                    .distinct())
                            .hasSize(1);
                }
                for (int table = 0; table < newestSteps.length; table++) {
                    String value = requireNonNull(decodeValue(store.get(encode(table == 0 ? "a" : "p"))));
                    assertThat(Integer.parseInt(value.strip())).isGreaterThanOrEqualTo(newestSteps[table]);
                    newestSteps[table] = Integer.parseInt(value.strip());
                }
            }
            writer.join();
        }
    }

    private static void writeCounter(KeyValueStore store, int step) {
        String value = "%300d".formatted(step);
        store.write(List.of(createRow("a", value), createRow("p", value), createRow("z", value)));
    }

    @Test
    void keepsNoRowOfAWriteWhoseIterableThrows() {
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            writeRows(store, 3);
            Iterable<Mutation> failing = Iterables.transform(model.getKeys(), key -> {
                if (key.startsWith("z")) {
                    throw new IllegalStateException("The encoder failed");
                }
                return createRow(key, "x".repeat(3_000));
            });

            assertThatIllegalStateException().isThrownBy(() -> store.write(failing));

            model.assertMatches(store);
            writeRows(store, 3);
            model.assertMatches(store);
        }
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            model.assertMatches(store);
        }
    }

    @Test
    void movesTheTablesOfAnOlderStoreOutOfRocksDb() throws IOException {
        try (KeyValueStore store = RocksKeyValueStore.open(root)) {
            writeFlushedRows(store);
        }
        try (KeyValueStore store = RocksKeyValueStore.openTuned(root)) {
            writeFlushedRows(store);
            model.assertMatches(store);
        }
        for (int start = 0; start < 2; start++) {
            try (RocksKeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
                model.assertMatches(store);
                writeRows(store, 20);
                waitUntilSealed(root);

                for (String key : model.getKeys()) {
                    if (!store.needsSortedKeys((byte) key.charAt(0))) {
                        assertThat(store.<Boolean>runOperation(
                                        "read", open -> open.getHandle().get(encode(key)) == null))
                                .isTrue();
                    }
                }
            }
        }
    }

    /** Writes enough tables for a compaction of RocksDB. */
    private void writeFlushedRows(KeyValueStore store) {
        for (int count = 0; count < 10; count++) {
            writeRows(store, 5);
            store.flush();
        }
    }

    @Test
    void answersReadsDuringAReplacement() {
        List<Mutation> rows = List.of(createRow("a", "1"), createRow("p", "1"));
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            store.write(rows);
            CompletableFuture<?> replacer = CompletableFuture.runAsync(() -> {
                for (int count = 0; count < 10; count++) {
                    store.writeStaged(rows);
                    store.installStaged(false);
                }
            });
            while (!replacer.isDone()) {
                rows.forEach(row -> assertThat(store.get(row.key())).isEqualTo(row.value()));
                assertThat(store.isCached(encode("p-absent"))).isFalse();
            }
            replacer.join();
        }
    }

    @Test
    void installsStagedRowsThatSurvivedARestart() {
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            store.write(List.of(createRow("a-old", "1"), createRow("p-old", "1")));
            IntStream.range(0, 60).forEach(_ -> store.writeStaged(model.createWrite()));
        }
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            assertThat(decodeRows(store.scanStaged(new byte[0], Integer.MAX_VALUE)))
                    .containsExactlyElementsOf(model.copyRows().entrySet());
            assertThat(store.get(encode("p-old"))).isNotNull();

            store.installStaged(false);

            model.assertMatches(store);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"both", "source", "target"})
    void copiesACheckpointWhileTheSourceWrites(String storesWithLayout) {
        try (KeyValueStore source = RocksKeyValueStore.open(
                        root.resolve("source"), storesWithLayout.equals("target") ? null : LAYOUT);
                KeyValueStore target = RocksKeyValueStore.open(
                        root.resolve("target"), storesWithLayout.equals("source") ? null : LAYOUT)) {
            writeRows(source, 60);
            NavigableMap<String, String> expected = model.copyRows();
            try (Checkpoint checkpoint = source.getFiles().createCheckpoint()) {
                writeRows(source, 60);
                target.getFiles().beginCopy(checkpoint.listFiles()).forEach(file -> copyFile(checkpoint, file, target));
            }
            target.getFiles().stageCopy();
            target.installStaged(false);

            try (KeyValueStore.Snapshot snapshot = target.createSnapshot()) {
                assertThat(RowModel.readAllRows(snapshot)).containsExactlyElementsOf(expected.entrySet());
            }
        }
    }

    @Test
    void keepsTheCompleteRunsOfAnInterruptedCopyAndRefusesADamagedFile() throws IOException {
        try (KeyValueStore source = RocksKeyValueStore.open(root.resolve("source"), LAYOUT);
                KeyValueStore target = RocksKeyValueStore.open(root.resolve("target"), LAYOUT)) {
            source.write(List.of(createRow("p-large", "x".repeat(20_000))));
            waitUntilSealed(root.resolve("source"));
            source.write(List.of(createRow("a", "1"), createRow("p", "1")));
            try (Checkpoint checkpoint = source.getFiles().createCheckpoint()) {
                for (StoreFile file : target.getFiles().beginCopy(checkpoint.listFiles())) {
                    if (RowFile.isRowFile(file.getName())) {
                        byte[] damaged = checkpoint
                                .readFile(file.getName(), 0, Integer.MAX_VALUE)
                                .toByteArray();
                        damaged[0] ^= 1;
                        target.getFiles().writeCopy(file, 0, ByteString.copyFrom(damaged));
                        assertThatThrownBy(() -> target.getFiles().completeFile(file))
                                .isInstanceOf(DamagedStoreException.class);
                    }
                    copyFile(checkpoint, file, target);
                }

                assertThat(target.getFiles().beginCopy(checkpoint.listFiles()))
                        .extracting(StoreFile::getName)
                        .allMatch(name -> name.matches(".*\\.rows|MANIFEST.*|CURRENT"));
            }
            target.getFiles().stageRowsOfPartialCopy();

            assertThat(target.findDamage()).isEmpty();
            assertThat(decodeRows(target.scanStaged(new byte[0], Integer.MAX_VALUE)))
                    .extracting(Map.Entry::getKey)
                    .containsExactly("p-large");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".rows", ".run", ".filter", ".index"})
    void remembersVerifiedDamageUntilTheRowsAreReplaced(String suffix) throws IOException {
        try (RocksKeyValueStore store = createSealedStore()) {
            store.verifyFiles(_ -> {});
            assertThat(store.findDamage()).isEmpty();

            RowFilesFaultTest.flipBit(findFile(suffix), 5);
            store.verifyFiles(_ -> {});
            assertThat(store.findDamage().orElseThrow()).contains(suffix);

            store.installStaged(false);
            store.verifyFiles(_ -> {});
            assertThat(store.findDamage()).isEmpty();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".run", ".filter", ".index"})
    void recordsTheDamageThatALookupFinds(String suffix) throws IOException {
        createSealedStore().close();
        RowFilesFaultTest.flipBit(findFile(suffix), 5);
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            assertThatThrownBy(() -> store.get(encode("p"))).isInstanceOf(DamagedStoreException.class);
        }
        try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            assertThat(store.findDamage()).isPresent();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {".rows", ".run", ".filter", ".index"})
    void treatsATruncatedOrMissingFileAsDamage(String suffix) throws IOException {
        createSealedStore().close();
        Path file = findFile(suffix);

        Files.write(file, new byte[1]);
        assertThatThrownBy(() -> RocksKeyValueStore.open(root, LAYOUT)).isInstanceOf(DamagedStoreException.class);
        Files.delete(file);
        assertThatThrownBy(() -> RocksKeyValueStore.open(root, LAYOUT)).isInstanceOf(DamagedStoreException.class);
    }

    @Test
    void scansAllRowsOfALogWithADamagedRow() throws IOException {
        try (RocksKeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
            store.write(IntStream.range(100, 200)
                    .mapToObj(index -> createRow("a" + index, "x".repeat(100)))
                    .toList());
            RowFilesFaultTest.flipBit(findFile(".rows"), 8_000);

            try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
                assertThat(RowModel.readAllRows(snapshot))
                        .extracting(Map.Entry::getValue)
                        .hasSize(100)
                        .containsOnly("x".repeat(100));
            }
            assertThat(store.findDamage()).isPresent();
        }
    }

    @Test
    void opensADamagedLogAndRecordsItsDamage() throws IOException {
        createSealedStore().close();
        RowFilesFaultTest.flipBit(findFile(".rows"), 5);

        for (int start = 0; start < 2; start++) {
            try (KeyValueStore store = RocksKeyValueStore.open(root, LAYOUT)) {
                assertThat(store.findDamage().orElseThrow()).contains(".rows");
                assertThat(store.get(encode("a"))).isEqualTo(encode("1"));
            }
        }
    }

    private RocksKeyValueStore createSealedStore() throws IOException {
        RocksKeyValueStore store = RocksKeyValueStore.open(root, LAYOUT);
        store.write(List.of(createRow("a", "1"), createRow("p", "x".repeat(20_000))));
        waitUntilSealed(root);
        return store;
    }

    /** Then the only logs are the resident log and one tail. */
    private static void waitUntilSealed(Path directory) throws IOException {
        while (listFiles(directory, ".rows").size() > 2) {
            Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
        }
    }

    private Path findFile(String suffix) throws IOException {
        return Iterables.getOnlyElement(
                Iterables.filter(listFiles(root, suffix), file -> file.toFile().length() > 0));
    }

    private static List<Path> listFiles(Path directory, String suffix) throws IOException {
        List<Path> files = new ArrayList<>(MoreFiles.listFiles(directory.resolve("current")));
        files.removeIf(file -> !file.toString().endsWith(suffix));
        return files;
    }

    private void writeRows(KeyValueStore store, int writeCount) {
        IntStream.range(0, writeCount).forEach(_ -> store.write(model.createWrite()));
    }

    private static Mutation createRow(String key, String value) {
        return new Mutation(encode(key), encode(value));
    }

    private static void copyFile(Checkpoint checkpoint, StoreFile file, KeyValueStore target) {
        int pageBytes = 10_000;
        long offset = 0;
        do {
            ByteString page = checkpoint.readFile(file.getName(), offset, pageBytes);
            assertThat((long) page.size()).isEqualTo(Math.min(pageBytes, file.getByteCount() - offset));
            target.getFiles().writeCopy(file, offset, page);
            offset += pageBytes;
        } while (offset < file.getByteCount());
        target.getFiles().completeFile(file);
    }
}
