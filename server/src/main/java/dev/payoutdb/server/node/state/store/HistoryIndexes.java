package dev.payoutdb.server.node.state.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.storage.kv.KeyValueStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The indexes that let a listing skip most of a shard's history: by creation time, and of the rare final states. */
public final class HistoryIndexes {
    private static final long MAX_MIGRATION_DIRTY_BYTES = 16 << 20;

    private final PositionTable<String> cancelled;
    private final PositionTable<String> declined;
    private final CreationTimeIndex creationTimes;

    public HistoryIndexes(KeyValueStore store) {
        cancelled = StateLayout.createKeyTable(store, StateLayout.CANCELLED_PREFIX);
        declined = StateLayout.createKeyTable(store, StateLayout.DECLINED_PREFIX);
        creationTimes = new CreationTimeIndex(store, StateLayout.CREATION_TIME_PREFIX);
    }

    /** Builds the indexes of a state whose format version lacks them. */
    public static void indexStoredPayouts(KeyValueStore store) {
        HistoryIndexes indexes = new HistoryIndexes(store);
        StateLayout.convertRows(store, StateLayout.PAYOUT_PREFIX, row -> {
            indexes.movePayout(Protos.parse(StoredPayout.parser(), row.value()), PayoutState.PAYOUT_STATE_UNSPECIFIED);
            if (indexes.cancelled.getDirtyBytes() + indexes.declined.getDirtyBytes() > MAX_MIGRATION_DIRTY_BYTES) {
                indexes.writeTables(store);
            }
            return List.of();
        });
        indexes.writeTables(store);
    }

    private void writeTables(KeyValueStore store) {
        store.write(Iterables.concat(
                getTables().stream().map(WriteBackTable::freezeGeneration).toList()));
        getTables().forEach(WriteBackTable::dropFrozenGeneration);
    }

    public List<WriteBackTable> getTables() {
        return List.of(cancelled, declined, creationTimes.getTable());
    }

    /** Records that {@code payout} has left {@code previousState}, which is unspecified for a new payout. */
    public void movePayout(StoredPayoutOrBuilder payout, PayoutState previousState) {
        if (previousState == payout.getState()) {
            return;
        }
        if (previousState == PayoutState.PAYOUT_STATE_UNSPECIFIED) {
            creationTimes.addPayout(payout.getCommitPosition(), payout.getCreatedAtMs());
        }
        PositionTable<String> previousTable = findTable(previousState);
        if (previousTable != null) {
            previousTable.delete(payout.getCommitPosition());
        }
        PositionTable<String> table = findTable(payout.getState());
        if (table != null) {
            table.insert(payout.getCommitPosition(), payout.getEvidence().getIdempotencyKey());
        }
    }

    private @Nullable PositionTable<String> findTable(PayoutState state) {
        return switch (state) {
            case CANCELLED -> cancelled;
            case DECLINED -> declined;
            default -> null;
        };
    }

    /** Returns the next cancelled or declined payouts by commit position, and none only at the end. */
    public List<IndexEntry> scanState(PayoutState state, long afterPosition, int limit) {
        return requireNonNull(findTable(state), "state must be cancelled or declined")
                .scan(afterPosition, limit)
                .entrySet()
                .stream()
                .map(entry -> new IndexEntry(entry.getKey(), entry.getValue()))
                .toList();
    }

    public CreationTimeIndex getCreationTimes() {
        return creationTimes;
    }
}
