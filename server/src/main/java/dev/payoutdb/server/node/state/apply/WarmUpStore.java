package dev.payoutdb.server.node.state.apply;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The rows of an {@link ApplyWarmUp}, in memory. Only opening the empty state scans them. */
final class WarmUpStore implements KeyValueStore {
    private final Map<ByteString, byte[]> rows = new ConcurrentHashMap<>();

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(UnsafeByteOperations.unsafeWrap(key));
    }

    @Override
    public boolean needsSortedKeys(byte prefix) {
        return false;
    }

    @Override
    public void write(Iterable<Mutation> mutations) {
        for (Mutation mutation : mutations) {
            rows.compute(UnsafeByteOperations.unsafeWrap(mutation.key()), (_, _) -> mutation.value());
        }
    }

    @Override
    public void flush() {}

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        if (!rows.isEmpty()) {
            throw createUnsupportedError();
        }
        return List.of();
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        return scan(startKey, endKey, limit);
    }

    @Override
    public Snapshot createSnapshot() {
        throw createUnsupportedError();
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        throw createUnsupportedError();
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        throw createUnsupportedError();
    }

    @Override
    public void discardStaged() {}

    @Override
    public void installStaged(boolean archive) {
        throw createUnsupportedError();
    }

    @Override
    public Optional<String> findDamage() {
        return Optional.empty();
    }

    @Override
    public void close() {}

    private static UnsupportedOperationException createUnsupportedError() {
        return new UnsupportedOperationException("The store of a warm-up only reads and writes single rows");
    }
}
