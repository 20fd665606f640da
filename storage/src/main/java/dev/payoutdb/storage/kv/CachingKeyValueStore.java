package dev.payoutdb.storage.kv;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store with a write-through cache of the rows whose key starts with one byte. RocksDB's own row cache belongs to its
 * files, so that a hit still searches the memtables and each file, and every flush and compaction empties it. See
 * journal/cpu-per-payout.md.
 */
public final class CachingKeyValueStore implements KeyValueStore {
    private final KeyValueStore store;
    private final byte cachedPrefix;
    /** Held for a whole write, so that the cache gets the writes in the store's order. */
    private final Object writeLock = new Object();

    /** Invariant: each entry equals the store's row. Its monitor guards it and {@link #writeSequence}. */
    private final RowCache cache;

    /** Advances before and after each write, so it is odd during one. */
    private long writeSequence;

    /** Takes ownership of {@code store}, which nothing else may write. */
    public CachingKeyValueStore(KeyValueStore store, byte cachedPrefix, int capacityBytes) {
        this.store = store;
        this.cachedPrefix = cachedPrefix;
        cache = new RowCache(capacityBytes);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        if (!isCacheable(key)) {
            return store.get(key);
        }
        long sequenceBefore;
        synchronized (cache) {
            byte[] cached = cache.get(key);
            if (cached != null) {
                return cached;
            }
            sequenceBefore = writeSequence;
        }
        byte[] value = store.get(key);
        synchronized (cache) {
            // A write that overlaps this read may have replaced the value.
            if (value != null && sequenceBefore == writeSequence && writeSequence % 2 == 0) {
                cache.replace(key, value);
            }
        }
        return value;
    }

    @Override
    public void write(Iterable<Mutation> mutations) {
        List<Mutation> cacheable = new ArrayList<>();
        // Each key leaves the cache before the store changes it, so that the write stays atomic.
        Iterable<Mutation> evicting = Iterables.transform(mutations, mutation -> {
            if (isCacheable(mutation.key())) {
                replaceEntry(mutation.key(), null);
                cacheable.add(mutation);
            }
            return mutation;
        });
        synchronized (writeLock) {
            advanceWriteSequence();
            try {
                store.write(evicting);
                cacheable.forEach(mutation -> replaceEntry(mutation.key(), mutation.value()));
            } finally {
                advanceWriteSequence();
            }
        }
    }

    private boolean isCacheable(byte[] key) {
        return key.length > 0 && key[0] == cachedPrefix;
    }

    private void advanceWriteSequence() {
        synchronized (cache) {
            writeSequence++;
        }
    }

    private void replaceEntry(byte[] key, byte @Nullable [] value) {
        synchronized (cache) {
            cache.replace(key, value);
        }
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
    public void discardStaged() {
        store.discardStaged();
    }

    @Override
    public void installStaged(boolean archive) {
        advanceWriteSequence();
        try {
            synchronized (cache) {
                cache.clear();
            }
            store.installStaged(archive);
        } finally {
            advanceWriteSequence();
        }
    }

    @Override
    public void close() {
        store.close();
    }
}
