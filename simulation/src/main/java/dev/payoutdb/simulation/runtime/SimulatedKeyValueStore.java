package dev.payoutdb.simulation.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** A store without a write-ahead log: any crash keeps a random prefix of the writes since the last flush. */
public final class SimulatedKeyValueStore implements KeyValueStore {
    private static final Comparator<byte[]> KEY_ORDER = Arrays::compareUnsigned;

    private final SeededRandom random;
    private final StorageFaults faults;
    private final NavigableMap<byte[], byte[]> rows = new TreeMap<>(KEY_ORDER);
    /** For each unflushed write, oldest first, the mutations that revert it. */
    private final List<List<Mutation>> undoLog = new ArrayList<>();

    private final List<Mutation> stagedMutations = new ArrayList<>();
    private int openSnapshotCount;

    public SimulatedKeyValueStore(SeededRandom random, StorageFaults faults) {
        this.random = random;
        this.faults = faults;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        return rows.get(key);
    }

    @Override
    public void write(Iterable<Mutation> lazyMutations) {
        faults.checkPower();
        List<Mutation> mutations = new ArrayList<>();
        lazyMutations.forEach(mutations::add);
        Set<byte[]> keys = new TreeSet<>(KEY_ORDER);
        mutations.forEach(mutation -> checkArgument(keys.add(mutation.key()), "One write has the same key twice"));
        undoLog.add(applyMutations(mutations));
    }

    @Override
    public void flush() {
        faults.checkPower();
        if (faults.isFull() || faults.consumeSyncFailure()) {
            throw faults.createError("the flush of the key-value store failed");
        }
        undoLog.clear();
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        if (KEY_ORDER.compare(startKey, endKey) >= 0) {
            return List.of();
        }
        return rows.subMap(startKey, endKey).entrySet().stream()
                .limit(limit)
                .map(row -> new Row(row.getKey(), row.getValue()))
                .toList();
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        return scan(startKey, endKey, Integer.MAX_VALUE).reversed().stream()
                .limit(limit)
                .toList();
    }

    @Override
    public Snapshot createSnapshot() {
        openSnapshotCount++;
        return new CopiedSnapshot(new TreeMap<>(rows));
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        faults.checkPower();
        mutations.forEach(stagedMutations::add);
    }

    @Override
    public void discardStaged() {
        faults.checkPower();
        stagedMutations.clear();
    }

    @Override
    public void installStaged(boolean archive) {
        checkState(openSnapshotCount == 0, "Replaced the rows with openSnapshotCount=%s", openSnapshotCount);
        flush();
        rows.clear();
        applyMutations(stagedMutations);
        stagedMutations.clear();
    }

    @Override
    public void close() {
        crash();
    }

    public void crash() {
        revertWrites(undoLog.subList(random.nextBoolean() ? 0 : random.nextInt(undoLog.size() + 1), undoLog.size()));
        undoLog.clear();
        stagedMutations.clear();
        openSnapshotCount = 0;
    }

    /** Returns what a snapshot of the volume would hold now. */
    public SimulatedKeyValueStore copyDurable() {
        SimulatedKeyValueStore copy = copyVisible();
        copy.revertWrites(undoLog);
        return copy;
    }

    public SimulatedKeyValueStore copyVisible() {
        SimulatedKeyValueStore copy = new SimulatedKeyValueStore(random, faults);
        copy.rows.putAll(rows);
        return copy;
    }

    private void revertWrites(List<List<Mutation>> undoEntries) {
        undoEntries.reversed().forEach(this::applyMutations);
    }

    private List<Mutation> applyMutations(List<Mutation> mutations) {
        List<Mutation> undo = new ArrayList<>(mutations.size());
        for (Mutation mutation : mutations) {
            byte[] value = mutation.value();
            undo.add(new Mutation(
                    mutation.key(), value == null ? rows.remove(mutation.key()) : rows.put(mutation.key(), value)));
        }
        return undo;
    }

    private final class CopiedSnapshot implements Snapshot {
        private final NavigableMap<byte[], byte[]> snapshotRows;
        private boolean closed;

        CopiedSnapshot(NavigableMap<byte[], byte[]> snapshotRows) {
            this.snapshotRows = snapshotRows;
        }

        @Override
        public List<Row> scan(byte[] startKey, int maxBytes) {
            checkState(!closed, "Scanned a closed snapshot");
            List<Row> page = new ArrayList<>();
            long pageBytes = 0;
            for (Map.Entry<byte[], byte[]> row : snapshotRows.tailMap(startKey).entrySet()) {
                page.add(new Row(row.getKey(), row.getValue()));
                pageBytes += row.getKey().length + row.getValue().length;
                if (pageBytes >= maxBytes) {
                    break;
                }
            }
            return page;
        }

        @Override
        public void close() {
            if (!closed) {
                closed = true;
                openSnapshotCount--;
            }
        }
    }
}
