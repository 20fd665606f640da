package dev.payoutdb.storage.kv;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates seeded writes, and keeps the rows that they should leave. Keys and values are strings of ISO 8859-1, so that they compare. */
final class RowModel {
    private static final int MAX_WRITE_ROW_COUNT = 60;

    private final Random random;
    private final List<String> keys = new ArrayList<>();
    private final NavigableMap<String, String> rows = new TreeMap<>();

    /** Each table of {@code prefixes} has up to {@code keyCount} keys, and table 'a' a twentieth of that, so that its rows change often. */
    RowModel(long seed, String prefixes, int keyCount) {
        random = new Random(seed);
        for (char prefix : Lists.charactersOf(prefixes)) {
            for (int index = 0; index < (prefix == 'a' ? keyCount / 20 : keyCount); index++) {
                // Some keys share a long prefix, and some are a prefix of another.
                keys.add(prefix + (random.nextBoolean() ? "run-2027-01-" : "") + createText(random.nextInt(12)));
            }
        }
    }

    private String createText(int length) {
        StringBuilder text = new StringBuilder();
        IntStream.range(0, length).forEach(_ -> text.append("\0a\u0080\u00ff".charAt(random.nextInt(4))));
        return text.toString();
    }

    /** Returns the next write, with new rows, changes and deletions. */
    List<Mutation> createWrite() {
        Map<String, Mutation> mutations = new HashMap<>();
        for (int count = random.nextInt(MAX_WRITE_ROW_COUNT); count > 0; count--) {
            String key = keys.get(random.nextInt(random.nextBoolean() ? keys.size() : keys.size() / 50));
            if (random.nextInt(20) == 0) {
                rows.remove(key);
                mutations.put(key, new Mutation(encode(key), null));
            } else {
                String value = createText(random.nextInt(random.nextInt(200) == 0 ? 20_000 : 200));
                rows.put(key, value);
                mutations.put(key, new Mutation(encode(key), encode(value)));
            }
        }
        return List.copyOf(mutations.values());
    }

    List<String> getKeys() {
        return keys;
    }

    NavigableMap<String, String> copyRows() {
        return new TreeMap<>(rows);
    }

    /** Compares lookups and a scan of {@code store} with the model. */
    void assertMatches(KeyValueStore store) {
        for (String key : keys) {
            assertThat(decodeValue(store.get(encode(key)))).isEqualTo(rows.get(key));
        }
        for (List<String> table : keys.stream()
                .collect(Collectors.groupingBy(key -> key.charAt(0)))
                .values()) {
            assertThat(Lists.transform(store.getAll(Lists.transform(table, RowModel::encode)), RowModel::decodeValue))
                    .isEqualTo(Lists.transform(table, rows::get));
        }
        try (KeyValueStore.Snapshot snapshot = store.createSnapshot()) {
            assertThat(readAllRows(snapshot)).containsExactlyElementsOf(rows.entrySet());
        }
    }

    static List<Map.Entry<String, String>> readAllRows(KeyValueStore.Snapshot snapshot) {
        List<Row> all = new ArrayList<>();
        for (List<Row> page = snapshot.scan(new byte[0], 1);
                !page.isEmpty();
                page = snapshot.scan(
                        Arrays.copyOf(page.getLast().key(), page.getLast().key().length + 1), 20_000)) {
            all.addAll(page);
        }
        return decodeRows(all);
    }

    static List<Map.Entry<String, String>> decodeRows(List<Row> rows) {
        return rows.stream()
                .map(row -> Map.entry(decode(row.key()), decode(row.value())))
                .toList();
    }

    static byte[] encode(String text) {
        return text.getBytes(StandardCharsets.ISO_8859_1);
    }

    static String decode(byte[] bytes) {
        return new String(bytes, StandardCharsets.ISO_8859_1);
    }

    static @Nullable String decodeValue(byte @Nullable [] bytes) {
        return bytes == null ? null : decode(bytes);
    }
}
