package dev.payoutdb.postgres;

import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.google.common.base.Strings;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayoutRequest;
import io.vertx.core.Future;
import io.vertx.core.VerticleBase;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.SqlClient;
import io.vertx.sqlclient.Tuple;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The part of payoutdb's HTTP API that the load generator and the history checker use, on PostgreSQL. */
final class ApiVerticle extends VerticleBase {
    private static final Logger LOGGER = LoggerFactory.getLogger(ApiVerticle.class);
    private static final int WRITE_CONNECTION_COUNT = 32;
    /** A standby is assumed to be this fresh. Nothing proves it. */
    private static final long STANDBY_STALENESS_MS = 1_000;

    private static final String AUTHORIZATION = "Bearer " + PostgresDeployment.TOKEN;
    private static final String PAYOUTS = "/v1/payouts/";
    private static final String ACCOUNTS = "/v1/accounts/";
    private static final String SELECT_ONE = Payout.SELECT + "WHERE idempotency_key = $1";
    private static final String SELECT_BY_ACCOUNT = Payout.SELECT + "WHERE account_id = $1 ORDER BY position DESC";
    private static final String SELECT_PENDING = Payout.SELECT
            + "WHERE idempotency_key IN (SELECT unnest(keys) FROM outbox UNION ALL SELECT unnest(keys) FROM outbox_batch) LIMIT 100";
    private static final String SELECT_TOTALS = "SELECT * FROM account_total WHERE account_id = $1";
    private static final List<String> STATES = List.of("pending", "paid", "declined");
    private static final String ONE_SHARD = """
            {"data": [{"shard": 0, "epoch": 0, "state": "serving", "nodes": [], "witnesses": []}]}""";

    private record Reply(int status, Buffer body) {
        static Reply fromError(int status, String code) {
            return new Reply(status, Buffer.buffer("{\"status\":" + status + ",\"code\":\"" + code + "\"}"));
        }
    }

    private final int port;
    private final SqlClient primary;
    private final List<SqlClient> standbys;
    private final PayoutStore store;
    private int nextStandbyIndex;

    ApiVerticle(Vertx owner, int port, int primaryPort, List<Integer> standbyPorts, long groupIntervalMs) {
        this.port = port;
        primary = Database.openPool(owner, primaryPort, WRITE_CONNECTION_COUNT);
        standbys = standbyPorts.stream()
                .map(standbyPort -> Database.openPipeline(owner, standbyPort))
                .toList();
        store = new PayoutStore(owner, primary, groupIntervalMs);
    }

    @Override
    public Future<?> start() {
        return vertx.createHttpServer(new HttpServerOptions().setHttp2ClearTextEnabled(false))
                .requestHandler(request -> routeRequest(request)
                        .otherwise(ApiVerticle::reportFailure)
                        .onSuccess(reply -> request.response()
                                .setStatusCode(reply.status())
                                .putHeader("Content-Type", "application/json")
                                .end(reply.body())))
                .listen(port, Database.HOST);
    }

    private static Reply reportFailure(Throwable error) {
        LOGGER.warn("A request failed: {}", error.toString());
        return Reply.fromError(503, "shard_unavailable");
    }

    private Future<Reply> routeRequest(HttpServerRequest request) {
        String path = request.path();
        if (!AUTHORIZATION.equals(request.getHeader("Authorization"))) {
            return Future.succeededFuture(Reply.fromError(401, "unauthorized"));
        } else if (request.method().equals(HttpMethod.POST)) {
            return request.body().compose(body -> switch (path) {
                case "/v1/payouts" -> createPayout(JsonBodies.decode(body, PayoutJson::readRequest));
                case "/v1/payout-batches" ->
                    createPayouts(JsonBodies.decodeArray(body, parser -> PayoutJson.readSubmission(parser, null, "")));
                case "/v1/payout-lookups" ->
                    lookUpPayouts(selectServer(request), JsonBodies.decodeArray(body, JsonParser::getText));
                default -> Future.succeededFuture(Reply.fromError(404, "unknown_path"));
            });
        } else if (path.startsWith(PAYOUTS)) {
            return getPayout(selectServer(request), path.substring(PAYOUTS.length()));
        } else if (path.startsWith(ACCOUNTS) && path.endsWith("/payouts")) {
            return listPayouts(SELECT_BY_ACCOUNT, Tuple.of(path.substring(ACCOUNTS.length(), path.lastIndexOf('/'))));
        } else if (path.startsWith(ACCOUNTS)) {
            return getAccount(selectServer(request), path.substring(ACCOUNTS.length()));
        } else if (path.equals("/v1/payouts") && "pending".equals(request.getParam("state"))) {
            return listPayouts(SELECT_PENDING, Tuple.tuple());
        }
        // The checker reads the lists that do not exist here, of ledgers and uncertain payouts, as empty.
        return Future.succeededFuture(
                path.equals("/v1/shards")
                        ? new Reply(200, Buffer.buffer(ONE_SHARD))
                        : Reply.fromError(404, "not_found"));
    }

    private SqlClient selectServer(HttpServerRequest request) {
        if (Long.parseLong(request.getParam("max_staleness_ms", "0")) < STANDBY_STALENESS_MS) {
            return primary;
        }
        nextStandbyIndex = (nextStandbyIndex + 1) % standbys.size();
        return standbys.get(nextStandbyIndex);
    }

    private Future<Reply> createPayout(PayoutRequest request) {
        return store.createPayout(request)
                .map(payout -> payout.request().equals(request)
                        ? new Reply(payout.replayed() ? 200 : 201, JsonBodies.encode(payout::write))
                        : Reply.fromError(409, "idempotency_conflict"));
    }

    private Future<Reply> createPayouts(List<PayoutSubmission> submissions) {
        List<PayoutRequest> requests =
                submissions.stream().map(PayoutSubmission::request).toList();
        String[] payRunIds = submissions.stream()
                .map(submission -> Strings.emptyToNull(submission.payRunId()))
                .toArray(String[]::new);
        return store.createPayouts(requests, payRunIds)
                .map(payouts -> new Reply(200, JsonBodies.encodeArray("results", requests, (json, request) -> {
                    Payout payout = requireNonNull(payouts.get(request.getIdempotencyKey()));
                    writeResult(json, payout.request().equals(request) ? payout : null, 409, "idempotency_conflict");
                })));
    }

    private static Future<Reply> getPayout(SqlClient server, String key) {
        return server.preparedQuery(SELECT_ONE)
                .execute(Tuple.of(key))
                .map(rows -> rows.size() == 0
                        ? Reply.fromError(404, "not_found")
                        : new Reply(
                                200,
                                JsonBodies.encode(Payout.fromRow(rows.iterator().next(), false)::write)));
    }

    private static Future<Reply> lookUpPayouts(SqlClient server, List<String> keys) {
        return server.preparedQuery(PayoutStore.SELECT_MANY)
                .execute(Tuple.tuple().addArrayOfString(keys.toArray(String[]::new)))
                .map(rows -> {
                    Map<String, Payout> payouts = HashMap.newHashMap(rows.size());
                    rows.forEach(row -> payouts.put(row.getString(0), Payout.fromRow(row, false)));
                    return new Reply(
                            200,
                            JsonBodies.encodeArray(
                                    "results",
                                    keys,
                                    (json, key) -> writeResult(json, payouts.get(key), 404, "not_found")));
                });
    }

    private Future<Reply> listPayouts(String query, Tuple parameters) {
        return primary.preparedQuery(query)
                .execute(parameters)
                .map(rows -> new Reply(
                        200,
                        JsonBodies.encodeArray(
                                "data",
                                rows,
                                (json, row) -> Payout.fromRow(row, false).write(json))));
    }

    private static Future<Reply> getAccount(SqlClient server, String accountId) {
        return server.preparedQuery(SELECT_TOTALS)
                .execute(Tuple.of(accountId))
                .map(rows -> rows.size() == 0
                        ? Reply.fromError(404, "not_found")
                        : new Reply(200, JsonBodies.encode(json -> writeAccount(json, accountId, rows))));
    }

    private static void writeAccount(JsonGenerator json, String accountId, RowSet<Row> rows) throws IOException {
        long payoutCount = 0;
        json.writeStartObject();
        json.writeStringField("account_id", accountId);
        json.writeNumberField("shard", 0);
        json.writeArrayFieldStart("totals");
        for (Row row : rows) {
            for (int index = 0; index < STATES.size(); index++) {
                long count = row.getLong(2 * index);
                payoutCount += count;
                if (count > 0) {
                    json.writeStartObject();
                    json.writeStringField("state", STATES.get(index));
                    json.writeStringField("currency", row.getString("currency"));
                    json.writeNumberField("count", count);
                    json.writeNumberField("amount_minor", row.getLong(2 * index + 1));
                    json.writeEndObject();
                }
            }
        }
        json.writeEndArray();
        json.writeNumberField("payout_count", payoutCount);
        json.writeEndObject();
    }

    /** Writes the error if {@code payout} is null. */
    private static void writeResult(JsonGenerator json, @Nullable Payout payout, int errorStatus, String errorCode)
            throws IOException {
        json.writeStartObject();
        if (payout == null) {
            json.writeFieldName("error");
            json.writeRawValue(Reply.fromError(errorStatus, errorCode).body().toString());
        } else {
            json.writeFieldName("payout");
            payout.write(json);
        }
        json.writeEndObject();
    }
}
