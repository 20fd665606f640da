package dev.payoutdb.simulation.runtime;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import dev.payoutdb.storage.kv.StoreFiles;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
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

    private final NavigableMap<byte[], byte[]> stagedRows = new TreeMap<>(KEY_ORDER);

    /** The keys whose block fails its checksum. A newer version of the row does not make a scan of it succeed. */
    private final NavigableSet<byte[]> damagedKeys = new TreeSet<>(KEY_ORDER);

    private final SimulatedStoreFiles files = new SimulatedStoreFiles(this, rows);

    private boolean damageFound;
    private int openSnapshotCount;

    public SimulatedKeyValueStore(SeededRandom random, StorageFaults faults) {
        this.random = random;
        this.faults = faults;
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        checkReadable(damagedKeys.contains(key));
        return rows.get(key);
    }

    /** Makes a random row unreadable, if there is one. */
    public void damageRandomRow() {
        if (!rows.isEmpty()) {
            damageRow(random.drawElement(List.copyOf(rows.keySet())));
        }
    }

    public void damageRow(byte[] key) {
        damagedKeys.add(key);
    }

    public boolean hasDamage() {
        return !damagedKeys.isEmpty();
    }

    /** Finds any damage, as a verification pass does. */
    public void verifyFiles() {
        damageFound |= hasDamage();
    }

    @Override
    public Optional<String> findDamage() {
        return damageFound ? Optional.of("a row fails its checksum") : Optional.empty();
    }

    private void checkReadable(boolean isDamaged) {
        if (isDamaged) {
            damageFound = true;
            throw new DamagedStoreException("Injected fault: a row fails its checksum", null);
        }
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

    /** Exercises both orders. */
    @Override
    public boolean needsSortedKeys(byte prefix) {
        return prefix % 2 == 0;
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
        List<Row> result = rows.subMap(startKey, endKey).entrySet().stream()
                .limit(limit)
                .map(row -> new Row(row.getKey(), row.getValue()))
                .toList();
        checkReadable(hasDamage() && result.stream().anyMatch(row -> damagedKeys.contains(row.key())));
        return result;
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
        mutations.forEach(mutation -> stagedRows.compute(mutation.key(), (_, _) -> mutation.value()));
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        return readPage(stagedRows, startKey, maxBytes);
    }

    private static List<Row> readPage(NavigableMap<byte[], byte[]> source, byte[] startKey, int maxBytes) {
        List<Row> page = new ArrayList<>();
        long pageBytes = 0;
        for (Map.Entry<byte[], byte[]> row : source.tailMap(startKey).entrySet()) {
            page.add(new Row(row.getKey(), row.getValue()));
            pageBytes += row.getKey().length + row.getValue().length;
            if (pageBytes >= maxBytes) {
                break;
            }
        }
        return page;
    }

    @Override
    public StoreFiles getFiles() {
        return files;
    }

    @Override
    public void discardStaged() {
        faults.checkPower();
        files.discardCopy();
        stagedRows.clear();
    }

    @Override
    public void installStaged(boolean archive) {
        checkState(openSnapshotCount == 0, "Replaced the rows with openSnapshotCount=%s", openSnapshotCount);
        flush();
        rows.clear();
        rows.putAll(stagedRows);
        stagedRows.clear();
        damagedKeys.clear();
        damageFound = false;
    }

    @Override
    public void close() {
        crash();
    }

    public void crash() {
        revertWrites(undoLog.subList(random.nextBoolean() ? 0 : random.nextInt(undoLog.size() + 1), undoLog.size()));
        undoLog.clear();
        // A loader may assume nothing about the staged rows that it finds.
        stagedRows.keySet().removeIf(_ -> random.drawChance(0.2));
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
        copy.damagedKeys.addAll(damagedKeys);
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
            List<Row> page = readPage(snapshotRows, startKey, maxBytes);
            checkReadable(
                    !page.isEmpty() && damagedKeys.contains(page.getFirst().key()));
            return page.stream()
                    .takeWhile(row -> !damagedKeys.contains(row.key()))
                    .toList();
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
