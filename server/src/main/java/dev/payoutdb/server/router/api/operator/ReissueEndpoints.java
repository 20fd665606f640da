package dev.payoutdb.server.router.api.operator;

import com.google.common.collect.Lists;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.NewPayoutRules;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.ReissueCheck;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.RouterError;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Pays failed payouts again from their stored requests. The primary checks each replacement again when it is written. */
public final class ReissueEndpoints {
    private static final int MAX_KEYS_PER_CHECK = 1_000;

    private final AdminClient client;
    private final Router router;
    private final PayoutSerializer payoutWriter;

    public ReissueEndpoints(AdminClient client, Router router) {
        this.client = client;
        this.router = router;
        payoutWriter = new PayoutSerializer(client.getTopology().getShardMap());
    }

    public void reissuePayout(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getScope().readKey("idempotency_key", exchange.getPathParameter("idempotency_key"));
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of(),
                _ -> reissueKeys(exchange, List.of(key), results -> {
                    WrittenPayout written = results.getFirst().getOrThrow();
                    exchange.reply(written.replayed() ? 200 : 201, json -> payoutWriter.writeWritten(json, written));
                }));
    }

    public void reissuePayouts(Exchange exchange) {
        OperatorRequest.read(
                exchange, ApiLimits.MAX_BATCH_BODY_BYTES, List.of("idempotency_keys", "dry_run"), request -> {
                    List<String> keys = request.getIdempotencyKeys(exchange.getScope());
                    if (request.getBoolean("dry_run")) {
                        readOriginals(
                                exchange,
                                keys,
                                originals -> exchange.continueAfter(
                                        checkReissues(exchange, originals),
                                        results -> replyWithComparisons(exchange, results)));
                    } else {
                        reissueKeys(
                                exchange,
                                keys,
                                results -> Item.replyResults(exchange, results, payoutWriter::writeWritten));
                    }
                });
    }

    /** Returns each original whose reissue would be created, and otherwise the refusal. */
    private Future<List<Item<StoredPayout>>> checkReissues(Exchange exchange, List<Item<StoredPayout>> originals) {
        List<Item<StoredPayout>> results = new ArrayList<>(originals);
        Map<Integer, List<Integer>> indexesByShard = new TreeMap<>();
        for (int index = 0; index < originals.size(); index++) {
            Problem problem = findCreationProblem(createSubmission(exchange, originals.get(index)));
            if (problem != null) {
                results.set(index, Item.fail(problem));
            } else {
                String accountId =
                        originals.get(index).getOrThrow().getEvidence().getAccountId();
                indexesByShard
                        .computeIfAbsent(
                                client.getTopology().getShardMap().getAccountShard(accountId), _ -> new ArrayList<>())
                        .add(index);
            }
        }
        List<Future<Void>> checks = new ArrayList<>();
        indexesByShard.forEach((shard, indexes) -> Lists.partition(indexes, MAX_KEYS_PER_CHECK)
                .forEach(partition -> checks.add(checkOnShard(exchange, shard, partition, results))));
        return Future.all(checks).map(_ -> results);
    }

    /** Replies with {@code originals}, in which the home shard's refusals take the place of their payouts. */
    private void replyWithComparisons(Exchange exchange, List<Item<StoredPayout>> originals) {
        List<PayoutSubmission> reissues = Item.getValues(originals.stream()
                .map(original -> createSubmission(exchange, original))
                .toList());
        Consumer<List<Optional<RouterError>>> callback = exchange.createCallback(errors -> {
            Iterator<Optional<RouterError>> remainingErrors = errors.iterator();
            List<Item<StoredPayout>> results = new ArrayList<>();
            for (Item<StoredPayout> original : originals) {
                Optional<RouterError> error = original.problem() == null ? remainingErrors.next() : Optional.empty();
                results.add(error.isPresent() ? Item.from(new Result.Failure<>(error.get())) : original);
            }
            Item.replyResults(exchange, results, payoutWriter::write);
        });
        if (reissues.isEmpty()) {
            callback.accept(List.of());
        } else {
            router.compareReissues(reissues, callback);
        }
    }

    private @Nullable Problem findCreationProblem(Item<PayoutSubmission> reissue) {
        try {
            if (reissue.problem() == null) {
                NewPayoutRules.validate(
                        reissue.getOrThrow().request(),
                        client.getSetting(Setting.MAX_AMOUNT_USD),
                        client.getTopology().getProvider().id());
            }
            return reissue.problem();
        } catch (InvalidPayoutException e) {
            return Problem.from(e);
        }
    }

    /** Replaces those elements of {@code results} at {@code indexes} whose reissue the primary would refuse. */
    private Future<Void> checkOnShard(
            Exchange exchange, int shard, List<Integer> indexes, List<Item<StoredPayout>> results) {
        ReissueCheck.Builder check = ReissueCheck.newBuilder();
        indexes.forEach(index -> check.addIdempotencyKeys(
                results.get(index).getOrThrow().getEvidence().getIdempotencyKey()));
        AdminRequest request = AdminRequest.newBuilder().setCheckReissues(check).build();
        return client.sendInSession(exchange, shard, request, AdminClient.TIMEOUT_MS)
                .transform(reply -> {
                    if (reply.failed() && !(reply.cause() instanceof Problem)) {
                        return Future.failedFuture(reply.cause());
                    }
                    for (int offset = 0; offset < indexes.size(); offset++) {
                        if (reply.failed()) {
                            results.set(indexes.get(offset), Item.fail((Problem) reply.cause()));
                        } else if (reply.result().getActionResults(offset).getCode() != AdminResult.Code.OK) {
                            String refusal =
                                    reply.result().getActionResults(offset).getMessage();
                            results.set(
                                    indexes.get(offset),
                                    Item.fail(new Problem(ProblemCode.PRECONDITION_FAILED, refusal)));
                        }
                    }
                    return Future.succeededFuture();
                });
    }

    private void reissueKeys(
            Exchange exchange, List<String> keys, Exchange.Continuation<List<Item<WrittenPayout>>> continuation) {
        readOriginals(
                exchange,
                keys,
                originals -> submitReissues(
                        exchange,
                        originals.stream()
                                .map(original -> createSubmission(exchange, original))
                                .toList(),
                        continuation));
    }

    private void readOriginals(
            Exchange exchange, List<String> keys, Exchange.Continuation<List<Item<StoredPayout>>> continuation) {
        exchange.reserveItems(keys.size());
        router.readPayouts(keys, ReadOptions.createForAction(exchange.getToken()), exchange.createCallback(response -> {
            exchange.setToken(response.token());
            List<Item<StoredPayout>> originals =
                    response.results().stream().map(Item::from).toList();
            exchange.reserveLargePayouts(Item.getValues(originals).stream());
            borrowBodies(exchange, originals, continuation);
        }));
    }

    /** Gives each unresolved reissue the body of the payout that it replaces, which differs only in the keys. */
    private void borrowBodies(
            Exchange exchange,
            List<Item<StoredPayout>> originals,
            Exchange.Continuation<List<Item<StoredPayout>>> continuation) {
        List<String> sourceKeys = Item.getValues(originals).stream()
                .filter(Reissues::isUnresolvedReissue)
                .map(payout -> payout.getEvidence().getReplaces())
                .toList();
        if (sourceKeys.isEmpty()) {
            exchange.run(() -> continuation.accept(originals));
            return;
        }
        router.readPayouts(
                sourceKeys, ReadOptions.createForAction(exchange.getToken()), exchange.createCallback(response -> {
                    Iterator<Result<StoredPayout>> sources = response.results().iterator();
                    List<Item<StoredPayout>> completed = new ArrayList<>();
                    for (Item<StoredPayout> original : originals) {
                        StoredPayout payout = original.value();
                        if (payout != null && Reissues.isUnresolvedReissue(payout)) {
                            Item<StoredPayout> source = Item.from(sources.next());
                            completed.add(
                                    source.problem() != null
                                            ? source
                                            : Item.succeed(payout.toBuilder()
                                                    .setBody(source.getOrThrow().getBody())
                                                    .build()));
                        } else {
                            completed.add(original);
                        }
                    }
                    exchange.reserveLargePayouts(Item.getValues(completed).stream());
                    continuation.accept(completed);
                }));
    }

    private static Item<PayoutSubmission> createSubmission(Exchange exchange, Item<StoredPayout> original) {
        if (original.problem() != null) {
            return Item.fail(original.problem());
        }
        Optional<String> refusal = Reissues.findRefusal(original.getOrThrow());
        if (refusal.isPresent()) {
            return Item.fail(new Problem(ProblemCode.PRECONDITION_FAILED, refusal.get()));
        }
        PayoutRequest request = Reissues.createRequest(original.getOrThrow());
        try {
            PayoutValidator.validate(request);
            return Item.succeed(
                    new PayoutSubmission(request, "", exchange.getCredential().name()));
        } catch (InvalidPayoutException e) {
            return Item.fail(Problem.from(e));
        }
    }

    private void submitReissues(
            Exchange exchange,
            List<Item<PayoutSubmission>> items,
            Exchange.Continuation<List<Item<WrittenPayout>>> continuation) {
        Consumer<BatchResponse<WrittenPayout>> callback = exchange.createCallback(response -> {
            exchange.setToken(response.token());
            Iterator<Result<WrittenPayout>> results = response.results().iterator();
            List<Item<WrittenPayout>> merged = new ArrayList<>();
            for (Item<PayoutSubmission> item : items) {
                Problem problem = item.problem();
                merged.add(problem == null ? convertResult(results.next()) : Item.fail(problem));
            }
            continuation.accept(merged);
        });
        List<PayoutSubmission> submissions = Item.getValues(items);
        if (submissions.isEmpty()) {
            callback.accept(new BatchResponse<>(List.of(), exchange.getToken(), ""));
        } else {
            router.submitReissues(submissions, exchange.getToken(), callback);
        }
    }

    /** The primary refuses the field {@code replaces}, which the caller of a reissue has not sent. */
    private static Item<WrittenPayout> convertResult(Result<WrittenPayout> result) {
        return result instanceof Result.Failure<WrittenPayout> failure
                        && failure.error().field().equals("replaces")
                ? Item.fail(new Problem(
                        ProblemCode.PRECONDITION_FAILED, failure.error().message()))
                : Item.from(result);
    }
}
