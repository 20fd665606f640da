package dev.payoutdb.server.router.api.payouts;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.EncodedPayout;
import dev.payoutdb.server.router.PayoutPage;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.BodyReader;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.JsonBody;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.Query;
import io.netty.util.AsciiString;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Writes and reads of payouts and accounts. These are the hot paths. */
public final class ClientEndpoints {
    private static final String ALLOW_REPEATED_WAGES = "allow_repeated_wages";
    private static final AsciiString IDEMPOTENCY_KEY = AsciiString.cached("Idempotency-Key");

    private final Environment environment;
    private final Router router;
    private final ShardMap shardMap;
    private final PayoutSerializer payoutWriter;
    private final ReadAdmission admission;

    public ClientEndpoints(Environment environment, Router router) {
        this.environment = environment;
        this.router = router;
        this.shardMap = environment.getTopology().getShardMap();
        this.payoutWriter = new PayoutSerializer(shardMap);
        this.admission = new ReadAdmission(environment.loop(), router::getPendingQueryCount);
    }

    public void createPayout(Exchange exchange) {
        List<String> keyHeaders = exchange.getRequest().headers().getAll(IDEMPOTENCY_KEY);
        if (keyHeaders.size() > 1) {
            throw Problem.createInvalidField("idempotency_key", "is in more than one Idempotency-Key header");
        }
        String headerKey = keyHeaders.isEmpty() ? null : Query.decodeUtf8("idempotency_key", keyHeaders.getFirst());
        boolean allowsRepeatedWages = exchange.getQuery().getBoolean(ALLOW_REPEATED_WAGES);
        BodyReader.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, body -> {
            PayoutSubmission request = exchange.getScope()
                    .readSubmission(JsonBody.readValue(
                            body,
                            parser -> PayoutJson.readSubmission(
                                    parser, headerKey, exchange.getCredential().name())));
            router.submitPayouts(
                    List.of(request), allowsRepeatedWages, exchange.getToken(), exchange.createCallback(response -> {
                        exchange.setToken(response.token());
                        WrittenPayout written =
                                Item.from(response.results().getFirst()).getOrThrow();
                        exchange.reply(
                                written.replayed() ? 200 : 201, json -> payoutWriter.writeWritten(json, written));
                    }));
        });
    }

    public void createPayoutBatch(Exchange exchange) {
        boolean[] allowsRepeatedWages = {false};
        BodyReader.read(
                exchange,
                ApiLimits.MAX_BATCH_BODY_BYTES,
                body -> JsonBody.readArray(
                        exchange,
                        body,
                        "payouts",
                        parser -> readPayoutItem(parser, exchange),
                        Map.of(ALLOW_REPEATED_WAGES, parser -> allowsRepeatedWages[0] = readWaiver(parser)),
                        items -> write(exchange, items, allowsRepeatedWages[0])));
    }

    private static boolean readWaiver(JsonParser parser) {
        if (!parser.currentToken().isBoolean() && parser.currentToken() != JsonToken.VALUE_NULL) {
            throw Problem.createInvalidField(ALLOW_REPEATED_WAGES, "must be true or false");
        }
        return parser.currentToken() == JsonToken.VALUE_TRUE;
    }

    private void write(Exchange exchange, List<Item<PayoutSubmission>> items, boolean allowsRepeatedWages) {
        if (items.isEmpty()) {
            throw Problem.createInvalidField("payouts", "must have at least 1 item");
        }
        ClientEndpoints.<PayoutSubmission, WrittenPayout>callBatch(
                exchange,
                items,
                (requests, callback) ->
                        router.submitPayouts(requests, allowsRepeatedWages, exchange.getToken(), callback),
                results -> Item.replyResults(exchange, results, payoutWriter::writeWritten));
    }

    private static Item<PayoutSubmission> readPayoutItem(JsonParser parser, Exchange exchange) throws IOException {
        try {
            return Item.succeed(exchange.getScope()
                    .readSubmission(PayoutJson.readSubmission(
                            parser, null, exchange.getCredential().name())));
        } catch (InvalidPayoutException e) {
            return Item.fail(Problem.from(e));
        }
    }

    public void getPayout(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getScope().readKey("idempotency_key", exchange.getPathParameter("idempotency_key"));
        String namedAccountId = exchange.getQuery().getString("account_id");
        String accountId =
                namedAccountId == null ? null : exchange.getScope().readAccountId("account_id", namedAccountId);
        ReadOptions options = createReadOptions(exchange);
        Consumer<Response<EncodedPayout>> callback = createReadCallback(
                exchange, payout -> exchange.reply(200, json -> payoutWriter.writeEncoded(json, payout)));
        admitRead(exchange, 1, () -> router.readEncodedPayout(key, accountId, options, callback));
    }

    private void admitRead(Exchange exchange, int rowCount, Exchange.Step read) {
        if (environment.getSetting(Setting.PRIMARY_READ_SHARE_PERCENT) == 0) {
            exchange.run(read);
        } else {
            admission.submit(rowCount, () -> exchange.run(read), exchange::fail);
        }
    }

    public void lookUpPayouts(Exchange exchange) {
        ReadOptions options = createReadOptions(exchange);
        Continuation<List<Item<EncodedPayout>>> reply =
                results -> Item.replyResults(exchange, results, payoutWriter::writeEncoded);
        BiConsumer<List<String>, Consumer<BatchResponse<EncodedPayout>>> read = (keys, callback) -> admitRead(
                exchange,
                keys.size(),
                () -> router.readEncodedPayouts(keys, options, exchange::tryReservePayout, callback));
        Continuation<List<Item<String>>> lookUp = items -> callBatch(exchange, items, read, reply);
        BodyReader.read(
                exchange,
                ApiLimits.MAX_BATCH_BODY_BYTES,
                body -> JsonBody.readArray(
                        exchange, body, "idempotency_keys", parser -> readKeyItem(parser, exchange), lookUp));
    }

    private static Item<String> readKeyItem(JsonParser parser, Exchange exchange) throws IOException {
        if (parser.currentToken() != JsonToken.VALUE_STRING) {
            throw Problem.createInvalidField("idempotency_keys", "must contain only strings");
        }
        String key = parser.getText();
        try {
            return Item.succeed(exchange.getScope().readKey("idempotency_key", key));
        } catch (InvalidPayoutException e) {
            return Item.fail(Problem.from(e));
        }
    }

    public void lookUpAccountKeys(Exchange exchange) {
        ReadOptions options = createReadOptions(exchange);
        int limit = exchange.getQuery().getLimit();
        Continuation<List<Item<List<String>>>> reply = results -> Item.replyResultFields(
                exchange, results, (json, keys) -> JsonValues.writeStrings(json, "idempotency_keys", keys));
        BiConsumer<List<String>, Consumer<BatchResponse<List<String>>>> read = (accountIds, callback) -> admitRead(
                exchange,
                accountIds.size() * limit,
                () -> router.readAccountKeys(accountIds, limit, options, callback));
        Continuation<List<Item<String>>> lookUp = items -> {
            if (items.size() * limit > ApiLimits.MAX_ITEM_COUNT) {
                throw Problem.createInvalidField(
                        "account_ids",
                        "must have at most %d items with limit=%d".formatted(ApiLimits.MAX_ITEM_COUNT / limit, limit));
            }
            exchange.reserveItems(items.size() * (limit - 1));
            callBatch(exchange, items, read, reply);
        };
        BodyReader.read(
                exchange,
                ApiLimits.MAX_BATCH_BODY_BYTES,
                body -> JsonBody.readArray(
                        exchange, body, "account_ids", parser -> readAccountItem(parser, exchange), lookUp));
    }

    private static Item<String> readAccountItem(JsonParser parser, Exchange exchange) throws IOException {
        if (parser.currentToken() != JsonToken.VALUE_STRING) {
            throw Problem.createInvalidField("account_ids", "must contain only strings");
        }
        String accountId = parser.getText();
        try {
            return Item.succeed(exchange.getScope().readAccountId("account_id", accountId));
        } catch (InvalidPayoutException e) {
            return Item.fail(Problem.from(e));
        }
    }

    /** Passes the valid items to {@code call}, and continues with its results among the problems of the others. */
    private static <T, R> void callBatch(
            Exchange exchange,
            List<Item<T>> items,
            BiConsumer<List<T>, Consumer<BatchResponse<R>>> call,
            Continuation<List<Item<R>>> continuation) {
        exchange.reserveItems(items.size());
        Consumer<BatchResponse<R>> callback = exchange.createCallback(response -> {
            exchange.setToken(response.token());
            exchange.setServedBy(response.servedBy());
            continuation.accept(Item.mergeResults(items, response.results()));
        });
        List<T> values = Item.getValues(items);
        if (values.isEmpty()) {
            callback.accept(new BatchResponse<>(List.of(), exchange.getToken(), ""));
        } else {
            call.accept(values, callback);
        }
    }

    public void getAccount(Exchange exchange) throws InvalidPayoutException {
        String accountId = getAccountId(exchange);
        ReadOptions options = createReadOptions(exchange);
        Consumer<Response<StoredAccount>> callback = createReadCallback(
                exchange,
                account -> exchange.replyObject(json -> {
                    json.writeStringField("account_id", accountId);
                    json.writeNumberField("shard", shardMap.getAccountShard(accountId));
                    json.writeNumberField("payout_count", account.getPayoutCount());
                    JsonValues.writeArray(json, "totals", account.getTotalsList(), JsonValues::writeTotal);
                }));
        admitRead(exchange, 1, () -> router.readAccount(accountId, options, callback));
    }

    public void listAccountPayouts(Exchange exchange) throws InvalidPayoutException {
        String accountId = getAccountId(exchange);
        String listName = "account " + accountId;
        int limit = exchange.getQuery().getLimit();
        exchange.reserveItems(limit);
        Topology topology = environment.getTopology();
        int shard = topology.getShardMap().getAccountShard(accountId);
        AccountCursor cursor = AccountCursor.parse(Cursors.decode(listName, exchange.getQuery()));
        ReadOptions options = cursor.constrainRead(createReadOptions(exchange), topology.getClusterId(), shard);
        Consumer<Response<PayoutPage>> callback = createReadCallback(exchange, page -> {
            exchange.reserveLargeBodies(page.rows().stream().mapToInt(EncodedPayout::getBodySize));
            String nextKey = page.nextCursor();
            String nextCursor = nextKey == null
                    ? null
                    : Cursors.encode(
                            listName,
                            new AccountCursor(
                                            nextKey,
                                            exchange.getToken().getPoints(shard).getLast())
                                    .format());
            exchange.replyArray(
                    "data",
                    page.rows(),
                    payoutWriter::writeEncoded,
                    json -> json.writeStringField("next_cursor", nextCursor));
        });
        admitRead(
                exchange,
                limit,
                () -> router.listAccountPayouts(accountId, cursor.nextKey(), limit, options, callback));
    }

    private static String getAccountId(Exchange exchange) throws InvalidPayoutException {
        return exchange.getScope().readAccountId("account_id", exchange.getPathParameter("account_id"));
    }

    private static ReadOptions createReadOptions(Exchange exchange) {
        return new ReadOptions(
                exchange.getToken(),
                exchange.hasRequestToken(),
                exchange.getQuery().getMaxStalenessMs(),
                false);
    }

    private static <T> Consumer<Response<T>> createReadCallback(Exchange exchange, Continuation<T> continuation) {
        return exchange.createCallback(response -> {
            exchange.setToken(response.token());
            exchange.setServedBy(response.servedBy());
            switch (response.result()) {
                case Result.Success<T>(T value) -> continuation.accept(value);
                case Result.Failure<T> failure -> exchange.fail(Problem.from(failure.error()));
            }
        });
    }
}
