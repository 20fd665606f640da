package dev.payoutdb.server.node.state.store;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The keys of the payouts in one state, by commit position. A drained backlog leaves as many tombstones in the store,
 * and a scan that walked them all would block the event loop. So this counts the rows in each range of positions, and a
 * scan reads only a few ranges that have rows.
 */
public final class KeyIndex implements WriteBackTable {
    private static final int RANGE_BITS = 13;
    private static final int MAX_RANGES_PER_SCAN = 8;
    private static final int LOAD_PAGE_ROWS = 10_000;

    private final PositionTable<String> table;
    private final NavigableMap<Long, Integer> rowCountByRange = new TreeMap<>();

    /** Insertions that the table lacks. Most are deleted again before a scan or a write needs them in order. */
    private final PositionMap newKeys = new PositionMap();

    public KeyIndex(PositionTable<String> table) {
        this.table = table;
        NavigableMap<Long, String> page = table.scan(0, LOAD_PAGE_ROWS);
        while (!page.isEmpty()) {
            page.keySet().forEach(position -> addToCount(position, 1));
            page = table.scan(page.lastKey(), LOAD_PAGE_ROWS);
        }
    }

    public WriteBackTable getTable() {
        return this;
    }

    public void insert(long position, String idempotencyKey) {
        newKeys.putKey(position, idempotencyKey);
    }

    public void delete(long position) {
        if (!newKeys.removeKey(position)) {
            table.delete(position);
            addToCount(position, -1);
        }
    }

    private void moveNewKeysToTable() {
        newKeys.drainKeys((key, position) -> {
            table.insert(position, key);
            addToCount(position, 1);
        });
    }

    @Override
    public long getDirtyBytes() {
        return table.getDirtyBytes() + newKeys.estimateBytes();
    }

    @Override
    public Iterable<Mutation> freezeGeneration() {
        moveNewKeysToTable();
        return table.freezeGeneration();
    }

    @Override
    public void dropFrozenGeneration() {
        table.dropFrozenGeneration();
    }

    private void addToCount(long position, int change) {
        rowCountByRange.merge(
                position >> RANGE_BITS, change, (count, added) -> count + added == 0 ? null : count + added);
    }

    /** Returns the next entries after {@code afterPosition}: at most {@code limit}, and none only at the end. */
    public List<IndexEntry> scan(long afterPosition, int limit) {
        moveNewKeysToTable();
        List<IndexEntry> entries = new ArrayList<>();
        int rangeCount = 0;
        for (long range :
                rowCountByRange.tailMap(afterPosition >> RANGE_BITS, true).keySet()) {
            long cursor = Math.max(afterPosition, (range << RANGE_BITS) - 1);
            long lastPosition = ((range + 1) << RANGE_BITS) - 1;
            while (entries.size() < limit && cursor < lastPosition) {
                NavigableMap<Long, String> rows = table.scan(cursor, lastPosition, limit - entries.size());
                rows.forEach((position, key) -> entries.add(new IndexEntry(position, key)));
                cursor = rows.isEmpty() ? lastPosition : rows.lastKey();
            }
            if (entries.size() == limit || ++rangeCount == MAX_RANGES_PER_SCAN) {
                break;
            }
        }
        return entries;
    }

    public @Nullable String find(long position) {
        String key = newKeys.findKey(position);
        return key != null || !rowCountByRange.containsKey(position >> RANGE_BITS) ? key : table.find(position);
    }
}
