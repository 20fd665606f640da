package dev.payoutdb.server.node.state;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.runtime.EventLoop;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Read access to a node's applied state. All methods are called on the node's event loop. */
public interface StateView {
    /** Returns the last applied record. It never decreases, except across a {@link StateListener#onReload}. */
    LogPoint getApplied();

    /** Returns why the state does not permit {@code operation} now. */
    Optional<Blocker> findBlocker(ShardOperation operation);

    default boolean permits(ShardOperation operation) {
        return findBlocker(operation).isEmpty();
    }

    /** Returns whether a forced failover or a restore has ever discarded records of this shard. */
    default boolean hasLostRecords() {
        return false;
    }

    /** Returns a hash of the shard's first epoch start, which tells this cluster from an earlier one with its ID, or 0 without one. */
    default int getOriginFingerprint() {
        return 0;
    }

    /** Returns the ID of the applied {@code epoch}. */
    default int getEpochId(long epoch) {
        return Epoch.NO_ID;
    }

    TokenCheck checkToken(LogPoint token);

    @Nullable
    StoredPayout findPayout(String idempotencyKey);

    /** Returns the result of {@link #findPayout} with its bytes. */
    default @Nullable ShownPayout findShownPayout(String idempotencyKey) {
        StoredPayout payout = findPayout(idempotencyKey);
        return payout == null ? null : ShownPayout.encode(payout);
    }

    @Nullable
    StoredAccount findAccount(String accountId);

    /** Returns the account that claimed {@code idempotencyKey}. */
    @Nullable
    String findClaim(String idempotencyKey);

    /**
     * Reads rows on other threads, so that the loop finds them in memory. This changes no result of any method.
     *
     * @param onLoaded runs on the loop, possibly at once, and receives the action that frees the rows
     */
    default void readAhead(
            EventLoop loop, List<String> claimKeys, List<String> payoutKeys, Consumer<Runnable> onLoaded) {
        onLoaded.accept(() -> {});
    }

    /** Runs {@code task} after one batched lookup of the rows that it will read. This changes no result of any method. */
    default void runWithRows(List<String> claimKeys, List<String> payoutKeys, List<String> accountIds, Runnable task) {
        task.run();
    }

    /** Returns the prefetcher, unless the state has no disk. */
    default Optional<QueryPrefetcher> findPrefetcher() {
        return Optional.empty();
    }
}
