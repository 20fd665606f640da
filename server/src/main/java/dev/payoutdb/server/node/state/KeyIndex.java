package dev.payoutdb.server.node.state;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The keys of the payouts in one state, by commit position. A drained backlog leaves as many tombstones in the store,
 * and a scan that walked them all would block the event loop. So this counts the rows in each range of positions, and a
 * scan reads only a few ranges that have rows.
 */
final class KeyIndex {
    private static final int RANGE_BITS = 13;
    private static final int MAX_RANGES_PER_SCAN = 8;
    private static final int LOAD_PAGE_ROWS = 10_000;

    private final PositionTable<String> table;
    private final NavigableMap<Long, Integer> rowCountByRange = new TreeMap<>();

    KeyIndex(PositionTable<String> table) {
        this.table = table;
        NavigableMap<Long, String> page = table.scan(0, LOAD_PAGE_ROWS);
        while (!page.isEmpty()) {
            page.keySet().forEach(position -> addToCount(position, 1));
            page = table.scan(page.lastKey(), LOAD_PAGE_ROWS);
        }
    }

    WriteBackTable getTable() {
        return table;
    }

    void insert(long position, String idempotencyKey) {
        table.insert(position, idempotencyKey);
        addToCount(position, 1);
    }

    void delete(long position) {
        table.delete(position);
        addToCount(position, -1);
    }

    private void addToCount(long position, int change) {
        rowCountByRange.merge(
                position >> RANGE_BITS, change, (count, added) -> count + added == 0 ? null : count + added);
    }

    /** Returns the next entries after {@code afterPosition}: at most {@code limit}, and none only at the end. */
    List<IndexEntry> scan(long afterPosition, int limit) {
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
}
