package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.payout.Reissues;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.payouts.PayoutWriter;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** Pays failed payouts again from their stored requests. The primary checks each replacement again when it is written. */
public final class ReissueEndpoints {
    private final Router router;
    private final PayoutWriter payoutWriter;

    public ReissueEndpoints(AdminClient client, Router router) {
        this.router = router;
        payoutWriter = new PayoutWriter(client.getTopology().getShardMap());
    }

    public void reissuePayout(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getPathParameter("idempotency_key");
        PayoutValidator.validateKey("idempotency_key", key);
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
                exchange,
                ApiLimits.MAX_BATCH_BODY_BYTES,
                List.of("idempotency_keys"),
                request -> reissueKeys(
                        exchange,
                        request.getIdempotencyKeys(),
                        results -> Item.replyResults(exchange, results, payoutWriter::writeWritten)));
    }

    private void reissueKeys(
            Exchange exchange, List<String> keys, Exchange.Continuation<List<Item<WrittenPayout>>> continuation) {
        exchange.reserveItems(keys.size());
        router.readPayouts(keys, ReadOptions.createForAction(exchange.getToken()), exchange.createCallback(response -> {
            exchange.setToken(response.token());
            List<Item<StoredPayout>> originals =
                    response.results().stream().map(Item::from).toList();
            exchange.reserveLargePayouts(Item.getValues(originals).stream());
            borrowBodies(
                    exchange,
                    originals,
                    completed -> submitReissues(
                            exchange,
                            completed.stream()
                                    .map(original -> createSubmission(exchange, original))
                                    .toList(),
                            continuation));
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
            router.submitPayouts(submissions, exchange.getToken(), callback);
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
