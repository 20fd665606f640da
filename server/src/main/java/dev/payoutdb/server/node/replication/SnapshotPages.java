package dev.payoutdb.server.node.replication;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Encodes a key range of a snapshot as its difference from rows that the reader has. See journal/snapshot-transfer.md. */
final class SnapshotPages {
    /** Known rows cost 8 bytes each, so a page covers this many times more of them than it could send. */
    static final int KNOWN_ROWS_FACTOR = 8;

    private SnapshotPages() {}

    static ByteString createSuccessorKey(byte[] key) {
        return UnsafeByteOperations.unsafeWrap(Arrays.copyOf(key, key.length + 1));
    }

    static void addKnownRows(SnapshotRead.Builder read, List<Row> knownRows) {
        knownRows.forEach(row -> read.addKnownRowHashes(hashRow(row)));
        if (!knownRows.isEmpty()) {
            read.setEndKey(createSuccessorKey(knownRows.getLast().key()));
        }
    }

    /** Answers {@code read}, and reads at most about {@code maxScanBytes} of {@code snapshot}. */
    static void fillPage(
            SnapshotPage.Builder page, KeyValueStore.Snapshot snapshot, SnapshotRead read, int maxScanBytes) {
        int maxBytes = read.getMaxBytes() <= 0 ? maxScanBytes : Math.min(read.getMaxBytes(), maxScanBytes);
        Map<Long, Integer> knownIndexes = HashMap.newHashMap(read.getKnownRowHashesCount());
        for (int index = 0; index < read.getKnownRowHashesCount(); index++) {
            knownIndexes.put(read.getKnownRowHashes(index), index);
        }
        List<Row> rows = snapshot.scan(
                read.getStartKey().toByteArray(),
                knownIndexes.isEmpty() ? maxBytes : Math.min(maxBytes * KNOWN_ROWS_FACTOR, maxScanBytes));
        byte[] endKey = read.getEndKey().toByteArray();
        BitSet matchedRows = new BitSet();
        int byteCount = 0;
        int rowCount = 0;
        for (; rowCount < rows.size() && byteCount < maxBytes; rowCount++) {
            Row row = rows.get(rowCount);
            if (endKey.length > 0 && Arrays.compareUnsigned(row.key(), endKey) >= 0) {
                page.setEndKey(read.getEndKey());
                break;
            }
            Integer knownIndex = knownIndexes.isEmpty() ? null : knownIndexes.get(hashRow(row));
            if (knownIndex == null) {
                page.addKeys(UnsafeByteOperations.unsafeWrap(row.key()))
                        .addValues(UnsafeByteOperations.unsafeWrap(row.value()));
                byteCount += row.key().length + row.value().length;
            } else {
                matchedRows.set(knownIndex);
            }
        }
        if (page.getEndKey().isEmpty() && rowCount > 0) {
            page.setEndKey(createSuccessorKey(rows.get(rowCount - 1).key()));
        }
        page.setMatchedRows(ByteString.copyFrom(matchedRows.toByteArray())).setLast(rows.isEmpty());
    }

    /** Returns the mutations that turn {@code knownRows}, or no rows, into the snapshot's rows in the page's range. */
    static Collection<Mutation> createMutations(SnapshotPage page, List<Row> knownRows) {
        Map<byte[], Mutation> mutations = new TreeMap<>(Arrays::compareUnsigned);
        BitSet matchedRows = BitSet.valueOf(page.getMatchedRows().toByteArray());
        byte[] endKey = page.getEndKey().toByteArray();
        for (int index = 0; index < knownRows.size(); index++) {
            Row row = knownRows.get(index);
            if (Arrays.compareUnsigned(row.key(), endKey) < 0) {
                mutations.put(row.key(), new Mutation(row.key(), matchedRows.get(index) ? row.value() : null));
            }
        }
        for (int index = 0; index < page.getKeysCount(); index++) {
            byte[] key = page.getKeys(index).toByteArray();
            mutations.put(key, new Mutation(key, page.getValues(index).toByteArray()));
        }
        return mutations.values();
    }

    private static long hashRow(Row row) {
        return Hashing.sha256()
                .newHasher()
                .putInt(row.key().length)
                .putBytes(row.key())
                .putBytes(row.value())
                .hash()
                .asLong();
    }
}
