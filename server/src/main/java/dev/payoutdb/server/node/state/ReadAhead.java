package dev.payoutdb.server.node.state;

import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.store.RowTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Rows that other threads read from the store, so that the event loop finds them in memory until {@link #release}. */
public final class ReadAhead {
    private final List<RowTable<?, ?>.Load> loads = new ArrayList<>(2);

    /** As {@link #runWithPayouts}, and also with the claims of {@code claimKeys}. */
    public static void runWithRows(
            EventLoop loop, ShardState state, List<String> claimKeys, List<String> payoutKeys, Runnable task) {
        ReadAhead claims = new ReadAhead();
        claims.start(
                loop,
                state.tables.claims,
                claimKeys,
                _ -> runWithPayouts(loop, state, payoutKeys, () -> {
                    task.run();
                    claims.release();
                }));
    }

    /** Runs {@code task} with the payouts of {@code payoutKeys} in memory, at once if they already are. */
    public static void runWithPayouts(EventLoop loop, ShardState state, List<String> payoutKeys, Runnable task) {
        ReadAhead rows = new ReadAhead();
        rows.start(loop, state.tables.payouts, payoutKeys, _ -> {
            task.run();
            rows.release();
        });
    }

    /** Begins to read the accounts of {@code accountIds}, and returns the action that releases them. */
    public static Runnable readAccounts(EventLoop loop, ShardState state, List<String> accountIds) {
        ReadAhead rows = new ReadAhead();
        rows.start(loop, state.tables.accounts, accountIds, _ -> {});
        return rows::release;
    }

    /** Reads the claims of {@code claimKeys} and the payouts of {@code payoutKeys}. */
    void readForQueries(
            EventLoop loop, StateTables tables, List<String> claimKeys, List<String> payoutKeys, Runnable onLoaded) {
        start(loop, tables.claims, claimKeys, _ -> start(loop, tables.payouts, payoutKeys, _ -> onLoaded.run()));
    }

    private <M, I> void start(EventLoop loop, RowTable<M, I> table, List<String> keys, Consumer<List<I>> onLoaded) {
        RowTable<M, I>.Load load = table.createLoad(keys);
        loads.add(load);
        load.start(loop, onLoaded);
    }

    /** Reads the rows of {@code keys} on the event loop. */
    void readNow(RowTable<?, ?> table, List<String> keys) {
        if (keys.size() > 1) {
            loads.add(table.createLoad(keys));
            loads.getLast().readNow();
        }
    }

    public void release() {

        loads.forEach(RowTable.Load::release);
    }
}
