package dev.payoutdb.storage.kv;

import static dev.payoutdb.storage.kv.RowModel.decodeValue;
import static dev.payoutdb.storage.kv.RowModel.encode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.payoutdb.core.proto.RowManifest;
import dev.payoutdb.core.proto.StoredRowFile;
import dev.payoutdb.core.proto.StoredRun;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs {@link RowFiles} on one thread, with a model of RocksDB, under power loss, damage and a full disk. */
class RowFilesFaultTest {
    private static final RowLayout LAYOUT = new RowLayout("a", "p", "c", 4 << 10, 2);
    private static final RowLayout UNSEALED_LAYOUT = new RowLayout("", "cp", "", 1 << 30);
    private static final RowFiles.Executors DIRECT =
            new RowFiles.Executors(Runnable::run, Runnable::run, Runnable::run);
    private static final int WRITE_COUNT = 40;

    @TempDir
    Path root;

    private record Commit(RowManifest manifest, NavigableMap<String, String> rows) {}

    /** Any commit since the last flush may be the last one that is durable. */
    private static final class ModelCatalog implements RowCatalog {
        final List<Commit> candidates = new ArrayList<>();
        final List<DamagedStoreException> damage = new ArrayList<>();
        NavigableMap<String, String> rows = new TreeMap<>();
        Runnable onCommit = () -> {};

        @Override
        public Batch createBatch() {
            return createBatch(null);
        }

        Batch createBatch(@Nullable NavigableMap<String, String> newRows) {
            return new Batch() {
                @Override
                public void addMutation(Mutation mutation) {
                    throw new AssertionError("The layout includes every key");
                }

                @Override
                public void commit(RowManifest manifest) {
                    rows = newRows == null ? rows : newRows;
                    candidates.add(new Commit(manifest, rows));
                    onCommit.run();
                }

                @Override
                public void close() {}
            };
        }

        @Override
        public long getSequenceNumber() {
            return 0;
        }

        @Override
        public void flush() {
            candidates.subList(0, candidates.size() - 1).clear();
        }

        @Override
        public void recordDamage(DamagedStoreException error) {
            damage.add(error);
        }
    }

    /** Tracks what is durable, instead of making it so. */
    private static class ModelDirectory extends RowDirectory {
        final Map<String, Long> syncedBytes = new HashMap<>();
        final Set<String> syncedNames = new HashSet<>();
        Runnable onChange = () -> {};

        ModelDirectory(Path path, long seed) throws IOException {
            super(Files.createDirectories(path), new Random(seed));
        }

        @Override
        void appendBytes(RowFile file, ByteBuffer bytes) throws IOException {
            super.appendBytes(file, bytes);
            onChange.run();
        }

        @Override
        void syncFile(RowFile file) throws IOException {
            syncedBytes.put(file.getName(), file.getChannel().size());
        }

        @Override
        void syncNames() throws IOException {
            MoreFiles.listFiles(resolve(""))
                    .forEach(file -> syncedNames.add(file.getFileName().toString()));
        }

        @Override
        void deleteFile(String name) throws IOException {
            super.deleteFile(name);
            onChange.run();
        }

        /** Copies what a power loss may leave. Unsynced names may be lost, and unsynced bytes are lost or arbitrary. */
        void copyAfterPowerLoss(Path target, Random random) throws IOException {
            for (Path file : MoreFiles.listFiles(resolve("")).stream().sorted().toList()) {
                String name = file.getFileName().toString();
                if (syncedNames.contains(name) || random.nextBoolean()) {
                    byte[] bytes = Files.readAllBytes(file);
                    int durableBytes = Math.toIntExact(syncedBytes.getOrDefault(name, 0L));
                    for (int index = durableBytes; index < bytes.length; index += 100) {
                        bytes[index] ^= 1;
                    }
                    Files.write(
                            target.resolve(name), Arrays.copyOf(bytes, random.nextInt(durableBytes, bytes.length + 1)));
                }
            }
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void recoversEveryPossiblyDurableCommitAfterAPowerLossAtEveryWrite(long seed) throws IOException {
        RowModel model = new RowModel(seed, "acp", 200);
        ModelCatalog catalog = new ModelCatalog();
        ModelDirectory directory = new ModelDirectory(root.resolve("store"), seed);
        Random random = new Random(seed);
        List<Throwable> failures = new ArrayList<>();
        Runnable check = () -> {
            try {
                for (Commit commit : catalog.candidates) {
                    assertRecovers(directory, commit, model, random);
                }
            } catch (IOException | RuntimeException | AssertionError e) {
                failures.add(e);
            }
        };
        directory.onChange = check;
        catalog.onCommit = check;

        try (RowFiles files = new RowFiles(directory, catalog, null, LAYOUT, DIRECT)) {
            for (int count = 0; count < WRITE_COUNT && failures.isEmpty(); count++) {
                writeNext(files, catalog, model);
            }
        }

        assertThat(failures).isEmpty();
        RowManifest last = catalog.candidates.getLast().manifest();
        assertThat(last.getRunsList()).anyMatch(StoredRun::getMerged);
        assertThat(last.getExpiringRunsList()).isNotEmpty();
        assertThat(last.getIndexesCount()).isLessThan(4);
        assertThat(last.getResidentLog().getByteCount()).isLessThan(40_000);
    }

    private void assertRecovers(ModelDirectory source, Commit commit, RowModel model, Random random)
            throws IOException {
        Path path = root.resolve("recovered");
        ModelDirectory directory = new ModelDirectory(path, random.nextLong());
        source.copyAfterPowerLoss(path, random);
        ModelCatalog catalog = new ModelCatalog();
        try (RowFiles files = new RowFiles(directory, catalog, commit.manifest(), LAYOUT, DIRECT)) {
            assertThat(MoreFiles.listFiles(path))
                    .hasSameSizeAs(files.getVersions().peekFiles().listFiles().keySet());
            // The new rows lie where the lost ones did.
            List<Mutation> newRows = List.of(createRow("a-new", "1"), createRow("p-new", "2"));
            files.write(newRows, catalog.createBatch());
            files.startCompactions();

            NavigableMap<String, String> expected = new TreeMap<>(commit.rows());
            expected.putAll(Map.of("a-new", "1", "p-new", "2"));
            assertRows(files, model, expected);
            assertThat(catalog.damage).isEmpty();
        }
        MoreFiles.deleteRecursively(path, RecursiveDeleteOption.ALLOW_INSECURE);
    }

    /** Linux reports a failed write-back to one fsync only, so the write's last fsync succeeds. */
    @Test
    void failsALargeWriteIfAnFsyncBesideItsAppendsFails() throws IOException {
        ModelCatalog catalog = new ModelCatalog();
        ModelDirectory directory = new ModelDirectory(root, 9) {
            private boolean hasFailed;

            @Override
            void syncFile(RowFile file) throws IOException {
                if (!hasFailed && file.getChannel().size() > 1 << 20) {
                    hasFailed = true;
                    throw new IOException("Input/output error");
                }
            }
        };
        try (RowFiles files = new RowFiles(directory, catalog, null, UNSEALED_LAYOUT, DIRECT)) {
            int commitCount = catalog.candidates.size();
            List<Mutation> rows = IntStream.range(0, 120)
                    .mapToObj(index -> new Mutation(encode("p" + index), new byte[100_000]))
                    .toList();

            assertThatThrownBy(() -> files.write(rows, catalog.createBatch())).hasMessage("Input/output error");
            assertThat(catalog.candidates).hasSize(commitCount);
        }
    }

    @Test
    void freesTheSpaceOfReplacedAndDeletedRowsOfAnExpiringTable() throws IOException {
        ModelCatalog catalog = new ModelCatalog();
        Random random = new Random(8);
        int liveRowCount = 200;
        byte[] value = new byte[100];
        try (RowFiles files = new RowFiles(new ModelDirectory(root, 8), catalog, null, LAYOUT, DIRECT)) {
            for (int index = 0; index < 50 * liveRowCount; index++) {
                random.nextBytes(value);
                files.write(
                        List.of(
                                new Mutation(encode("c" + index), value),
                                new Mutation(encode("c" + (index - liveRowCount)), null)),
                        catalog.createBatch());
            }

            for (int index = 0; index < 50 * liveRowCount; index++) {
                assertThat(files.get(encode("c" + index)) != null).isEqualTo(index >= 49 * liveRowCount);
            }
        }
        assertThat(catalog.candidates.getLast().manifest().getExpiringRunsList().stream()
                        .mapToLong(run -> run.getFile().getByteCount())
                        .sum())
                .isBetween(1L, 3L * liveRowCount * value.length);
    }

    @Test
    void neverAnswersWronglyAfterABitFlipsAndVerificationFindsEachFlip() throws IOException {
        RowModel model = new RowModel(4, "acp", 200);
        ModelCatalog catalog = new ModelCatalog();
        ModelDirectory directory = new ModelDirectory(root, 4);
        try (RowFiles files = new RowFiles(directory, catalog, null, LAYOUT, DIRECT)) {
            while (catalog.candidates.getLast().manifest().getRunsCount() < 6
                    || catalog.candidates.getLast().manifest().getTails(0).getByteCount() == 0) {
                writeNext(files, catalog, model);
            }
            Set<String> damagedKinds = new HashSet<>();
            for (Map.Entry<RowFile, StoredRowFile> file :
                    files.getVersions().peekFiles().listFiles().entrySet()) {
                Path path = directory.resolve(file.getKey().getName());
                StoredRowFile stored = file.getValue();
                for (long offset = 0; offset < stored.getByteCount(); offset += offset < 24 ? 1 : 211) {
                    flipBit(path, offset);
                    assertThat(RowFileVerifier.findDamage(path, stored.getByteCount(), stored.getChecksum(), _ -> {}))
                            .isPresent();
                    if (countDamagedReads(files, model) > 0) {
                        damagedKinds.add(MoreFiles.getFileExtension(path));
                    }
                    // The scan has repaired a log.
                    if (stored.getParity().isEmpty()) {
                        flipBit(path, offset);
                    }
                }
                assertThat(RowFileVerifier.findDamage(path, stored.getByteCount(), stored.getChecksum(), _ -> {}))
                        .isEmpty();
            }
            assertThat(damagedKinds).containsExactlyInAnyOrder("rows", "run", "filter", "index");
        }
    }

    private static int countDamagedReads(RowFiles files, RowModel model) throws IOException {
        NavigableMap<String, String> expected = model.copyRows();
        int count = 0;
        for (String key : model.getKeys()) {
            try {
                assertThat(decodeValue(files.get(encode(key)))).isEqualTo(expected.get(key));
            } catch (DamagedStoreException _) {
                count++;
            }
        }
        List<Row> rows = new ArrayList<>();
        try {
            scanRows(files, rows);
            assertThat(rows).hasSameSizeAs(expected.keySet());
        } catch (DamagedStoreException _) {
            count++;
        }
        assertThat(RowModel.decodeRows(rows))
                .isEqualTo(List.copyOf(expected.entrySet()).subList(0, rows.size()));
        return count;
    }

    @Test
    void keepsWritingAndCopiesNoDamageIntoARun() throws IOException {
        RowModel model = new RowModel(5, "acp", 200);
        ModelCatalog catalog = new ModelCatalog();
        ModelDirectory directory = new ModelDirectory(root, 5);
        try (RowFiles files = new RowFiles(directory, catalog, null, LAYOUT, DIRECT)) {
            files.write(List.of(createRow("p-damaged", "value")), catalog.createBatch());
            RowFile tail =
                    files.getVersions().peekFiles().tails().getFirst().rows().file();
            flipBit(directory.resolve(tail.getName()), 12);

            for (int count = 0; count < WRITE_COUNT; count++) {
                writeNext(files, catalog, model);
            }

            assertThat(catalog.damage).hasSize(1);
            assertThatThrownBy(() -> files.get(encode("p-damaged"))).isInstanceOf(DamagedStoreException.class);
            NavigableMap<String, String> expected = model.copyRows();
            expected.put("p-damaged", "value");
            assertRows(files, model, expected);
        }
    }

    @Test
    void repairsALogWhoseDamageLiesInDistinctColumnsAndChangesNoOther() throws IOException {
        RowModel model = new RowModel(9, "cp", 200);
        ModelCatalog catalog = new ModelCatalog();
        Random random = new Random(9);
        int stripeBytes = LogParity.STRIPE_BYTES;
        try (RowFiles files = new RowFiles(new ModelDirectory(root, 9), catalog, null, UNSEALED_LAYOUT, DIRECT)) {
            for (int count = 0; count < WRITE_COUNT; count++) {
                writeNext(files, catalog, model);
            }
            files.write(List.of(createRow("p-large", "x".repeat(3 * stripeBytes))), catalog.createBatch());
            RowLog.Extent tail = files.getVersions().peekFiles().tails().getFirst();
            Path path = root.resolve(tail.rows().file().getName());
            byte[] original = Files.readAllBytes(path);

            for (int count = 0; count < 200; count++) {
                int byteCount = 512 << random.nextInt(6);
                int offset = random.nextInt(original.length / 512) * 512;
                byte[] damaged = original.clone();
                Arrays.fill(damaged, offset, Math.min(original.length, offset + byteCount), (byte) random.nextInt());
                Files.write(path, damaged, StandardOpenOption.WRITE);

                assertThat(tail.repairFile())
                        .as("offset=%d, byteCount=%d", offset, byteCount)
                        .isTrue();
                assertThat(path).hasBinaryContent(original);
            }

            flipBit(path, 4);
            flipBit(path, stripeBytes + stripeBytes / 2);
            assertThat(tail.repairFile()).isTrue();
            assertThat(path).hasBinaryContent(original);

            flipBit(path, 100);
            flipBit(path, 100 + stripeBytes);
            byte[] damaged = Files.readAllBytes(path);
            assertThat(tail.repairFile()).isFalse();
            assertThat(path).hasBinaryContent(damaged);
            assertThatThrownBy(() -> scanRows(files, new ArrayList<>())).isInstanceOf(DamagedStoreException.class);
        }
    }

    @Test
    void refusesAllWritesAfterAFullDiskAndLosesNoCommit() throws IOException {
        for (int failingAppend = 1; failingAppend < 60; failingAppend++) {
            RowModel model = new RowModel(6, "acp", 200);
            ModelCatalog catalog = new ModelCatalog();
            int[] remainingAppends = {failingAppend};
            ModelDirectory directory = new ModelDirectory(root.resolve("store-" + failingAppend), 6) {
                @Override
                void appendBytes(RowFile file, ByteBuffer bytes) throws IOException {
                    if (--remainingAppends[0] == 0) {
                        super.appendBytes(file, bytes.limit(bytes.limit() / 2));
                        throw new IOException("No space left on device");
                    }
                    super.appendBytes(file, bytes);
                }
            };
            try (RowFiles files = new RowFiles(directory, catalog, null, LAYOUT, DIRECT)) {
                assertThatThrownBy(() -> {
                            for (int count = 0; count < 10 * WRITE_COUNT; count++) {
                                writeNext(files, catalog, model);
                            }
                        })
                        .hasRootCauseMessage("No space left on device");
                assertThatThrownBy(() -> writeNext(files, catalog, model))
                        .hasRootCauseMessage("No space left on device");
                assertRows(files, model, catalog.rows);
            }
            assertThat(catalog.damage).isEmpty();
            assertRecovers(directory, catalog.candidates.getLast(), model, new Random(6));
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 100})
    void sortsALogOneWindowAtATime(int windowKeyCount) throws IOException {
        RowModel model = new RowModel(7, "cp", 200);
        ModelCatalog catalog = new ModelCatalog();
        try (RowFiles files = new RowFiles(new ModelDirectory(root, 7), catalog, null, UNSEALED_LAYOUT, DIRECT)) {
            for (int count = 0; count < WRITE_COUNT; count++) {
                writeNext(files, catalog, model);
            }
            SortedRows cursor = new SortedRows(
                    files.getVersions().peekFiles().tails().getFirst().rows(), encode("pr"), windowKeyCount);

            for (String startKey : List.of("", "p", "cr", "c")) {
                List<Row> rows = new ArrayList<>();
                for (Mutation row = cursor.seek(encode(startKey)).readNext(); row != null; row = cursor.readNext()) {
                    byte[] value = row.value();
                    if (value != null) {
                        rows.add(new Row(row.key(), value));
                    }
                }
                assertThat(RowModel.decodeRows(rows))
                        .containsExactlyElementsOf(
                                model.copyRows().subMap(startKey, "pr").entrySet());
            }
        }
    }

    private static void writeNext(RowFiles files, ModelCatalog catalog, RowModel model) {
        try {
            files.write(model.createWrite(), catalog.createBatch(model.copyRows()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void assertRows(RowFiles files, RowModel model, NavigableMap<String, String> expected)
            throws IOException {
        for (String key : model.getKeys()) {
            assertThat(decodeValue(files.get(encode(key)))).isEqualTo(expected.get(key));
        }
        List<Row> rows = new ArrayList<>();
        scanRows(files, rows);
        assertThat(RowModel.decodeRows(rows)).isEqualTo(List.copyOf(expected.entrySet()));
    }

    private static void scanRows(RowFiles files, List<Row> rows) throws IOException {
        try (RowReader reader = new RowReader(LAYOUT, files.getVersions().acquire())) {
            for (byte prefix : encode("acp")) {
                reader.readRows(new byte[] {prefix}, new byte[] {(byte) (prefix + 1)}, rows::add);
            }
        }
    }

    private static Mutation createRow(String key, String value) {
        return new Mutation(encode(key), encode(value));
    }

    static void flipBit(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ (1 << (offset % Byte.SIZE)));
        }
    }
}
