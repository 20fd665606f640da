package dev.payoutdb.server.state;

import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Immutable rows by string key. Rows are never deleted. */
final class RowTable<V> implements WriteBackTable {
    private final KeyValueStore store;
    private final char prefix;
    private final Function<V, byte[]> encoder;
    private final Function<byte[], V> decoder;
    private Map<String, V> dirty = new HashMap<>();
    private Map<String, V> frozen = new HashMap<>();

    RowTable(KeyValueStore store, char prefix, Function<V, byte[]> encoder, Function<byte[], V> decoder) {
        this.store = store;
        this.prefix = prefix;
        this.encoder = encoder;
        this.decoder = decoder;
    }

    @Nullable
    V find(String key) {
        V row = dirty.get(key);
        if (row == null) {
            row = frozen.get(key);
        }
        if (row != null) {
            return row;
        }
        byte[] stored = store.get(encodeKey(key));
        return stored == null ? null : decoder.apply(stored);
    }

    void put(String key, V row) {
        dirty.put(key, row);
    }

    @Override
    public int getDirtyRowCount() {
        return dirty.size();
    }

    @Override
    public Consumer<List<Mutation>> freezeGeneration() {
        Map<String, V> generation = dirty;
        frozen = generation;
        dirty = new HashMap<>();
        return mutations ->
                generation.forEach((key, row) -> mutations.add(new Mutation(encodeKey(key), encoder.apply(row))));
    }

    private byte[] encodeKey(String key) {
        return (prefix + key).getBytes(StandardCharsets.UTF_8);
    }
}
