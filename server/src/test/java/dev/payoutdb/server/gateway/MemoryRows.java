package dev.payoutdb.server.gateway;

import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A key-value store that can lose its unflushed writes. */
public final class MemoryRows implements KeyValueStore {
    private TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    private TreeMap<byte[], byte[]> flushedRows = new TreeMap<>(rows);

    public void dropUnflushedWrites() {
        rows = new TreeMap<>(flushedRows);
    }

    int getRowCount() {
        return rows.size();
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public void write(Iterable<Mutation> mutations) {
        mutations.forEach(mutation -> rows.compute(mutation.key(), (_, _) -> mutation.value()));
    }

    @Override
    public void flush() {
        flushedRows = new TreeMap<>(rows);
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        return rows.subMap(startKey, endKey).entrySet().stream()
                .limit(limit)
                .map(row -> new Row(row.getKey(), row.getValue()))
                .toList();
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        return rows.subMap(startKey, true, endKey, false).descendingMap().entrySet().stream()
                .limit(limit)
                .map(row -> new Row(row.getKey(), row.getValue()))
                .toList();
    }

    @Override
    public Snapshot createSnapshot() {
        throw new UnsupportedOperationException("The gateway takes no snapshots");
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        throw new UnsupportedOperationException("The gateway loads no snapshots");
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        throw new UnsupportedOperationException("The gateway loads no snapshots");
    }

    @Override
    public Optional<String> findDamage() {
        return Optional.empty();
    }

    @Override
    public void discardStaged() {
        throw new UnsupportedOperationException("The gateway loads no snapshots");
    }

    @Override
    public void installStaged(boolean archive) {
        throw new UnsupportedOperationException("The gateway loads no snapshots");
    }

    @Override
    public void close() {}
}
