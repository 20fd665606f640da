package dev.payoutdb.postgres;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.google.common.collect.Lists;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.proto.PayoutRequest;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpResponseExpectation;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.SqlClient;
import io.vertx.sqlclient.Tuple;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Commits a batch, sends it to the provider at most once, and records the receipts. A failed batch stays open. */
final class OutboxDispatcher extends VerticleBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(OutboxDispatcher.class);
    private static final String CLAIM_BATCH = Database.readResource("claim_batch.sql");
    private static final String RECORD_RECEIPTS = Database.readResource("record_receipts.sql");
    private static final long POLL_INTERVAL_MS = 25;
    private static final int MAX_PAYOUTS_PER_REQUEST = 1_000;

    private record Receipt(String key, String id, String result) {}

    private final SqlClient primary;
    private final HttpClient provider;
    private final RequestOptions submission;

    OutboxDispatcher(Vertx owner, int primaryPort, int providerPort) {
        primary = Database.openPool(owner, primaryPort, 4);
        provider = owner.createHttpClient(new PoolOptions().setHttp1MaxSize(32));
        submission = new RequestOptions()
                .setMethod(HttpMethod.POST)
                .setHost(Database.HOST)
                .setPort(providerPort)
                .setURI("/v1/submissions")
                .putHeader("Authorization", "Bearer " + PostgresDeployment.TOKEN)
                .putHeader("Content-Type", "application/json");
    }

    @Override
    public Future<?> start() {
        claimBatch();
        return Future.succeededFuture();
    }

    private void claimBatch() {
        primary.preparedQuery(CLAIM_BATCH)
                .execute()
                .onSuccess(this::sendBatch)
                .onFailure(error -> LOGGER.warn("A claim failed: {}", error.toString()))
                .onComplete(result -> vertx.setTimer(
                        result.succeeded() && result.result().size() >= MAX_PAYOUTS_PER_REQUEST ? 1 : POLL_INTERVAL_MS,
                        _ -> claimBatch()));
    }

    private void sendBatch(RowSet<Row> rows) {
        if (rows.size() == 0) {
            return;
        }
        long batchId = rows.iterator().next().getLong("id");
        List<Future<List<Receipt>>> replies =
                Lists.partition(rows.stream().map(Payout::readRequest).toList(), MAX_PAYOUTS_PER_REQUEST).stream()
                        .map(this::submitPayouts)
                        .toList();
        Future.all(replies)
                .compose(_ -> recordReceipts(
                        batchId,
                        replies.stream()
                                .flatMap(reply -> reply.result().stream())
                                .toList()))
                .onFailure(error -> LOGGER.warn("batchId={} stays open: {}", batchId, error.toString()));
    }

    private Future<List<Receipt>> submitPayouts(List<PayoutRequest> requests) {
        Buffer body = JsonBodies.encodeArray("payouts", requests, PayoutJson::writeRequest);
        return provider.request(submission)
                .compose(request -> request.send(body)
                        .expecting(HttpResponseExpectation.SC_SUCCESS)
                        .compose(response -> response.body()))
                .map(reply -> JsonBodies.decodeArray(reply, OutboxDispatcher::readReceipt));
    }

    private static Receipt readReceipt(JsonParser parser) throws IOException {
        Map<String, String> fields = new HashMap<>();
        for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
            parser.nextToken();
            switch (name) {
                case "idempotency_key", "receipt_id", "result" -> fields.put(name, parser.getText());
                default -> parser.skipChildren();
            }
        }
        return new Receipt(
                requireNonNull(fields.get("idempotency_key")),
                requireNonNull(fields.get("receipt_id")),
                requireNonNull(fields.get("result")));
    }

    private Future<RowSet<Row>> recordReceipts(long batchId, List<Receipt> receipts) {
        return primary.preparedQuery(RECORD_RECEIPTS)
                .execute(Tuple.of(
                        batchId,
                        receipts.stream().map(Receipt::key).toArray(String[]::new),
                        receipts.stream().map(Receipt::id).toArray(String[]::new),
                        receipts.stream().map(Receipt::result).toArray(String[]::new)));
    }
}
