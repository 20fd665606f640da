package dev.payoutdb.server.node.state.store;

import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** The layout of a shard's state in the key-value store: the first byte of each table's keys. */
public final class StateLayout {
    public static final int FORMAT_VERSION = 5;

    /** Sorts after every table, so that it completes a snapshot. */
    @SuppressWarnings("MutablePublicArray") // The store takes keys as arrays, and changes none.
    public static final byte[] HEADER_KEY = {'z'};

    public static final char ACCOUNT_PREFIX = 'a';
    public static final char CLAIM_PREFIX = 'c';
    public static final char CONFLICT_PREFIX = 'd';
    public static final char FAILED_PREFIX = 'f';
    public static final char LEDGER_PREFIX = 'l';
    public static final char PAYOUT_PREFIX = 'p';
    public static final char MANIFEST_KEY_PREFIX = 'k';
    public static final char MANIFEST_PREFIX = 'm';
    public static final char PAY_RUN_PREFIX = 'r';
    public static final char ACTION_PREFIX = 'x';
    public static final char POSITION_INDEX_PREFIX = 'i';
    public static final char CHANGE_INDEX_PREFIX = 'g';
    public static final char CANCELLED_PREFIX = 'e';
    public static final char DECLINED_PREFIX = 'h';
    public static final char CREATION_TIME_PREFIX = 't';
    public static final char SALVAGE_PREFIX = 'S';
    public static final char SALVAGE_INDEX_PREFIX = 'R';
    public static final char SUBMITTED_PREFIX = 'U';
    public static final char HOME_PREFIX = 'A';
    public static final char PERMANENT_HOME_PREFIX = 'B';
    public static final char EXPIRING_HOME_PREFIX = 'C';
    public static final char HELD_PREFIX = 'H';
    public static final char HOLD_PREFIX = 'I';
    public static final char UNCLAIMED_COUNT_PREFIX = 'N';

    private static final int PAGE_BYTES = 1 << 20;

    private StateLayout() {}

    /** Returns a table of idempotency keys by position. */
    public static PositionTable<String> createKeyTable(KeyValueStore store, char prefix) {
        return new PositionTable<>(store, prefix, StateLayout::encodeString, StateLayout::decodeString);
    }

    /** Calls {@code converter} for each row of the table {@code prefix}, and writes the mutations that it returns. */
    public static void convertRows(KeyValueStore store, char prefix, Function<Row, List<Mutation>> converter) {
        try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
            byte[] startKey = {(byte) prefix};
            while (true) {
                List<Row> rows = snapshot.scan(startKey, PAGE_BYTES).stream()
                        .takeWhile(row -> row.key()[0] == prefix)
                        .toList();
                if (rows.isEmpty()) {
                    return;
                }
                store.write(rows.stream().map(converter).flatMap(List::stream).toList());
                startKey = Arrays.copyOf(rows.getLast().key(), rows.getLast().key().length + 1);
            }
        }
    }

    public static byte[] encodeString(String value) {
        return value.getBytes(StandardCharsets.UTF_8);
    }

    public static String decodeString(byte[] bytes) {
        return new String(bytes, StandardCharsets.UTF_8);
    }
}
