package dev.payoutdb.storage.kv;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Futures;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A store with write-through caches of the rows whose keys start with certain bytes. Invariant: each cached row equals the
 * store's. Reads add no row, so a scan of old history evicts nothing. See journal/row-cache.md.
 */
public final class CachingKeyValueStore implements KeyValueStore {
    private static final Logger LOG = LoggerFactory.getLogger(CachingKeyValueStore.class);
    private static final int PRELOAD_PAGE_BYTES = 128 << 10;

    private final KeyValueStore store;
    private final @Nullable RowCache[] cacheByPrefix = new RowCache[1 << Byte.SIZE];
    private final Set<RowCache> caches;
    private final byte preloadedPrefix;
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("row-cache").factory());

    /** Held for every change of the store or of a cache. */
    private final Lock writeLock = new ReentrantLock(true);

    private volatile boolean closed;

    /**
     * Takes ownership of {@code store}, which nothing else may write, and of {@code caches}.
     *
     * @param preloadedPrefix the rows that are read into their cache in the background, now and after each replacement
     */
    public CachingKeyValueStore(KeyValueStore store, Map<Byte, RowCache> caches, byte preloadedPrefix) {
        this.store = store;
        this.caches = Set.copyOf(caches.values());
        this.preloadedPrefix = preloadedPrefix;
        caches.forEach((prefix, cache) -> cacheByPrefix[Byte.toUnsignedInt(prefix)] = cache);
        executor.execute(this::preloadRows);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        RowCache cache = findCache(key);
        byte[] cached = cache == null ? null : cache.get(key);
        return cached == null ? store.get(key) : cached;
    }

    @Override
    public boolean isCached(byte[] key) {
        RowCache cache = findCache(key);
        return cache != null && cache.findSlot(key) != 0;
    }

    @Override
    public boolean needsSortedKeys(byte prefix) {
        return store.needsSortedKeys(prefix);
    }

    @Override
    public void write(Iterable<Mutation> mutations) {
        // Each key leaves its cache before the store changes it, so that the write stays atomic.
        updateCaches(() -> store.write(Iterables.transform(mutations, mutation -> {
            prepareRow(mutation.key(), mutation.value());
            return mutation;
        })));
    }

    /** Publishes the rows that {@code update} prepares, unless it throws. */
    private void updateCaches(Runnable update) {
        writeLock.lock();
        try {
            caches.forEach(RowCache::discardPreparedRows);
            update.run();
            if (!closed) {
                caches.forEach(cache -> cache.publishRows(executor));
            }
        } finally {
            writeLock.unlock();
        }
    }

    private void prepareRow(byte[] key, byte @Nullable [] value) {
        RowCache cache = findCache(key);
        if (cache != null) {
            cache.prepareRow(key, value);
        }
    }

    private @Nullable RowCache findCache(byte[] key) {
        return key.length == 0 ? null : cacheByPrefix[Byte.toUnsignedInt(key[0])];
    }

    private void preloadRows() {
        Deque<byte[]> startKeys = new ArrayDeque<>(List.of(new byte[] {preloadedPrefix}));
        try {
            while (!closed && !startKeys.isEmpty()) {
                updateCaches(() -> preloadPage(startKeys.remove()).ifPresent(startKeys::add));
            }
        } catch (DamagedStoreException | UncheckedIOException e) {
            LOG.warn("The row cache is not preloaded: {}", e.getMessage());
        }
    }

    /** Returns the key at which the next page starts. */
    private Optional<byte[]> preloadPage(byte[] startKey) {
        try (Snapshot snapshot = store.createSnapshot()) {
            List<Row> rows = snapshot.scan(startKey, PRELOAD_PAGE_BYTES).stream()
                    .takeWhile(row -> row.key()[0] == preloadedPrefix)
                    .toList();
            rows.forEach(row -> prepareRow(row.key(), row.value()));
            return rows.reversed().stream().findFirst().map(row -> Arrays.copyOf(row.key(), row.key().length + 1));
        }
    }

    void awaitPreload() {
        Futures.getUnchecked(executor.submit(() -> {}));
    }

    @Override
    public void flush() {
        store.flush();
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        return store.scan(startKey, endKey, limit);
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        return store.scanBackward(startKey, endKey, limit);
    }

    @Override
    public Snapshot createSnapshot() {
        return store.createSnapshot();
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        store.writeStaged(mutations);
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        return store.scanStaged(startKey, maxBytes);
    }

    @Override
    public Optional<String> findDamage() {
        return store.findDamage();
    }

    @Override
    public StoreFiles getFiles() {
        return store.getFiles();
    }

    @Override
    public void discardStaged() {
        store.discardStaged();
    }

    @Override
    public void installStaged(boolean archive) {
        updateCaches(() -> {
            caches.forEach(RowCache::clear);
            store.installStaged(archive);
            executor.execute(this::preloadRows);
        });
    }

    @Override
    public void close() {
        updateCaches(() -> closed = true);
        executor.close();
        caches.forEach(RowCache::close);
        store.close();
    }
}
