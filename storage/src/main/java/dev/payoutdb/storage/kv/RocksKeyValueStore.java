package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.proto.StoredRowFile;
import dev.payoutdb.storage.disk.Directories;
import dev.payoutdb.storage.disk.DurableFiles;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.LiveFileMetaData;
import org.rocksdb.MutableColumnFamilyOptions;
import org.rocksdb.ReadOptions;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.Slice;
import org.rocksdb.Status;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link KeyValueStore} on RocksDB, with some tables in {@link RowFiles} if it has a {@link RowLayout}. A crash leaves a prefix of whole writes because a batch goes into one
 * memtable, and atomic flushes enter the manifest in order.
 */
public final class RocksKeyValueStore implements KeyValueStore {
    private static final Logger LOG = LoggerFactory.getLogger(RocksKeyValueStore.class);

    /** Lies among the database's files, so that their replacement removes it. */
    private static final String DAMAGE_MARKER_NAME = "DAMAGED";

    private static final Duration MANIFEST_CHANGE_DELAY = Duration.ofMillis(100);

    @FunctionalInterface
    interface Operation<T extends @Nullable Object> {
        T run(RocksDatabase database) throws IOException, RocksDBException;
    }

    private final Path directory;
    private final RocksDirectories directories;
    private final @Nullable RowLayout layout;
    private final RocksOptions options;
    /** Held exclusively to close the database, because a call on a closed native handle would crash the JVM. */
    private final ReadWriteLock handleLock = new ReentrantReadWriteLock();

    private final Set<RocksSnapshot> openSnapshots = ConcurrentHashMap.newKeySet();
    private volatile @Nullable RocksDatabase database;
    private volatile @Nullable RocksDatabase stagedDatabase;
    private volatile @Nullable String damage;

    private RocksKeyValueStore(Path directory, @Nullable RowLayout layout, boolean isTuned) {
        this.directory = directory;
        options = new RocksOptions(isTuned);
        if (layout != null) {
            options.enableZstandard();
        }
        this.layout = layout;
        directories = new RocksDirectories(directory);
    }

    /** Opens the store in {@code directory}, or creates an empty one. One process at a time can open it. */
    public static RocksKeyValueStore open(Path directory) {
        return open(directory, null);
    }

    /** Also moves the tables of {@code layout} out of RocksDB. Those that are in row files stay there, whatever {@code layout} is. */
    public static RocksKeyValueStore open(Path directory, @Nullable RowLayout layout) {
        return open(directory, layout, false);
    }

    /** As {@link #open(Path)}, with the {@linkplain RocksOptions#RocksOptions(boolean) options} for many random keys in RocksDB itself. */
    public static RocksKeyValueStore openTuned(Path directory) {
        return open(directory, null, true);
    }

    private static RocksKeyValueStore open(Path directory, @Nullable RowLayout layout, boolean isTuned) {
        try {
            Directories.createPrivateDirectory(directory);
            RocksLibrary.loadLibrary(directory);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot prepare the key-value store in directory=" + directory, e);
        }
        RocksKeyValueStore store = new RocksKeyValueStore(directory, layout, isTuned);
        try {
            store.openDatabase();
            store.directories.deleteCheckpoints();
            return store;
        } catch (IOException | RocksDBException e) {
            store.close();
            throw store.wrapFailure("open", e);
        } catch (RuntimeException e) {
            store.close();
            throw e;
        }
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        RocksDatabase current = getDatabase();
        RowFiles rowFiles = current.findRowFiles(RowLayout.getPrefix(key));
        if (rowFiles == null) {
            return this.<byte @Nullable []>runOperation(
                    "read", open -> open.getHandle().get(key));
        }
        try {
            return current.get(rowFiles, key);
        } catch (IllegalStateException | UncheckedIOException e) {
            if (current.equals(database)) {
                throw e;
            }
            // This read takes no lock, so a replacement may have closed its files.
            return get(key);
        }
    }

    @Override
    public List<byte @Nullable []> getAll(List<byte[]> keys) {
        RocksDatabase current = getDatabase();
        RowFiles rowFiles = keys.isEmpty() ? null : current.findRowFiles(RowLayout.getPrefix(keys.getFirst()));
        if (rowFiles == null) {
            return KeyValueStore.super.getAll(keys);
        }
        try {
            return current.getAll(rowFiles, keys);
        } catch (IllegalStateException | UncheckedIOException e) {
            if (current.equals(database)) {
                throw e;
            }
            // As in get.
            return getAll(keys);
        }
    }

    @Override
    public boolean isCached(byte[] key) {
        RowFiles rowFiles = findRowFiles(RowLayout.getPrefix(key));
        try {
            return rowFiles != null && rowFiles.isCached(key);
        } catch (IllegalStateException _) {
            // A replacement has closed the files.
            return false;
        }
    }

    @Override
    public boolean needsSortedKeys(byte prefix) {
        return findRowFiles(Byte.toUnsignedInt(prefix)) == null;
    }

    @Override
    public void delayCompactions(Duration delay) {
        RocksDatabase current = database;
        RowFiles rowFiles = current == null ? null : current.getRowFiles();
        if (rowFiles != null) {
            rowFiles.delaySealing(delay);
        }
    }

    private @Nullable RowFiles findRowFiles(int prefix) {
        RocksDatabase current = database;
        return current == null ? null : current.findRowFiles(prefix);
    }

    /** Returns the database without a lock, unless it is being replaced. */
    private RocksDatabase getDatabase() {
        RocksDatabase current = database;
        return current != null ? current : runOperation("read", open -> open);
    }

    @Override
    public void write(Iterable<Mutation> mutations) {
        runOperation("write", open -> {
            open.write(mutations);
            return true;
        });
    }

    @Override
    public void flush() {
        runOperation("flush", open -> {
            open.flush();
            return true;
        });
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
            return List.of();
        }
        return runOperation("scan", open -> open.scan(startKey, endKey, limit));
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        if (Arrays.compareUnsigned(startKey, endKey) >= 0) {
            return List.of();
        }
        return runOperation("scan", open -> {
            checkArgument(open.isOnlyInRocks(startKey, endKey), "The tables in row files cannot be scanned backward");
            RocksDB handle = open.getHandle();
            try (Slice lowerBound = new Slice(startKey);
                    Slice upperBound = new Slice(endKey);
                    ReadOptions readOptions = new ReadOptions();
                    RocksIterator iterator = handle.newIterator(
                            readOptions.setIterateLowerBound(lowerBound).setIterateUpperBound(upperBound))) {
                List<Row> rows = new ArrayList<>();
                for (iterator.seekToLast(); rows.size() < limit && iterator.isValid(); iterator.prev()) {
                    rows.add(new Row(iterator.key(), iterator.value()));
                }
                iterator.status();
                return rows;
            }
        });
    }

    @Override
    public Snapshot createSnapshot() {
        return runOperation("snapshot", open -> {
            RocksSnapshot snapshot = new RocksSnapshot(open.createView());
            openSnapshots.add(snapshot);
            return snapshot;
        });
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        runOnStaged("write the staged rows of", staged -> {
            staged.write(mutations);
            return true;
        });
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        if (!directories.hasStaged()) {
            return List.of();
        }
        return runOnStaged("scan the staged rows of", staged -> {
            try (RocksDatabase.View view = staged.createView()) {
                return view.readPage(startKey, maxBytes);
            }
        });
    }

    private <T> T runOnStaged(String name, Operation<T> operation) {
        return runOnOtherFiles(name, _ -> {
            RocksDatabase staged = stagedDatabase;
            if (staged == null) {
                staged = RocksDatabase.open(directories.createStaged(), options, layout, (_, _) -> {});
                stagedDatabase = staged;
            }
            return operation.run(staged);
        });
    }

    /** Damage among staged or copied files does not count as the store's. */
    <T> T runOnOtherFiles(String name, Operation<T> operation) {
        return runOperation(name, open -> {
            try {
                return operation.run(open);
            } catch (RocksDBException e) {
                throw wrapFailure(name, e);
            }
        });
    }

    @Override
    public StoreFiles getFiles() {
        return new RocksStoreFiles(this, directories);
    }

    @Override
    public Optional<String> findDamage() {
        return Optional.ofNullable(damage);
    }

    /**
     * Reads all files and verifies their checksums, blocking. {@link #findDamage} then has the result.
     *
     * @param onVerified receives the size of each file, and may block to limit the rate
     */
    public void verifyFiles(LongConsumer onVerified) {
        onVerified.accept(runOperation("verify", this::verifyManifest));
        for (LiveFileMetaData table :
                runOperation("verify", open -> open.getHandle().getLiveFilesMetaData())) {
            onVerified.accept(runOperation("verify", open -> verifyTable(open, table)));
        }
        RocksDatabase verified = getDatabase();
        RowFiles rowFiles = verified.getRowFiles();
        if (rowFiles != null) {
            rowFiles.getVersions()
                    .peekFiles()
                    .listFiles()
                    .forEach((file, stored) -> verifyRowFile(verified, rowFiles, file, stored, onVerified));
            // A follower rarely reads its filters, so the kernel may have evicted them.
            rowFiles.preloadFilters();
        }
    }

    private void verifyRowFile(
            RocksDatabase verified, RowFiles rowFiles, RowFile file, StoredRowFile stored, LongConsumer onVerified) {
        try {
            RowFileVerifier.findDamage(
                            directories.resolveFile(file.getName()),
                            stored.getByteCount(),
                            stored.getChecksum(),
                            onVerified)
                    // A compaction may have deleted the file.
                    .filter(_ -> rowFiles.getVersions().peekFiles().listFiles().containsKey(file))
                    .ifPresent(description -> recordDamage(verified, description));
        } catch (IOException e) {
            throw wrapFailure("verify", e);
        }
    }

    private long verifyManifest(RocksDatabase open) throws IOException, RocksDBException {
        RocksDB handle = open.getHandle();
        RocksDB.LiveFiles files = handle.getLiveFiles(false);
        Path manifest = findManifest(files);
        Optional<String> description = RocksFiles.findManifestDamage(manifest, files.manifestFileSize);
        if (description.isPresent()) {
            // RocksDB changes the file CURRENT shortly before it lists a new manifest.
            Uninterruptibles.sleepUninterruptibly(MANIFEST_CHANGE_DELAY);
            if (manifest.equals(findManifest(handle.getLiveFiles(false)))) {
                recordDamage(open, description.get());
            }
        }
        return files.manifestFileSize;
    }

    private Path findManifest(RocksDB.LiveFiles files) {
        return directories.resolveFile(files.files.stream()
                .filter(name -> name.contains("MANIFEST-"))
                .findFirst()
                .orElseThrow());
    }

    private long verifyTable(RocksDatabase open, LiveFileMetaData table) throws RocksDBException {
        RocksDB handle = open.getHandle();
        Path file = directories.resolveFile(table.fileName());
        try {
            RocksFiles.verifyTable(file);
        } catch (RocksDBException e) {
            if (!RocksErrors.isDamage(e) && e.getStatus().getCode() == Status.Code.IOError) {
                throw e;
            }
            // A compaction may have deleted the table.
            if (handle.getLiveFilesMetaData().stream()
                    .anyMatch(live -> live.fileName().equals(table.fileName()))) {
                recordDamage(open, "file=%s: %s".formatted(file, e.getMessage()));
            }
        }
        return table.size();
    }

    /** Any thread may call it without the handle's lock, so it ignores a database that is being closed. */
    private synchronized void recordDamage(RocksDatabase damaged, String description) {
        if (damage != null || !damaged.equals(database)) {
            return;
        }
        damage = description;
        LOG.error("The key-value store in directory={} is damaged: {}", directory, description);
        try {
            DurableFiles.writePrivateFile(directories.resolveFile(DAMAGE_MARKER_NAME), description);
            // A compaction that read the damage would make RocksDB refuse all further writes.
            damaged.getHandle()
                    .setOptions(MutableColumnFamilyOptions.builder()
                            .setDisableAutoCompactions(true)
                            .build());
        } catch (IOException | RocksDBException e) {
            LOG.warn("Cannot mark the key-value store in directory={} as damaged", directory, e);
        }
    }

    @Override
    public void discardStaged() {
        runOperation("discard the staged rows of", _ -> {
            closeStagedDatabase();
            directories.deleteStaged();
            RocksDirectories.deleteIfExists(directories.getCopyPath());
            return true;
        });
    }

    @Override
    public void installStaged(boolean archive) {
        handleLock.writeLock().lock();
        try {
            runOperation("replace", _ -> {
                RocksDatabase staged = stagedDatabase;
                if (staged != null) {
                    staged.flush();
                }
                closeDatabases();
                directories.retireCurrent(archive);
                RocksDirectories.deleteIfExists(directories.getCopyPath());
                openDatabase();
                return true;
            });
        } finally {
            handleLock.writeLock().unlock();
        }
    }

    /** Waits for calls in progress, flushes, and releases the open snapshots. Later calls throw. */
    @Override
    public void close() {
        handleLock.writeLock().lock();
        try {
            closeDatabases();
        } catch (RocksDBException e) {
            throw wrapFailure("close", e);
        } finally {
            options.close();
            handleLock.writeLock().unlock();
        }
    }

    private void openDatabase() throws IOException, RocksDBException {
        Path current = directories.prepareCurrent();
        try (Stream<Path> files = Files.list(current)) {
            // RocksDB would create an empty database, and delete the tables.
            if (!Files.exists(current.resolve(RocksFiles.CURRENT_FILE_NAME))
                    && files.anyMatch(file -> file.toString().endsWith(".sst"))) {
                throw new DamagedStoreException(
                        "directory=%s has tables, but no file CURRENT".formatted(current), null);
            }
        }
        Path marker = current.resolve(DAMAGE_MARKER_NAME);
        damage = Files.exists(marker) ? new String(Files.readAllBytes(marker), StandardCharsets.UTF_8) : null;
        options.getDatabaseOptions().setDisableAutoCompactions(damage != null);
        // Moving a damaged table to row files would fail, so that waits for the repair.
        RocksDatabase opened = RocksDatabase.open(current, options, damage == null ? layout : null, this::recordDamage);
        database = opened;
        // recordDamage has ignored what the open and the first compactions found.
        opened.findDamage().ifPresent(description -> recordDamage(opened, description));
        options.getDatabaseOptions().setDisableAutoCompactions(false);
    }

    private void closeDatabases() throws RocksDBException {
        RocksDatabase current = database;
        if (current != null) {
            List.copyOf(openSnapshots).forEach(RocksSnapshot::close);
            synchronized (this) {
                database = null;
            }
            try {
                closeStagedDatabase();
            } finally {
                // RocksDB repeats a background error here, which must not prevent the replacement.
                current.close(damage != null);
            }
        }
    }

    void closeStagedDatabase() throws RocksDBException {
        RocksDatabase staged = stagedDatabase;
        if (staged != null) {
            stagedDatabase = null;
            staged.close(false);
        }
    }

    <T extends @Nullable Object> T runOperation(String name, Operation<T> operation) {
        handleLock.readLock().lock();
        try {
            RocksDatabase current = database;
            if (current == null) {
                throw new IllegalStateException("The key-value store in directory=%s is closed".formatted(directory));
            }
            return operation.run(current);
        } catch (IOException | RocksDBException e) {
            RuntimeException failure = wrapFailure(name, e);
            RocksDatabase current = database;
            if (failure instanceof DamagedStoreException && current != null) {
                recordDamage(current, String.valueOf(e.getMessage()));
            }
            throw failure;
        } finally {
            handleLock.readLock().unlock();
        }
    }

    private RuntimeException wrapFailure(String operationName, Exception cause) {
        return RocksErrors.wrapFailure(operationName, directory, cause);
    }

    private final class RocksSnapshot implements Snapshot {
        private final RocksDatabase.View view;

        /** A scan may sort for a second, so {@link #close} leaves the view to it instead of blocking an event loop. */
        private boolean scanning;

        RocksSnapshot(RocksDatabase.View view) {
            this.view = view;
        }

        @Override
        public List<Row> scan(byte[] startKey, int maxBytes) {
            return runOperation("scan", _ -> {
                synchronized (view) {
                    beginScan();
                    try {
                        return view.readPage(startKey, maxBytes);
                    } finally {
                        endScan();
                    }
                }
            });
        }

        private synchronized void beginScan() {
            checkState(openSnapshots.contains(this), "The snapshot is closed");
            scanning = true;
        }

        private synchronized void endScan() {
            scanning = false;
            if (!openSnapshots.contains(this)) {
                view.close();
            }
        }

        @Override
        public void close() {
            handleLock.readLock().lock();
            try {
                synchronized (this) {
                    if (openSnapshots.remove(this) && !scanning) {
                        view.close();
                    }
                }
            } finally {
                handleLock.readLock().unlock();
            }
        }
    }
}
