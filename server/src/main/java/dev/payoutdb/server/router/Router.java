package dev.payoutdb.server.router;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.CoordinatorRequest;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to the shards. There is one router for each event loop, and every method is called on that loop. Each
 * callback runs exactly once, on the loop, possibly before the call returns. Requests are not validated here.
 */
public final class Router {
    public static final int MAX_BATCH_SIZE = 10_000;

    private final Environment environment;

    public Router(Environment environment) {
        this.environment = environment;
    }

    /** Installs the network's receiver, and begins to poll the nodes. */
    public void start() {
        throw new UnsupportedOperationException(environment.processName());
    }

    /** Writes 1 to {@link #MAX_BATCH_SIZE} valid payouts, with metadata sorted by key, as if they came one by one. */
    public void writePayouts(
            List<PayoutRequest> payouts, SessionToken token, Consumer<BatchResponse<WrittenPayout>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Reads a payout. With {@code accountId}, a payout of another account is not found. */
    public void readPayout(
            String idempotencyKey,
            @Nullable String accountId,
            ReadOptions options,
            Consumer<Response<StoredPayout>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Reads up to {@link #MAX_BATCH_SIZE} payouts. */
    public void readPayouts(
            List<String> idempotencyKeys, ReadOptions options, Consumer<BatchResponse<StoredPayout>> callback) {
        throw new UnsupportedOperationException();
    }

    public void readAccount(String accountId, ReadOptions options, Consumer<Response<StoredAccount>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Lists up to {@code limit} payouts of an account, from {@code cursor} or, if that is null, from the newest. */
    public void listAccountPayouts(
            String accountId,
            @Nullable String cursor,
            int limit,
            ReadOptions options,
            Consumer<Response<PayoutPage>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Returns the latest status of each node of {@code shard}, in the order of the topology. */
    public List<NodeReport> getNodeReports(int shard) {
        throw new UnsupportedOperationException();
    }

    /** Returns the primary of the newest known epoch of {@code shard}, which may be unreachable. */
    public Optional<String> findPrimary(int shard) {
        throw new UnsupportedOperationException();
    }

    /**
     * Sends {@code request} to the primary of {@code shard}. It waits for a primary, and follows NOT_PRIMARY replies.
     * Listings are resent when a reply is late, and other operations are not. A timeout is SHARD_UNAVAILABLE.
     */
    public void sendToPrimary(int shard, AdminRequest request, long timeoutMs, Consumer<Result<AdminReply>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Sends {@code request} once to the node {@code nodeName}, which must be in the topology. */
    public void sendToNode(
            String nodeName, AdminRequest request, long timeoutMs, Consumer<Result<AdminReply>> callback) {
        throw new UnsupportedOperationException();
    }

    /** Sends {@code request} to the coordinators in turn, nearest first, until one replies. */
    public void sendToCoordinator(
            int shard, CoordinatorRequest request, long timeoutMs, Consumer<Result<CoordinatorReply>> callback) {
        throw new UnsupportedOperationException();
    }
}
