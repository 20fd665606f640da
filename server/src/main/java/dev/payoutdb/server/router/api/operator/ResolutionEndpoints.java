package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.Query;
import dev.payoutdb.server.router.api.payouts.PayoutWriter;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Closes uncertain and unresolved payouts, one or many at a time. */
public final class ResolutionEndpoints {
    private static final int MAX_ACTIONS_PER_REQUEST = 1_000;
    private static final List<PayoutState> FINAL_STATES =
            List.of(PayoutState.PAID, PayoutState.DECLINED, PayoutState.CANCELLED);
    private static final List<String> SINGLE_FIELDS =
            List.of("account_id", "state", "expected_version", "bank_confirmation", "reason");
    private static final List<String> ITEM_FIELDS =
            List.of("idempotency_key", "account_id", "state", "expected_version", "bank_confirmation");

    private final AdminClient client;
    private final Router router;
    private final ShardMap shardMap;
    private final PayoutWriter payoutWriter;

    /** One resolution on its way through the account lookup and the commit. */
    private static final class Task {
        final OperatorAction action;

        @Nullable
        String accountId;

        @Nullable
        Item<StoredPayout> result;

        Task(OperatorAction action, @Nullable String accountId) {
            this.action = action;
            this.accountId = accountId;
        }
    }

    public ResolutionEndpoints(AdminClient client, Router router) {
        this.client = client;
        this.router = router;
        this.shardMap = client.getTopology().getShardMap();
        this.payoutWriter = new PayoutWriter(shardMap);
    }

    public void resolvePayout(Exchange exchange) {
        String key = exchange.getPathParameter("idempotency_key");
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, SINGLE_FIELDS, request -> {
            Task task = createTask(key, request, request.getAttribution(exchange));
            exchange.continueAfter(resolveTasks(exchange, List.of(task)), results -> {
                StoredPayout payout = results.getFirst().getOrThrow();
                exchange.reply(200, json -> payoutWriter.write(json, payout));
            });
        });
    }

    public void resolvePayouts(Exchange exchange) {
        OperatorRequest.read(exchange, ApiLimits.MAX_BATCH_BODY_BYTES, List.of("reason", "resolutions"), request -> {
            Attribution attribution = request.getAttribution(exchange);
            List<Task> tasks = new ArrayList<>();
            for (OperatorRequest item : request.getObjects("resolutions", ITEM_FIELDS)) {
                tasks.add(createTask(item.getString("idempotency_key"), item, attribution));
            }
            exchange.reserveItems(tasks.size());
            exchange.continueAfter(
                    resolveTasks(exchange, tasks),
                    results -> Item.replyResults(exchange, results, payoutWriter::write));
        });
    }

    private static Task createTask(String key, OperatorRequest request, Attribution attribution)
            throws InvalidPayoutException {
        PayoutValidator.validateKey("idempotency_key", key);
        String accountId = request.hasField("account_id") ? request.getString("account_id") : null;
        if (accountId != null) {
            PayoutValidator.validateAccountId("account_id", accountId);
        }
        OperatorAction action = OperatorAction.newBuilder()
                .setAttribution(attribution)
                .setResolve(Resolution.newBuilder()
                        .setIdempotencyKey(key)
                        .setState(Query.parseLabel("state", request.getString("state"), FINAL_STATES))
                        .setExpectedVersion(request.getLong("expected_version"))
                        .setBankConfirmation(request.getText("bank_confirmation")))
                .build();
        return new Task(action, accountId);
    }

    private Future<List<Item<StoredPayout>>> resolveTasks(Exchange exchange, List<Task> tasks) {
        return lookUpAccounts(exchange, tasks)
                .compose(_ -> {
                    Map<Integer, List<Task>> tasksByShard = tasks.stream()
                            .filter(task -> task.result == null)
                            .collect(Collectors.groupingBy(
                                    task -> shardMap.getAccountShard(requireNonNull(task.accountId))));
                    List<Future<Void>> commits = new ArrayList<>();
                    tasksByShard.forEach((shard, shardTasks) -> Lists.partition(shardTasks, MAX_ACTIONS_PER_REQUEST)
                            .forEach(partition -> commits.add(commitTasks(exchange, shard, partition))));
                    return Future.all(commits);
                })
                .map(_ ->
                        tasks.stream().map(task -> requireNonNull(task.result)).toList());
    }

    /** Reads the payouts whose account is unknown. With a session token it reads all, because a read checks the token. */
    private Future<Void> lookUpAccounts(Exchange exchange, List<Task> tasks) {
        List<Task> lookups = tasks.stream()
                .filter(task -> task.accountId == null || !exchange.getToken().isEmpty())
                .toList();
        if (lookups.isEmpty()) {
            return Future.succeededFuture();
        }
        Promise<BatchResponse<StoredPayout>> promise = Promise.promise();
        router.readPayouts(
                lookups.stream()
                        .map(task -> task.action.getResolve().getIdempotencyKey())
                        .toList(),
                new ReadOptions(exchange.getToken(), OptionalLong.of(0)),
                promise::complete);
        return promise.future().compose(response -> {
            exchange.setToken(response.token());
            for (int index = 0; index < lookups.size(); index++) {
                Item<StoredPayout> found = Item.from(response.results().get(index));
                if (found.problem() == null) {
                    lookups.get(index).accountId =
                            found.getOrThrow().getEvidence().getAccountId();
                } else {
                    lookups.get(index).result = found;
                }
            }
            return Future.succeededFuture();
        });
    }

    private Future<Void> commitTasks(Exchange exchange, int shard, List<Task> tasks) {
        List<OperatorAction> actions = tasks.stream().map(task -> task.action).toList();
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
