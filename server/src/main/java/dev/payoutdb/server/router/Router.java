package dev.payoutdb.server.router;

import static com.google.common.base.Preconditions.checkArgument;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.Blocker;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.NodeStatus;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.SnapshotPage;
import dev.payoutdb.core.proto.SnapshotRead;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.protocol.RelayNetwork;
import dev.payoutdb.server.router.PayoutAdmission.Mode;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Routes requests to the shards. There is one router for each event loop, and every method is called on that loop. Each
 * callback runs exactly once, on the loop, possibly before the call returns. Requests are not validated here.
 */
public final class Router {
    public static final int MAX_BATCH_SIZE = 10_000;

    private static final Result<EncodedPayout> NO_HEAP = new Result.Failure<>(new RouterError(
            ErrorCode.OVERLOADED,
            "The router has no buffer space for this payout now. Retry later.",
            false,
            1_000,
            "",
            "",
            Blocker.NO_BLOCKER,
            null));

    private final Environment environment;
    private final NodeDirectory directory;
    private final WriteDispatcher writes;
    private final ReadDispatcher reads;
    private final ControlClient control;
    private final ShardHints hints;

    public Router(Environment loopEnvironment) {
        this(loopEnvironment, new ShardHints(), () -> false);
    }

    /** Creates a router that shares {@code hints} with those of the process's other loops. {@code isBatching} is that of a {@link BatchingControl}. */
    public Router(Environment loopEnvironment, ShardHints hints, BooleanSupplier isBatching) {
        this.hints = hints;
        this.environment = loopEnvironment.withNetwork(new RelayNetwork(loopEnvironment.network()));
        this.directory = new NodeDirectory(environment, this::onPrimaryChanged);
        this.control = new ControlClient(environment, directory);
        FutureTokenCheck futureTokens = new FutureTokenCheck(directory, control);
        this.writes = new WriteDispatcher(environment, directory, futureTokens, isBatching);
        this.reads = new ReadDispatcher(environment, directory, writes.outages, futureTokens);
    }

    /** Installs the network's receiver, and begins to poll the nodes. */
    public void start() {
        environment.network().setReceiver(this::receiveEnvelope);
        directory.start();
        writes.outages.start();
    }

    private void receiveEnvelope(String path, Envelope envelope) {
        NodeState node = directory.findNode(RelayNetwork.getPeer(path));
        if (node != null && RelayNetwork.isRelayed(path)) {
            node.relay.recordMessage(path, environment.loop().monotonicMillis());
        } else if (node != null) {
            node.recordMessage();
        }
        if (envelope.hasAdminReply() || envelope.hasSnapshotPage() || envelope.hasCoordinatorReply()) {
            control.receiveReply(envelope);
        } else if (node != null) {
            switch (envelope.getMessageCase()) {
                case READ_REPLY -> reads.receiveReply(node, envelope.getRequestId(), envelope.getReadReply());
                case CLAIM_REPLY ->
                    writes.getChannel(WriteStage.CLAIM, node.shard).receiveReply(path, envelope);
                case WRITE_REPLY ->
                    writes.getChannel(WriteStage.PAYOUT, node.shard).receiveReply(path, envelope);
                case NODE_STATUS -> directory.receiveStatus(node, envelope.getRequestId(), envelope.getNodeStatus());
                default -> {}
            }
        }
    }

    private void onPrimaryChanged(int shard) {
        writes.onPrimaryChanged(shard);
        reads.onPrimaryChanged(shard);
        control.resendPayFileRequests(shard);
    }

    /** Writes 1 to {@link #MAX_BATCH_SIZE} valid payouts, with metadata sorted by key, as if they came one by one. */
    public void writePayouts(
            List<PayoutRequest> payouts, SessionToken token, Consumer<BatchResponse<WrittenPayout>> callback) {
        submitPayouts(payouts.stream().map(PayoutSubmission::createUnlabelled).toList(), false, token, callback);
    }

    /** As {@link #writePayouts}, with each payout's labels. The home shard must admit each payout of a pay run first. */
    public void submitPayouts(
            List<PayoutSubmission> payouts,
            boolean allowsRepeatedWages,
            SessionToken token,
            Consumer<BatchResponse<WrittenPayout>> callback) {
        submitPayouts(payouts, allowsRepeatedWages, Mode.PAYOUTS, token, callback);
    }

    /** As {@link #submitPayouts}, for requests that repeat stored payouts. An approval threshold does not apply to them again. */
    public void submitReissues(
            List<PayoutSubmission> reissues, SessionToken token, Consumer<BatchResponse<WrittenPayout>> callback) {
        submitPayouts(reissues, false, Mode.REISSUES, token, callback);
    }

    /** Calls {@code callback} with the error, if any, that {@link #submitReissues} would get from the comparison of each of {@code reissues}. */
    public void compareReissues(List<PayoutSubmission> reissues, Consumer<List<Optional<RouterError>>> callback) {
        checkBatchSize(reissues.size());
        PayoutAdmission.admitPayouts(
                environment,
                control,
                writes,
                reissues,
                false,
                Mode.REISSUE_DRY_RUN,
                verdicts -> callback.accept(verdicts.stream()
                        .map(verdict -> Optional.ofNullable(verdict.refusal()))
                        .toList()));
    }

    private void submitPayouts(
            List<PayoutSubmission> payouts,
            boolean allowsRepeatedWages,
            Mode mode,
            SessionToken token,
            Consumer<BatchResponse<WrittenPayout>> callback) {
        checkBatchSize(payouts.size());
        long timeoutMs = environment.getSetting(Setting.WRITE_TIMEOUT_MS);
        long startMs = environment.loop().monotonicMillis();
        BatchWrite write = new BatchWrite(
                environment, writes, this::createRead, token, payouts.size(), callback.andThen(this::recordShards));
        PayoutAdmission.admitPayouts(environment, control, writes, payouts, allowsRepeatedWages, mode, verdicts -> {
            long elapsedMs = environment.loop().monotonicMillis() - startMs;
            // An admission that has timed out must leave time for the payouts without a run.
            write.start(verdicts, Math.max(timeoutMs - elapsedMs, Math.ceilDiv(timeoutMs, 4)));
        });
    }

    private void recordShards(BatchResponse<WrittenPayout> response) {
        ShardMap shardMap = environment.getTopology().getShardMap();
        for (Result<WrittenPayout> result : response.results()) {
            if (result instanceof Result.Success<WrittenPayout>(WrittenPayout written)) {
                EncodedPayout row = written.row();
                hints.putShard(row.getIdempotencyKey(), shardMap.getAccountShard(row.getAccountId()));
            }
        }
    }

    private static void checkBatchSize(int size) {
        checkArgument(size >= 1 && size <= MAX_BATCH_SIZE, "size must be 1 to %s, was %s", MAX_BATCH_SIZE, size);
    }

    private ClientRead createRead(ReadOptions options) {
        return new ClientRead(environment, reads, hints, options);
    }

    /** Reads a payout. With {@code accountId}, a payout of another account is not found. */
    public void readPayout(
            String idempotencyKey,
            @Nullable String accountId,
            ReadOptions options,
            Consumer<Response<StoredPayout>> callback) {
        readEncodedPayout(
                idempotencyKey,
                accountId,
                options,
                response -> callback.accept(new Response<>(
                        response.result().mapValue(EncodedPayout::toMessage), response.token(), response.servedBy())));
    }

    /** As {@link #readPayout}, without parsing the row. */
    public void readEncodedPayout(
            String idempotencyKey,
            @Nullable String accountId,
            ReadOptions options,
            Consumer<Response<EncodedPayout>> callback) {
        ClientRead read = createRead(options);
        read.readPayout(idempotencyKey, accountId, result -> callback.accept(read.createResponse(result)));
    }

    /** Reads up to {@link #MAX_BATCH_SIZE} payouts. */
    public void readPayouts(
            List<String> idempotencyKeys, ReadOptions options, Consumer<BatchResponse<StoredPayout>> callback) {
        readEncodedPayouts(
                idempotencyKeys,
                options,
                _ -> true,
                response -> callback.accept(new BatchResponse<>(
                        response.results().stream()
                                .map(result -> result.mapValue(EncodedPayout::toMessage))
                                .toList(),
                        response.token(),
                        response.servedBy())));
    }

    /** As above, without parsing the rows. A payout for which {@code reserveHeap} returns false is dropped at its arrival, and its read fails. */
    public void readEncodedPayouts(
            List<String> idempotencyKeys,
            ReadOptions options,
            Predicate<EncodedPayout> reserveHeap,
            Consumer<BatchResponse<EncodedPayout>> callback) {
        checkArgument(idempotencyKeys.size() <= MAX_BATCH_SIZE, "Too many idempotencyKeys: %s", idempotencyKeys.size());
        ClientRead read = createRead(options);
        BiConsumer<String, Consumer<Result<EncodedPayout>>> keyReader = (key, onResult) -> read.readPayout(
                key,
                null,
                result -> onResult.accept(
                        result instanceof Result.Success<EncodedPayout>(EncodedPayout payout)
                                        && !reserveHeap.test(payout)
                                ? NO_HEAP
                                : result));
        new BulkLookup<>(read, idempotencyKeys, keyReader, callback).startReads();
    }

    /** Reads the keys of the {@code limit} newest payouts of each account, newest first. */
    public void readAccountKeys(
            List<String> accountIds, int limit, ReadOptions options, Consumer<BatchResponse<List<String>>> callback) {
        checkBatchSize(Math.multiplyExact(accountIds.size(), limit));
        ClientRead read = createRead(options);
        BiConsumer<String, Consumer<Result<List<String>>>> accountReader = (accountId, onResult) -> read.listPayouts(
                accountId, "", limit, new ArrayList<>(), result -> onResult.accept(selectKeys(result)));
        new BulkLookup<>(read, accountIds, accountReader, callback).startReads();
    }

    private static Result<List<String>> selectKeys(Result<PayoutPage> result) {
        return result.mapValue(page ->
                page.rows().stream().map(EncodedPayout::getIdempotencyKey).toList());
    }

    public void readAccount(String accountId, ReadOptions options, Consumer<Response<StoredAccount>> callback) {
        ClientRead read = createRead(options);
        read.readAccount(accountId, result -> callback.accept(read.createResponse(result)));
    }

    /** Lists up to {@code limit} payouts of an account, from {@code cursor} or, if that is null, from the newest. */
    public void listAccountPayouts(
            String accountId,
            @Nullable String cursor,
            int limit,
            ReadOptions options,
            Consumer<Response<PayoutPage>> callback) {
        checkBatchSize(limit);
        ClientRead read = createRead(options);
        read.listPayouts(
                accountId,
                cursor == null ? "" : cursor,
                limit,
                new ArrayList<>(),
                result -> callback.accept(read.createResponse(result)));
    }

    /** Returns the number of shard queries that reads have started and not finished. */
    public int getPendingQueryCount() {
        return reads.getPendingCount();
    }

    /** Returns the latest status of each node of {@code shard}, in the order of the topology. */
    public List<NodeReport> getNodeReports(int shard) {
        long nowMs = environment.loop().monotonicMillis();
        return directory.getNodes(shard).stream()
                .map(node -> node.createReport(nowMs))
                .toList();
    }

    /**
     * Asks the primary of {@code shard} for a status that includes every commit from before this call. The result is
     * empty if the primary is silent, or if two witnesses have not confirmed its epoch, because it may be deposed.
     */
    public void awaitPrimaryStatus(int shard, Consumer<Optional<NodeStatus>> callback) {
        directory.awaitPrimaryStatus(shard, callback);
    }

    /** Returns whether {@code shard} has been without a primary for longer than a failover takes. */
    public boolean lacksPrimary(int shard) {
        return writes.outages.lacksPrimary(shard);
    }

    /** Returns the primary of the newest known epoch of {@code shard}, which may be unreachable. */
    public Optional<String> findPrimary(int shard) {
        return Optional.ofNullable(directory.findPrimary(shard)).map(primary -> primary.name);
    }

    /**
     * Sends {@code request} to the primary of {@code shard}. It waits for a primary, and follows NOT_PRIMARY replies.
     * Listings and pay run requests are resent when a reply is late, and other operations are not. A timeout is SHARD_UNAVAILABLE.
     */
    public void sendToPrimary(int shard, AdminRequest request, long timeoutMs, Consumer<Result<AdminReply>> callback) {
        if (request.hasAct()) {
            new ShardActionRequest(control, shard, request, timeoutMs, callback).sendRequest();
        } else {
            control.sendToPrimary(shard, request, timeoutMs, callback);
        }
    }

    /** Sends {@code request} once to the node {@code nodeName}, which must be in the topology. */
    public void sendToNode(
            String nodeName, AdminRequest request, long timeoutMs, Consumer<Result<AdminReply>> callback) {
        control.sendToNode(nodeName, request, timeoutMs, callback);
    }

    /** Reads one page of a snapshot of the state of {@code nodeName}. */
    public void readSnapshot(
            String nodeName, SnapshotRead read, long timeoutMs, Consumer<Result<SnapshotPage>> callback) {
        control.readSnapshot(nodeName, read, timeoutMs, callback);
    }

    /** Reads the sites' records through a quorum write. */
    public void readSites(long timeoutMs, Consumer<Result<CoordinatorReply>> callback) {
        control.readSites(timeoutMs, callback);
    }

    /** Stores a declaration or a withdrawal, and returns it with its version, or fails with VERSION_CONFLICT. */
    public void declareSite(
            DeclareSite declaration, long expectedVersion, long timeoutMs, Consumer<Result<DeclareSite>> callback) {
        new SiteDeclarationRequest(environment, control, expectedVersion, timeoutMs, callback).send(declaration);
    }
}
