package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one version of {@link RowFiles} in key order, on one thread at a time. */
final class RowReader implements AutoCloseable {
    private final RowLayout layout;
    private final RowVersions.Version version;

    /** The logs' cursors up to {@code sortedEndKey}. The next page reuses their order. */
    private final Map<RowLog, SortedRows> logCursors = new HashMap<>();

    private byte[] sortedEndKey = {};

    /** The last page's cursor. A page that starts at {@code pausedKey} continues it, instead of seeking in every run. */
    private @Nullable RowCursor pausedCursor;

    private byte[] pausedKey = {};

    /** Takes ownership of {@code version}. */
    RowReader(RowLayout layout, RowVersions.Version version) {
        this.layout = layout;
        this.version = version;
    }

    /** Gives {@code consumer} the rows of {@code [startKey, endKey)}, which lies in one table. Both return whether more are needed. */
    boolean readRows(byte[] startKey, byte[] endKey, Predicate<Row> consumer) throws IOException {
        if (!Arrays.equals(endKey, sortedEndKey)) {
            logCursors.clear();
            sortedEndKey = endKey;
            pausedCursor = null;
        }
        RowCursor cursor =
                pausedCursor != null && Arrays.equals(startKey, pausedKey) ? pausedCursor : openCursor(startKey);
        pausedCursor = null;
        for (Mutation row = cursor.readNext();
                row != null && Arrays.compareUnsigned(row.key(), endKey) < 0;
                row = cursor.readNext()) {
            byte[] value = row.value();
            if (value != null && !consumer.test(new Row(row.key(), value))) {
                pausedCursor = cursor;
                pausedKey = Arrays.copyOf(row.key(), row.key().length + 1);
                return false;
            }
        }
        return true;
    }

    private RowCursor openCursor(byte[] startKey) throws IOException {
        RowFileSet files = version.getFiles();
        List<RowCursor> sources = new ArrayList<>();
        if (layout.isResident(RowLayout.getPrefix(startKey))) {
            sources.add(openCursor(files.residentLog(), startKey));
        } else {
            for (RowRun run : files.listRuns(layout.isExpiring(RowLayout.getPrefix(startKey)))) {
                sources.add(run.openCursor(startKey));
            }
            for (RowLog.Extent tail : files.tails()) {
                sources.add(openCursor(tail, startKey));
            }
        }
        return new MergedCursor(sources);
    }

    private RowCursor openCursor(RowLog.Extent extent, byte[] startKey) throws IOException {
        SortedRows cursor = logCursors.computeIfAbsent(extent.log(), _ -> new SortedRows(extent.rows(), sortedEndKey));
        try {
            return cursor.seek(startKey);
        } catch (DamagedStoreException e) {
            if (!extent.repairFile()) {
                throw e;
            }
            version.recordDamage(e);
            return cursor.seek(startKey);
        }
    }

    @Override
    public void close() {
        version.close();
    }
}
