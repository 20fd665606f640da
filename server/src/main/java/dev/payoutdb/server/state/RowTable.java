package dev.payoutdb.server.state;

import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Rows by string key, which are never deleted. A row of the open generation has the mutable type {@code M}, so that
 * changing it again costs a few field writes. Every other row has the immutable type {@code I}.
 */
final class RowTable<M, I> implements WriteBackTable {

    /** Converts between a row's three forms, and estimates the heap that its mutable form takes. */
    record Codec<M, I>(
            Function<M, I> freezer,
            Function<I, M> thawer,
            Function<I, byte[]> encoder,
            Function<byte[], I> decoder,
            ToIntFunction<M> weigher) {}

    private final KeyValueStore store;
    private final char prefix;
    private final Codec<M, I> codec;
    private Map<String, M> dirty = new HashMap<>();
    private Map<String, I> frozen = new HashMap<>();
    private long dirtyBytes;

    RowTable(KeyValueStore store, char prefix, Codec<M, I> codec) {
        this.store = store;
        this.prefix = prefix;
        this.codec = codec;
    }

    @Nullable
    I find(String key) {
        M row = dirty.get(key);
        return row == null ? findClean(key) : codec.freezer().apply(row);
    }

    @Nullable
    M findDirty(String key) {
        return dirty.get(key);
    }

    /** Returns a row that the open generation does not have. */
    @Nullable
    I findClean(String key) {
        I row = frozen.get(key);
        if (row != null) {
            return row;
        }
        byte[] stored = store.get(encodeKey(key));
        return stored == null ? null : codec.decoder().apply(stored);
    }

    /** Returns the row of {@code key} for changing. */
    @Nullable
    M findForUpdate(String key) {
        M row = dirty.get(key);
        if (row != null) {
            return row;
        }
        I clean = findClean(key);
        return clean == null ? null : add(key, codec.thawer().apply(clean));
    }

    /** Adds a row that the open generation does not have, and returns it. */
    M add(String key, M row) {
        dirty.put(key, row);
        dirtyBytes += codec.weigher().applyAsInt(row);
        return row;
    }

    /** Accounts for a row of the open generation that has grown. */
    void addDirtyBytes(int byteCount) {
        dirtyBytes += byteCount;
    }

    @Override
    public long getDirtyBytes() {
        return dirtyBytes;
    }

    @Override
    public Consumer<List<Mutation>> freezeGeneration() {
        Map<String, I> generation = HashMap.newHashMap(dirty.size());
        dirty.forEach((key, row) -> generation.put(key, codec.freezer().apply(row)));
        frozen = generation;
        dirty = new HashMap<>();
        dirtyBytes = 0;
        return mutations -> generation.forEach((key, row) ->
                mutations.add(new Mutation(encodeKey(key), codec.encoder().apply(row))));
    }

    @Override
    public void dropFrozenGeneration() {
        frozen = new HashMap<>();
    }

    private byte[] encodeKey(String key) {
        return (prefix + key).getBytes(StandardCharsets.UTF_8);
    }
}
