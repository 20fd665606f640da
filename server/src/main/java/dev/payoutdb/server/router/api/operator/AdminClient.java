package dev.payoutdb.server.router.api.operator;

import com.google.common.primitives.Longs;
import dev.payoutdb.core.AdminRequests;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.CoordinatorReply;
import dev.payoutdb.core.proto.DeclareSite;
import dev.payoutdb.core.proto.LedgerListing;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ProcessSpec;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.AsyncResult;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.List;
import java.util.function.Consumer;

/** The router's operator requests as futures, which complete on the event loop and fail with a {@link Problem}. */
public final class AdminClient {
    /** Outlasts an automatic failover. */
    static final long TIMEOUT_MS = 5_000;

    /** Exceeds the transit time of a reply with an age, which its reader must subtract from that age. */
    private static final long COMMIT_WAIT_MS = 200;

    static final AdminRequest LIST_LEDGERS = AdminRequest.newBuilder()
            .setListLedgers(LedgerListing.getDefaultInstance())
            .build();

    private final Environment environment;
    private final Router router;
    private final SessionToken emptyToken;

    public AdminClient(Environment environment, Router router) {
        this.environment = environment;
        this.router = router;
        this.emptyToken = SessionToken.createEmpty(environment.getTopology().getClusterId());
    }

    Topology getTopology() {
        return environment.getTopology();
    }

    long getSetting(Setting setting) {
        return environment.getSetting(setting);
    }

    long getMonotonicMillis() {
        return environment.loop().monotonicMillis();
    }

    boolean lacksPrimary(int shard) {
        return router.lacksPrimary(shard);
    }

    /** Returns the shard that the path names, or throws {@code not_found}. */
    int getPathShard(Exchange exchange) {
        Long shard = Longs.tryParse(exchange.getPathParameter("shard"));
        int shardCount = getTopology().getShardCount();
        if (shard == null || shard < 0 || shard >= shardCount) {
            throw new Problem(ProblemCode.NOT_FOUND, "There is no such shard. The shards are 0 to " + (shardCount - 1));
        }
        return shard.intValue();
    }

    Future<AdminReply> sendToPrimary(int shard, AdminRequest request, long timeoutMs) {
        return checkReply(shard, createFuture(callback -> router.sendToPrimary(shard, request, timeoutMs, callback)));
    }

    /**
     * Sends a request, which the primary refuses unless it satisfies the exchange's session token. The token then advances to
     * the position that the reply reflects. Once a change may have committed, no failure of the exchange is {@code not_committed}.
     */
    Future<AdminReply> sendInSession(Exchange exchange, int shard, AdminRequest request, long timeoutMs) {
        boolean isChange = !AdminRequests.isListing(request);
        if (isChange) {
            exchange.recordChange();
        }
        return sendWithToken(exchange, shard, request, timeoutMs).andThen(result -> {
            if (isChange && isWhollyRefused(result)) {
                exchange.recordRefusedChange();
            }
        });
    }

    /** As {@link #sendInSession}, for a request whose reply tells whether it has changed anything. */
    Future<AdminReply> sendWithToken(Exchange exchange, int shard, AdminRequest request, long timeoutMs) {
        List<LogPoint> checkedPoints = exchange.getToken().getPoints(shard);
        return sendToPrimary(
                        shard, request.toBuilder().addAllToken(checkedPoints).build(), timeoutMs)
                .andThen(result -> {
                    // A home shard of release 0.7.0 reports no position.
                    if (result.succeeded() && result.result().hasApplied()) {
                        recordShown(exchange, shard, checkedPoints, result.result());
                    }
                });
    }

    private static boolean isWhollyRefused(AsyncResult<AdminReply> result) {
        if (result.failed()) {
            return result.cause() instanceof Problem problem && !problem.isOutcomeUnknown();
        }
        List<AdminResult> actionResults = result.result().getActionResultsList();
        return !actionResults.isEmpty()
                && actionResults.stream()
                        .noneMatch(action -> action.getCode() == AdminResult.Code.OK || action.getPartlyApplied());
    }

    Future<AdminReply> sendToNode(ProcessSpec node, AdminRequest request) {
        return checkReply(
                node.shard(), createFuture(callback -> router.sendToNode(node.name(), request, TIMEOUT_MS, callback)));
    }

    Future<CoordinatorReply> readSites() {
        return createFuture(callback -> router.readSites(TIMEOUT_MS, callback));
    }

    Future<DeclareSite> declareSite(DeclareSite declaration, long expectedVersion) {
        return createFuture(callback -> router.declareSite(declaration, expectedVersion, TIMEOUT_MS, callback));
    }

    /** Commits {@code actions}, and returns the result of each. */
    Future<List<AdminResult>> performActions(Exchange exchange, int shard, OperatorActionList.Builder actions) {
        AdminRequest request = AdminRequest.newBuilder().setAct(actions).build();
        return sendInSession(exchange, shard, request, TIMEOUT_MS).map(AdminReply::getActionResultsList);
    }

    /** Commits {@code action}, and fails unless it succeeds. */
    Future<AdminResult> performAction(Exchange exchange, int shard, OperatorAction action) {
        return performActions(
                        exchange,
                        shard,
                        OperatorActionList.newBuilder()
                                .addActions(action)
                                .setActionId(
                                        action.hasSetPrimaryPinned() || action.hasDeclareOtherSystems()
                                                ? exchange.getActionId()
                                                : 0))
                .map(results -> requireOk(results.getFirst()));
    }

    /** An entry that a concurrent reply has added was not checked by this primary, and so must stay. */
    private void recordShown(Exchange exchange, int shard, List<LogPoint> checkedPoints, AdminReply reply) {
        LogPoint applied = reply.getApplied();
        int origin = reply.getOriginFingerprint();
        SessionToken token = exchange.getToken();
        exchange.setToken(
                token.getPoints(shard).equals(checkedPoints)
                        ? token.advance(shard, Epoch.of(applied), applied.getPosition(), origin)
                        : token.merge(emptyToken.advance(shard, Epoch.of(applied), applied.getPosition(), origin)));
        router.findPrimary(shard).ifPresent(exchange::setServedBy);
    }

    /**
     * Delays the success of a change by {@link #COMMIT_WAIT_MS}. A caller that reverses it at once can then prove from its age
     * that it precedes the call. See journal/delayed-operator-requests.md.
     */
    <T> Future<T> addCommitWait(Future<T> change) {
        return change.compose(result -> delay(COMMIT_WAIT_MS).map(result));
    }

    Future<Void> delay(long delayMs) {
        Promise<Void> promise = Promise.promise();
        environment.loop().schedule(delayMs, promise::complete);
        return promise.future();
    }

    static AdminResult requireOk(AdminResult result) {
        String message = result.getMessage().isEmpty() ? "The node answered " + result.getCode() : result.getMessage();
        return switch (result.getCode()) {
            case OK -> result;
            case NOT_FOUND -> throw new Problem(ProblemCode.NOT_FOUND, message);
            case VERSION_CONFLICT -> throw new Problem(ProblemCode.VERSION_CONFLICT, message);
            case PRECONDITION_FAILED ->
                throw new Problem(ProblemCode.PRECONDITION_FAILED, message)
                        .setLostWitnesses(result.getLostWitnessesList());
            case NOT_PRIMARY ->
                throw new Problem(ProblemCode.SHARD_UNAVAILABLE, message).setBlocker(result.getBlocker());
            case TOKEN_LOST, TOKEN_INVALID, TOKEN_NOT_REACHED ->
                throw new IllegalStateException("The router did not turn code=" + result.getCode() + " into an error");
            case OUTCOME_UNKNOWN, UNRECOGNIZED ->
                throw new Problem(ProblemCode.SHARD_UNAVAILABLE, message).markOutcomeUnknown();
        };
    }

    private static Future<AdminReply> checkReply(int shard, Future<AdminReply> future) {
        return future.map(reply -> {
                    requireOk(reply.getResult());
                    return reply;
                })
                .recover(cause -> Future.failedFuture(
                        cause instanceof Problem problem && problem.isRefusal()
                                ? problem.setUnavailableShard(shard)
                                : cause));
    }

    private static <T> Future<T> createFuture(Consumer<Consumer<Result<T>>> call) {
        Promise<Result<T>> promise = Promise.promise();
        call.accept(promise::complete);
        return promise.future().map(result -> Item.from(result).getOrThrow());
    }
}
