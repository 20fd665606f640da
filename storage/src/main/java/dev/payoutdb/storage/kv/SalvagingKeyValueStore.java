package dev.payoutdb.storage.kv;

import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A store of rows that another system can supply again, such as a gateway's receipts. Damage makes rows absent and
 * writes ineffective instead of throwing, until {@link #salvage} has rewritten the readable rows.
 */
public final class SalvagingKeyValueStore implements KeyValueStore {
    private static final int COPY_ROW_COUNT = 4;
    private static final byte[] FIRST_KEY = {};
    private static final byte[] END_KEY = {(byte) 0xff};

    private final KeyValueStore store;
    private boolean salvaging;

    /** Takes ownership of {@code store}, in which no key starts with the byte 0xff. */
    public SalvagingKeyValueStore(KeyValueStore store) {
        this.store = store;
    }

    /** Replaces the files with a copy of the rows before the first damage and after the last, blocking. */
    public void salvage() {
        synchronized (this) {
            store.discardStaged();
            salvaging = true;
        }
        byte[] startKey = FIRST_KEY;
        for (List<Row> rows = copyRows(startKey, END_KEY, false);
                !rows.isEmpty();
                rows = copyRows(startKey, END_KEY, false)) {
            startKey = Arrays.copyOf(rows.getLast().key(), rows.getLast().key().length + 1);
        }
        byte[] endKey = END_KEY;
        for (List<Row> rows = copyRows(startKey, endKey, true);
                !rows.isEmpty();
                rows = copyRows(startKey, endKey, true)) {
            endKey = rows.getLast().key();
        }
        synchronized (this) {
            salvaging = false;
            store.installStaged(false);
        }
    }

    private synchronized List<Row> copyRows(byte[] startKey, byte[] endKey, boolean backward) {
        List<Row> rows = scanRows(startKey, endKey, COPY_ROW_COUNT, backward);
        if (rows.isEmpty()) {
            // A scan that reaches damage fails as a whole, although its first rows may be intact.
            rows = scanRows(startKey, endKey, 1, backward);
        }
        store.writeStaged(
                rows.stream().map(row -> new Mutation(row.key(), row.value())).toList());
        return rows;
    }

    private List<Row> scanRows(byte[] startKey, byte[] endKey, int limit, boolean backward) {
        return backward ? scanBackward(startKey, endKey, limit) : scan(startKey, endKey, limit);
    }

    @Override
    public byte @Nullable [] get(byte[] key) {
        try {
            return store.get(key);
        } catch (DamagedStoreException _) {
            return null;
        }
    }

    @Override
    public synchronized void write(Iterable<Mutation> mutations) {
        if (salvaging) {
            store.writeStaged(mutations);
        }
        ignoreDamage(() -> store.write(mutations));
    }

    @Override
    public void flush() {
        ignoreDamage(store::flush);
    }

    private static void ignoreDamage(Runnable operation) {
        try {
            operation.run();
        } catch (DamagedStoreException _) {
            // The store has recorded the damage for findDamage.
        }
    }

    @Override
    public List<Row> scan(byte[] startKey, byte[] endKey, int limit) {
        try {
            return store.scan(startKey, endKey, limit);
        } catch (DamagedStoreException _) {
            return List.of();
        }
    }

    @Override
    public List<Row> scanBackward(byte[] startKey, byte[] endKey, int limit) {
        try {
            return store.scanBackward(startKey, endKey, limit);
        } catch (DamagedStoreException _) {
            return List.of();
        }
    }

    @Override
    public Snapshot createSnapshot() {
        return store.createSnapshot();
    }

    @Override
    public void writeStaged(Iterable<Mutation> mutations) {
        throw createStagingError();
    }

    @Override
    public List<Row> scanStaged(byte[] startKey, int maxBytes) {
        throw createStagingError();
    }

    @Override
    public void discardStaged() {
        throw createStagingError();
    }

    @Override
    public void installStaged(boolean archive) {
        throw createStagingError();
    }

    private static UnsupportedOperationException createStagingError() {
        return new UnsupportedOperationException("The staged rows are reserved for salvage()");
    }

    @Override
    public Optional<String> findDamage() {
        return store.findDamage();
    }

    @Override
    public void close() {
        ignoreDamage(store::close);
    }
}
