package dev.payoutdb.server.node.state;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.store.Account;
import dev.payoutdb.server.node.state.store.RowTable;
import dev.payoutdb.server.node.state.store.StateLayout;
import dev.payoutdb.storage.kv.DamagedStoreException;
import dev.payoutdb.storage.kv.KeyValueStore;
import org.jspecify.annotations.Nullable;

/** Brings the stored rows of a query into the store's caches, so that the event loop then reads them without the disk. */
public final class QueryPrefetcher {
    private final ShardState state;
    private final KeyValueStore store;

    QueryPrefetcher(ShardState state, KeyValueStore store) {
        this.state = state;
        this.store = store;
    }

    /** Returns whether {@code query} may need the disk. Only the event loop may call this. */
    public boolean mayReadDisk(ReadQuery query) {
        return !state.isReloading()
                && switch (query.getKind()) {
                    case CLAIM -> !state.tables.claims.isCached(query.getIdempotencyKey());
                    case PAYOUT -> !state.tables.payouts.isCached(query.getIdempotencyKey());
                    case ACCOUNT -> !state.tables.accounts.isCached(query.getAccountId());
                    case ACCOUNT_PAYOUTS -> true;
                    case TOKEN_ONLY, UNRECOGNIZED -> false;
                };
    }

    /** Reads and discards the rows of {@code query}, of which a listing has at most {@code maxPageSize}. Any thread may call this. */
    public void prefetchRows(ReadQuery query, int maxPageSize) {
        try {
            switch (query.getKind()) {
                case CLAIM -> readRow(StateLayout.CLAIM_PREFIX, query.getIdempotencyKey());
                case PAYOUT -> readRow(StateLayout.PAYOUT_PREFIX, query.getIdempotencyKey());
                case ACCOUNT -> readRow(StateLayout.ACCOUNT_PREFIX, query.getAccountId());
                case ACCOUNT_PAYOUTS -> readChain(query, Math.clamp(query.getLimit(), 1, maxPageSize));
                case TOKEN_ONLY, UNRECOGNIZED -> {}
            }
        } catch (DamagedStoreException _) {
            // The store has recorded the damage, and the event loop meets it if it still needs that row.
        }
    }

    /** Reads and discards the first rows of the table {@code prefix} from {@code keyPrefix}, which visits each of its runs. Any thread may call this. */
    public void prefetchScan(char prefix, String keyPrefix) {
        byte[] startKey = RowTable.encodeKey(prefix, keyPrefix);
        byte[] endKey = startKey.clone();
        // UTF-8 has no byte 0xff.
        endKey[endKey.length - 1]++;
        try {
            store.scan(startKey, endKey, 1);
        } catch (DamagedStoreException _) {
            // As in prefetchRows.
        }
    }

    private void readChain(ReadQuery query, int payoutCount) {
        String key = query.getIdempotencyKey();
        if (key.isEmpty()) {
            byte[] account = readRow(StateLayout.ACCOUNT_PREFIX, query.getAccountId());
            key = account == null ? "" : Account.decodeRow(account).getNewestKey();
        }
        for (int index = 0; index < payoutCount && !key.isEmpty(); index++) {
            byte[] payout = readRow(StateLayout.PAYOUT_PREFIX, key);
            key = payout == null ? "" : PayoutRow.decodeRow(payout).getPreviousKey();
        }
    }

    @CanIgnoreReturnValue
    private byte @Nullable [] readRow(char prefix, String key) {
        return store.get(RowTable.encodeKey(prefix, key));
    }
}
