package dev.payoutdb.server.node.state.payrun;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.proto.HomeUpdate;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.server.node.state.store.WriteBackTable;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;

/** The rows about the files of the employers whose home this shard is. Records carry whole rows, so this table interprets none. */
public final class HomeTable implements WriteBackTable {
    /** The heap that a changed row takes beside its bytes. */
    private static final int ROW_OVERHEAD_BYTES = 150;

    private final KeyValueStore store;

    // An empty value is a deletion.
    private Map<ByteString, ByteString> dirty = new HashMap<>();
    private Map<ByteString, ByteString> frozen = new HashMap<>();
    private long dirtyBytes;

    public HomeTable(KeyValueStore store) {
        this.store = store;
    }

    public void applyUpdate(HomeUpdate update) {
        for (HomeUpdate.Change change : update.getChangesList()) {
            dirty.put(change.getKey(), change.getValue());
            dirtyBytes += ROW_OVERHEAD_BYTES
                    + change.getKey().size()
                    + change.getValue().size();
        }
    }

    /** Returns the row of {@code key}, which is empty if there is none. */
    public ByteString getRow(ByteString key) {
        ByteString row = dirty.get(key);
        if (row == null) {
            row = frozen.get(key);
        }
        if (row != null) {
            return row;
        }
        byte[] stored = store.get(encodeKey(key));
        return stored == null ? ByteString.EMPTY : UnsafeByteOperations.unsafeWrap(stored);
    }

    @Override
    public long getDirtyBytes() {
        return dirtyBytes;
    }

    @Override
    public Iterable<Mutation> freezeGeneration() {
        Map<ByteString, ByteString> generation = dirty;
        frozen = generation;
        dirty = new HashMap<>();
        dirtyBytes = 0;
        return () -> generation.entrySet().stream()
                .map(row -> new Mutation(
                        encodeKey(row.getKey()),
                        row.getValue().isEmpty() ? null : row.getValue().toByteArray()))
                .sorted(Comparator.comparing(Mutation::key, Arrays::compareUnsigned))
                .iterator();
    }

    @Override
    public void dropFrozenGeneration() {
        frozen = new HashMap<>();
    }

    private static byte[] encodeKey(ByteString key) {
        byte[] encoded = new byte[1 + key.size()];
        encoded[0] = StateLayout.HOME_PREFIX;
        key.copyTo(encoded, 1);
        return encoded;
    }
}
