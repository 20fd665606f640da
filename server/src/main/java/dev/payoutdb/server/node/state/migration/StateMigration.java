package dev.payoutdb.server.node.state.migration;

import dev.payoutdb.core.Histories;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.StateHeader;
import dev.payoutdb.server.node.state.store.HistoryIndexes;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.KeyValueStore;
import dev.payoutdb.storage.kv.KeyValueStore.Mutation;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Converts a state of an earlier format version when it is opened. The new header is written last, so a
 * migration that a crash interrupts runs again from its first step.
 */
public final class StateMigration {
    private static final Logger LOG = LoggerFactory.getLogger(StateMigration.class);

    /** Element {@code n} has the conversions from version {@code n + 1} to the next, in order. */
    private static final List<List<Step>> STEPS_BY_VERSION = List.of(
            List.of(PayoutResultMigration::migrateResults, (_, header) -> header.setHistory(Histories.UNIDENTIFIED)),
            List.of((store, _) -> HistoryIndexes.indexStoredPayouts(store)),
            List.of(
                    (store, _) -> PayoutResultMigration.markDisputedChains(store),
                    AggregateMigration::recomputeAggregates),
            List.of((store, _) -> UnpaidTotalsMigration.sumUnpaidPayouts(store)));

    /**
     * One conversion. It must accept rows that it has already converted. Nodes migrate at different log positions, so its
     * result must equal that of applying the same log with this release.
     */
    @FunctionalInterface
    public interface Step {
        /** Converts rows of {@code store}, and updates {@code header}, which has no changes of an interrupted run. */
        void migrate(KeyValueStore store, StateHeader.Builder header);
    }

    private StateMigration() {}

    public static void migrateIfNeeded(KeyValueStore store) {
        migrateIfNeeded(store, STEPS_BY_VERSION);
    }

    public static void migrateIfNeeded(KeyValueStore store, List<List<Step>> stepsByVersion) {
        byte[] stored = store.get(StateLayout.HEADER_KEY);
        if (stored == null) {
            return;
        }
        StateHeader.Builder header = Protos.parse(StateHeader.parser(), stored).toBuilder();
        int version = header.getFormatVersion();
        if (version < 1 || version >= StateLayout.FORMAT_VERSION) {
            return;
        }
        LOG.info("Migrating the state from format_version={} to {}", version, StateLayout.FORMAT_VERSION);
        stepsByVersion.stream().skip(version - 1L).flatMap(List::stream).forEach(step -> step.migrate(store, header));
        header.setFormatVersion(StateLayout.FORMAT_VERSION);
        store.write(List.of(new Mutation(StateLayout.HEADER_KEY, header.build().toByteArray())));
        store.flush();
    }
}
