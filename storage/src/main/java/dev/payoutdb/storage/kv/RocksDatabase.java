package dev.payoutdb.storage.kv;

import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.RowManifest;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.rocksdb.FlushOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.WriteBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The rows of one directory: a RocksDB database, and the {@link RowFiles} that its manifest row names, if it has that row. */
final class RocksDatabase implements RowCatalog {
    private static final Logger LOG = LoggerFactory.getLogger(RocksDatabase.class);

    /** Beside row files, scans end here. */
    private static final byte[] MANIFEST_KEY = {(byte) 0xff, (byte) 0xff, 'r', 'o', 'w', 's'};

    private static final int LAZY_BATCH_RESERVED_BYTES = 64 << 20;
    private static final int CONVERSION_PAGE_BYTES = 8 << 20;

    private final Path directory;
    private final RocksDB handle;
    private final RocksOptions options;
    private final BiConsumer<RocksDatabase, String> onDamage;
    private final RowDirectory rowDirectory;

    // A thread starts only with its first task.
    private final ExecutorService sealer = createExecutor("row-sealer");
    private final ExecutorService merger = createExecutor("row-merger");
    private final ExecutorService syncer = createExecutor("row-syncer");
    private final ExecutorService closer = createExecutor("row-closer");

    private @Nullable RowFiles rowFiles;
    private volatile @Nullable String damage;

    private RocksDatabase(
            Path directory, RocksDB handle, RocksOptions options, BiConsumer<RocksDatabase, String> onDamage) {
        this.directory = directory;
        this.handle = handle;
        this.options = options;
        this.onDamage = onDamage;
        rowDirectory = new RowDirectory(directory, new SecureRandom(), syncer);
    }

    /** Its tasks are unnecessary after a shutdown. */
    private static ExecutorService createExecutor(String name) {
        return new ThreadPoolExecutor(
                1,
                1,
                0,
                TimeUnit.SECONDS,
                new LinkedBlockingQueue<>(),
                Thread.ofPlatform().daemon().name(name).factory(),
                new ThreadPoolExecutor.DiscardPolicy());
    }

    /**
     * Opens the database, and moves the tables of {@code layout} to row files, unless it has row files already.
     *
     * @param onDamage receives the damage that the row files or their writes find
     */
    static RocksDatabase open(
            Path directory,
            RocksOptions options,
            @Nullable RowLayout layout,
            BiConsumer<RocksDatabase, String> onDamage)
            throws IOException, RocksDBException {
        RocksDatabase database = new RocksDatabase(
                directory, RocksDB.open(options.getDatabaseOptions(), directory.toString()), options, onDamage);
        try {
            database.openRowFiles(layout);
            return database;
        } catch (IOException | RocksDBException | RuntimeException e) {
            database.close(true);
            throw e;
        }
    }

    private void openRowFiles(@Nullable RowLayout layout) throws IOException, RocksDBException {
        byte[] manifest = handle.get(MANIFEST_KEY);
        if (manifest != null || layout != null) {
            RowFiles opened = new RowFiles(
                    rowDirectory,
                    this,
                    manifest == null ? null : Protos.parse(RowManifest.parser(), manifest),
                    layout == null ? new RowLayout("", "", "", RowLayout.DEFAULT_TAIL_BYTES) : layout,
                    new RowFiles.Executors(sealer, merger, closer));
            rowFiles = opened;
            opened.preloadFilters();
            opened.startCompactions();
            for (int prefix = 0; prefix < Byte.MAX_VALUE; prefix++) {
                if (opened.getLayout().includes(prefix)) {
                    moveTable(opened, new byte[] {(byte) prefix}, new byte[] {(byte) (prefix + 1)});
                }
            }
        }
    }

    /** Each write moves one page atomically, so that a start after a crash continues with the rest. */
    private void moveTable(RowFiles target, byte[] startKey, byte[] endKey) throws IOException, RocksDBException {
        long rowCount = 0;
        for (byte[] pageKey = startKey; ; ) {
            PageCollector page = new PageCollector(CONVERSION_PAGE_BYTES);
            readRocksRows(null, pageKey, endKey, false, page);
            if (page.rows.isEmpty()) {
                break;
            }
            if (rowCount == 0) {
                LOG.info("Moving table={} in directory={} to row files", (char) startKey[0], directory);
            }
            byte[] lastKey = page.rows.getLast().key();
            byte[] nextKey = Arrays.copyOf(lastKey, lastKey.length + 1);
            try (RocksBatch batch = createBatch()) {
                batch.deleteRange(pageKey, nextKey);
                target.write(
                        page.rows.stream()
                                .map(row -> new Mutation(row.key(), row.value()))
                                .toList(),
                        batch);
            }
            rowCount += page.rows.size();
            pageKey = nextKey;
        }
        if (rowCount > 0) {
            handle.compactRange(startKey, endKey);
            LOG.info("Moved row_count={} of table={} to row files", rowCount, (char) startKey[0]);
        }
    }

    static byte[] getManifestKey() {
        return MANIFEST_KEY;
    }

    RocksDB getHandle() {
        return handle;
    }

    @Nullable
    RowFiles getRowFiles() {
        return rowFiles;
    }

    /** Returns the row files if they hold the table {@code prefix}. */
    @Nullable
    RowFiles findRowFiles(int prefix) {
        return rowFiles != null && rowFiles.getLayout().includes(prefix) ? rowFiles : null;
    }

    /** Reads a row of {@code files}. It is safe during and after {@link #close}, which makes it throw. */
    byte @Nullable [] get(RowFiles files, byte[] key) {
        try {
            return files.get(key);
        } catch (IOException e) {
            throw wrapFailure("read", e);
        } catch (DamagedStoreException e) {
            recordDamage(e);
            throw e;
        }
    }

    List<byte @Nullable []> getAll(RowFiles files, List<byte[]> keys) {
        try {
            return files.getAll(keys);
        } catch (IOException e) {
            throw wrapFailure("read", e);
        } catch (DamagedStoreException e) {
            recordDamage(e);
            throw e;
        }
    }

    void write(Iterable<Mutation> mutations) throws IOException {
        // Reserved pages take no memory until they are used, where growing a large batch would copy it.
        try (RocksBatch batch = new RocksBatch(this, mutations instanceof Collection ? 0 : LAZY_BATCH_RESERVED_BYTES)) {
            if (rowFiles == null) {
                mutations.forEach(batch::addMutation);
                batch.commit();
            } else {
                rowFiles.write(mutations, batch);
            }
        }
    }

    void writeBatch(WriteBatch batch) {
        try {
            handle.write(options.getWriteOptions(), batch);
        } catch (RocksDBException e) {
            throw wrapFailure("write", e);
        }
    }

    @Override
    public RocksBatch createBatch() {
        return new RocksBatch(this, 0);
    }

    @Override
    public long getSequenceNumber() {
        return handle.getLatestSequenceNumber();
    }

    @Override
    public void flush() {
        try (FlushOptions flushOptions = new FlushOptions()) {
            handle.flush(flushOptions.setWaitForFlush(true));
        } catch (RocksDBException e) {
            throw wrapFailure("flush", e);
        }
    }

    @Override
    public void recordDamage(DamagedStoreException error) {
        String description = String.valueOf(error.getMessage());
        damage = description;
        onDamage.accept(this, description);
    }

    /** Returns the last damage that {@code onDamage} has received, possibly before {@link #open} returned. */
    Optional<String> findDamage() {
        return Optional.ofNullable(damage);
    }

    RuntimeException wrapFailure(String operationName, Exception cause) {
        RuntimeException failure = RocksErrors.wrapFailure(operationName, directory, cause);
        if (failure instanceof DamagedStoreException damage) {
            recordDamage(damage);
        }
        return failure;
    }

    /** Returns up to {@code limit} rows of {@code [startKey, endKey)}. */
    List<Row> scan(byte[] startKey, byte[] endKey, int limit) throws IOException, RocksDBException {
        List<Row> rows = new ArrayList<>();
        Predicate<Row> collector = row -> rows.add(row) && rows.size() < limit;
        if (limit <= 0) {
            return rows;
        }
        if (isOnlyInRocks(startKey, endKey)) {
            readRocksRows(null, startKey, endKey, true, collector);
            return rows;
        }
        try (View view = createView()) {
            view.readRows(startKey, endKey, true, collector);
        }
        return rows;
    }

    boolean isOnlyInRocks(byte[] startKey, byte[] endKey) {
        return rowFiles == null
                || (findRowFiles(RowLayout.getPrefix(startKey)) == null
                        && Arrays.compareUnsigned(endKey, findSectionEnd(startKey)) <= 0);
    }

    /** Returns the key after {@code key} at which the rows pass from a table of the row files to RocksDB, or to such a table. */
    private byte[] findSectionEnd(byte[] key) {
        int prefix = RowLayout.getPrefix(key);
        for (int next = prefix + 1; next <= Byte.MAX_VALUE; next++) {
            if (findRowFiles(prefix) != null || findRowFiles(next) != null) {
                return new byte[] {(byte) next};
            }
        }
        return MANIFEST_KEY;
    }

    /** As {@link RowReader#readRows}, without an end if {@code endKey} is null. */
    private boolean readRocksRows(
            org.rocksdb.@Nullable Snapshot snapshot,
            byte[] startKey,
            byte @Nullable [] endKey,
            boolean fillsCache,
            Predicate<Row> consumer)
            throws RocksDBException {
        try (Slice upperBound = endKey == null ? null : new Slice(endKey);
                ReadOptions readOptions = new ReadOptions()) {
            if (upperBound != null) {
                readOptions.setIterateUpperBound(upperBound);
            }
            try (RocksIterator iterator =
                    handle.newIterator(readOptions.setSnapshot(snapshot).setFillCache(fillsCache))) {
                for (iterator.seek(startKey); iterator.isValid(); iterator.next()) {
                    if (!consumer.test(new Row(iterator.key(), iterator.value()))) {
                        return false;
                    }
                }
                // An iterator also becomes invalid on a checksum mismatch, which must not look like the last row.
                iterator.status();
                return true;
            }
        }
    }

    View createView() {
        return new View();
    }

    /** Collects rows up to the one that reaches a size. */
    private static final class PageCollector implements Predicate<Row> {
        final List<Row> rows = new ArrayList<>();
        private long remainingBytes;

        PageCollector(int maxBytes) {
            remainingBytes = maxBytes;
        }

        @Override
        public boolean test(Row row) {
            rows.add(row);
            remainingBytes -= row.key().length + row.value().length;
            return remainingBytes > 0;
        }
    }

    /** All rows at one instant, for one thread at a time. */
    final class View implements AutoCloseable {
        private org.rocksdb.@Nullable Snapshot snapshot;
        private final @Nullable RowReader reader;

        private View() {
            if (rowFiles == null) {
                snapshot = handle.getSnapshot();
                reader = null;
            } else {
                reader = new RowReader(
                        rowFiles.getLayout(), rowFiles.getVersions().acquireWithSnapshot(() -> {
                            snapshot = handle.getSnapshot();
                            return snapshot.getSequenceNumber();
                        }));
            }
        }

        /** As {@link KeyValueStore.Snapshot#scan}. */
        List<Row> readPage(byte[] startKey, int maxBytes) throws IOException, RocksDBException {
            PageCollector page = new PageCollector(maxBytes);
            try {
                readRows(startKey, reader == null ? null : MANIFEST_KEY, false, page);
            } catch (RocksDBException | DamagedStoreException e) {
                if (page.rows.isEmpty()) {
                    throw e;
                }
            }
            return page.rows;
        }

        private void readRows(byte[] startKey, byte @Nullable [] endKey, boolean fillsCache, Predicate<Row> consumer)
                throws IOException, RocksDBException {
            if (reader == null || endKey == null) {
                readRocksRows(snapshot, startKey, endKey, fillsCache, consumer);
                return;
            }
            byte[] lastEndKey = getLowerKey(endKey, MANIFEST_KEY);
            boolean needsRows = true;
            for (byte[] key = startKey; needsRows && Arrays.compareUnsigned(key, lastEndKey) < 0; ) {
                byte[] sectionEnd = getLowerKey(findSectionEnd(key), lastEndKey);
                needsRows = findRowFiles(RowLayout.getPrefix(key)) == null
                        ? readRocksRows(snapshot, key, sectionEnd, fillsCache, consumer)
                        : readFileRows(reader, key, sectionEnd, consumer);
                key = sectionEnd;
            }
        }

        private boolean readFileRows(RowReader source, byte[] startKey, byte[] endKey, Predicate<Row> consumer)
                throws IOException {
            try {
                return source.readRows(startKey, endKey, consumer);
            } catch (DamagedStoreException e) {
                recordDamage(e);
                throw e;
            }
        }

        @Override
        public void close() {
            handle.releaseSnapshot(snapshot);
            if (reader != null) {
                reader.close();
            }
        }
    }

    private static byte[] getLowerKey(byte[] first, byte[] second) {
        return Arrays.compareUnsigned(first, second) <= 0 ? first : second;
    }

    /** Flushes and closes the database, which has no open view. */
    void close(boolean ignoresErrors) throws RocksDBException {
        if (rowFiles != null) {
            rowFiles.stopCompactions();
        }
        sealer.close();
        merger.close();
        syncer.close();
        closer.close();
        if (rowFiles != null) {
            rowFiles.close();
        }
        rowDirectory.close();
        if (ignoresErrors) {
            handle.close();
        } else {
            handle.closeE();
        }
    }
}
