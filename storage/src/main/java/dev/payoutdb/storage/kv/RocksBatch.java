package dev.payoutdb.storage.kv;

import dev.payoutdb.core.proto.RowManifest;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** Mutations of one {@link RocksDatabase} that wait outside the heap. Only the thread that created it may use it. */
final class RocksBatch implements RowCatalog.Batch {
    private static final int DIRECT_BUFFER_BYTES = 1 << 10;

    private final RocksDatabase database;
    private final WriteBatch batch;

    // The JNI layer allocates and copies each array, and reads a direct buffer in place.
    private final Arena arena = Arena.ofConfined();
    private final ByteBuffer keyBuffer = arena.allocate(DIRECT_BUFFER_BYTES).asByteBuffer();
    private final ByteBuffer valueBuffer = arena.allocate(DIRECT_BUFFER_BYTES).asByteBuffer();

    RocksBatch(RocksDatabase database, int reservedBytes) {
        this.database = database;
        batch = new WriteBatch(reservedBytes);
    }

    @Override
    public void addMutation(Mutation mutation) {
        byte[] value = mutation.value();
        try {
            if (value == null) {
                batch.delete(mutation.key());
            } else if (Math.max(mutation.key().length, value.length) <= DIRECT_BUFFER_BYTES) {
                batch.put(
                        keyBuffer.clear().put(mutation.key()).flip(),
                        valueBuffer.clear().put(value).flip());
            } else {
                batch.put(mutation.key(), value);
            }
        } catch (RocksDBException e) {
            throw database.wrapFailure("write", e);
        }
    }

    void deleteRange(byte[] startKey, byte[] endKey) throws RocksDBException {
        batch.deleteRange(startKey, endKey);
    }

    @Override
    public void commit(RowManifest manifest) {
        addMutation(new Mutation(RocksDatabase.getManifestKey(), manifest.toByteArray()));
        commit();
    }

    void commit() {
        database.writeBatch(batch);
    }

    @Override
    public void close() {
        batch.close();
        arena.close();
    }
}
