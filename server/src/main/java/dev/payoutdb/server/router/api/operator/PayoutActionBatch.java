package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OperatorActionList;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.EncodedPayout;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The actions of one request on payouts. It finds each payout's shard, and commits the actions there, not atomically. */
final class PayoutActionBatch {
    private static final int MAX_ACTIONS_PER_REQUEST = 1_000;

    /** One action on its way through the account lookup and the commit. */
    private static final class Task {
        final String idempotencyKey;
        final OperatorAction action;

        @Nullable
        String accountId;

        @Nullable
        Item<StoredPayout> result;

        Task(String idempotencyKey, OperatorAction action, @Nullable String accountId) {
            this.idempotencyKey = idempotencyKey;
            this.action = action;
            this.accountId = accountId;
        }
    }

    private final AdminClient client;
    private final Router router;
    private final Exchange exchange;
    private final ShardMap shardMap;
    private final List<Task> tasks = new ArrayList<>();

    PayoutActionBatch(AdminClient client, Router router, Exchange exchange) {
        this.client = client;
        this.router = router;
        this.exchange = exchange;
        shardMap = client.getTopology().getShardMap();
    }

    /** Adds an action on a stored key. An {@code account_id} in {@code request} saves the lookup, and must be the payout's. */
    void addAction(String idempotencyKey, OperatorRequest request, OperatorAction.Builder action)
            throws InvalidPayoutException {
        String accountId = request.hasField("account_id")
                ? exchange.getScope().readAccountId("account_id", request.getString("account_id"))
                : null;
        tasks.add(new Task(idempotencyKey, action.build(), accountId));
    }

    /** Commits the only action, and replies with its payout. */
    void replyPayout() {
        exchange.continueAfter(performActions(), results -> {
            StoredPayout payout = results.getFirst().getOrThrow();
            exchange.reply(200, json -> new PayoutSerializer(shardMap).write(json, payout));
        });
    }

    /** Commits the actions, and replies with the result of each. */
    void replyResults() {
        exchange.reserveItems(tasks.size());
        exchange.continueAfter(
                performActions(),
                results -> Item.replyResults(exchange, results, new PayoutSerializer(shardMap)::write));
    }

    private Future<List<Item<StoredPayout>>> performActions() {
        return lookUpAccounts()
                .compose(_ -> {
                    Map<Integer, List<Task>> tasksByShard = tasks.stream()
                            .filter(task -> task.result == null)
                            .collect(Collectors.groupingBy(
                                    task -> shardMap.getAccountShard(requireNonNull(task.accountId))));
                    List<Future<Void>> commits = new ArrayList<>();
                    tasksByShard.forEach((shard, shardTasks) -> Lists.partition(shardTasks, MAX_ACTIONS_PER_REQUEST)
                            .forEach(partition -> commits.add(commitTasks(shard, partition))));
                    return Future.all(commits);
                })
                .map(_ ->
                        tasks.stream().map(task -> requireNonNull(task.result)).toList());
    }

    /** Reads the payouts whose account is unknown. With a session token it reads all, because a read checks the token. */
    private Future<Void> lookUpAccounts() {
        List<Task> lookups = tasks.stream()
                .filter(task -> task.accountId == null || !exchange.getToken().isEmpty())
                .toList();
        if (lookups.isEmpty()) {
            return Future.succeededFuture();
        }
        Promise<BatchResponse<EncodedPayout>> promise = Promise.promise();
        router.readEncodedPayouts(
                lookups.stream().map(task -> task.idempotencyKey).toList(),
                ReadOptions.createForAction(exchange.getToken()),
                exchange::tryReservePayout,
                promise::complete);
        return promise.future().compose(response -> {
            exchange.setToken(response.token());
            for (int index = 0; index < lookups.size(); index++) {
                Item<EncodedPayout> found = Item.from(response.results().get(index));
                Task task = lookups.get(index);
                if (found.problem() != null) {
                    task.result = Item.fail(found.problem());
                } else if (task.accountId == null) {
                    task.accountId = found.getOrThrow().getAccountId();
                }
            }
            return Future.succeededFuture();
        });
    }

    private Future<Void> commitTasks(int shard, List<Task> tasks) {
        OperatorActionList.Builder actions = OperatorActionList.newBuilder();
        tasks.forEach(task -> actions.addActions(task.action).addAccountIds(requireNonNull(task.accountId)));
        return client.performActions(exchange, shard, actions).transform(results -> {
            if (results.failed() && !(results.cause() instanceof Problem)) {
                return Future.failedFuture(results.cause());
            }
            for (int index = 0; index < tasks.size(); index++) {
                tasks.get(index).result = results.failed()
                        ? Item.fail((Problem) results.cause())
                        : convertResult(results.result().get(index));
            }
            return Future.succeededFuture();
        });
    }

    private static Item<StoredPayout> convertResult(AdminResult result) {
        try {
            return Item.succeed(AdminClient.requireOk(result).getPayout());
        } catch (Problem problem) {
            return Item.fail(problem);
        }
    }
}
