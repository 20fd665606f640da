package dev.payoutdb.server.node.state;

import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import dev.payoutdb.storage.kv.KeyValueStore.Row;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a state of format version 1, which release 0.3.0 wrote, when it is opened. The new header is written last, so a
 * migration that a crash interrupts runs again from its first step.
 */
final class StateMigration {
    private static final Logger LOG = LoggerFactory.getLogger(StateMigration.class);
    private static final int PREVIOUS_FORMAT_VERSION = 1;
    private static final int PAGE_BYTES = 1 << 20;

    /** The conversions from version 1 to version 2, in order. */
    private static final List<Step> STEPS =
            List.of(PayoutResultMigration::migrateResults, (_, header) -> header.setHistory(Histories.UNIDENTIFIED));

    /**
     * One conversion. It must accept rows that it has already converted. Nodes migrate at different log positions, so its
     * result must equal that of applying the same log with this release.
     */
    @FunctionalInterface
    interface Step {
        /** Converts rows of {@code store}, and updates {@code header}, which has no changes of an interrupted run. */
        void migrate(KeyValueStore store, StateHeader.Builder header);
    }

    private StateMigration() {}

    static void migrateIfNeeded(KeyValueStore store) {
        migrateIfNeeded(store, STEPS);
    }

    static void migrateIfNeeded(KeyValueStore store, List<Step> steps) {
        byte[] stored = store.get(StateTables.HEADER_KEY);
        if (stored == null) {
            return;
        }
        StateHeader.Builder header = Protos.parse(StateHeader.parser(), stored).toBuilder();
        if (header.getFormatVersion() != PREVIOUS_FORMAT_VERSION) {
            return;
        }
        LOG.info(
                "Migrating the state from format_version={} to {}",
                PREVIOUS_FORMAT_VERSION,
                StateTables.FORMAT_VERSION);
        steps.forEach(step -> step.migrate(store, header));
        header.setFormatVersion(StateTables.FORMAT_VERSION);
        store.write(List.of(new Mutation(StateTables.HEADER_KEY, header.build().toByteArray())));
        store.flush();
    }

    /** Calls {@code converter} for each row of the table {@code prefix}, and writes the mutations that it returns. */
    static void convertRows(KeyValueStore store, char prefix, Function<Row, List<Mutation>> converter) {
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
}
