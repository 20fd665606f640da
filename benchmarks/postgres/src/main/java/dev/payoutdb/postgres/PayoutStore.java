package dev.payoutdb.postgres;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutRequest;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.sqlclient.Row;
import io.vertx.sqlclient.RowSet;
import io.vertx.sqlclient.SqlClient;
import io.vertx.sqlclient.Tuple;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Creates payouts on the primary, with one statement and one commit for each call. One event loop uses it. */
final class PayoutStore {
    private static final String INSERT_ONE = Database.readResource("insert_payout.sql");
    private static final String INSERT_MANY = Database.readResource("insert_payouts.sql");
    static final String SELECT_MANY = Payout.SELECT + "WHERE idempotency_key = ANY ($1)";

    private final Vertx vertx;
    private final SqlClient primary;
    private final long groupIntervalMs;
    private final Set<String> openGroupKeys = new HashSet<>();
    private List<PayoutRequest> openGroup = new ArrayList<>();
    private Promise<Map<String, Payout>> openGroupResult = Promise.promise();

    /** With a {@code groupIntervalMs} above 0, the single payouts of each such interval share one transaction. */
    PayoutStore(Vertx vertx, SqlClient primary, long groupIntervalMs) {
        this.vertx = vertx;
        this.primary = primary;
        this.groupIntervalMs = groupIntervalMs;
    }

    /** Returns the payout that has the request's key, which is an earlier one after a replay or a conflict. */
    Future<Payout> createPayout(PayoutRequest request) {
        return (groupIntervalMs == 0 ? insertPayout(request) : addToGroup(request))
                .map(payouts -> requireNonNull(payouts.get(request.getIdempotencyKey())));
    }

    /** Returns the stored payouts by key. {@code payRunIds} has one element for each request, which is null without a run. */
    Future<Map<String, Payout>> createPayouts(List<PayoutRequest> requests, @Nullable String[] payRunIds) {
        Tuple columns = Tuple.of(
                collectColumn(requests, PayoutRequest::getIdempotencyKey),
                collectColumn(requests, PayoutRequest::getAccountId),
                requests.stream().map(PayoutRequest::getAmountMinor).toArray(Long[]::new),
                collectColumn(requests, PayoutRequest::getCurrency),
                collectColumn(requests, request -> request.getDestination().getRoutingNumber()),
                collectColumn(requests, request -> request.getDestination().getAccountNumber()),
                collectColumn(requests, request -> request.getDestination().getHolderName()),
                collectColumn(requests, PayoutStore::getReference),
                payRunIds);
        return primary.preparedQuery(INSERT_MANY).execute(columns).compose(rows -> collectPayouts(requests, rows));
    }

    private Future<Map<String, Payout>> insertPayout(PayoutRequest request) {
        Destination destination = request.getDestination();
        Tuple values = Tuple.of(
                request.getIdempotencyKey(),
                request.getAccountId(),
                request.getAmountMinor(),
                request.getCurrency(),
                destination.getRoutingNumber(),
                destination.getAccountNumber(),
                destination.getHolderName(),
                getReference(request));
        return primary.preparedQuery(INSERT_ONE)
                .execute(values)
                .compose(rows -> collectPayouts(List.of(request), rows));
    }

    private Future<Map<String, Payout>> addToGroup(PayoutRequest request) {
        if (openGroup.isEmpty()) {
            openGroupResult = Promise.promise();
            openGroupKeys.clear();
            vertx.setTimer(groupIntervalMs, _ -> {
                List<PayoutRequest> group = openGroup;
                openGroup = new ArrayList<>();
                createPayouts(group, new String[group.size()]).onComplete(openGroupResult);
            });
        }
        if (!openGroupKeys.add(request.getIdempotencyKey())) {
            // A replay or a conflict follows the transaction that creates its key.
            return openGroupResult.future().compose(_ -> insertPayout(request));
        }
        openGroup.add(request);
        return openGroupResult.future();
    }

    private Future<Map<String, Payout>> collectPayouts(List<PayoutRequest> requests, RowSet<Row> createdRows) {
        Map<String, Row> created = HashMap.newHashMap(createdRows.size());
        createdRows.forEach(row -> created.put(row.getString(0), row));
        Map<String, Payout> payouts = HashMap.newHashMap(requests.size());
        List<String> existingKeys = new ArrayList<>();
        for (PayoutRequest request : requests) {
            Row row = created.get(request.getIdempotencyKey());
            if (row == null) {
                existingKeys.add(request.getIdempotencyKey());
            } else {
                OffsetDateTime time = row.getOffsetDateTime(2);
                payouts.putIfAbsent(
                        request.getIdempotencyKey(),
                        new Payout(request, row.getLong(1), "pending", null, time, time, false));
            }
        }
        if (existingKeys.isEmpty()) {
            return Future.succeededFuture(payouts);
        }
        return primary.preparedQuery(SELECT_MANY)
                .execute(Tuple.tuple().addArrayOfString(existingKeys.toArray(String[]::new)))
                .map(rows -> {
                    rows.forEach(row -> payouts.put(row.getString(0), Payout.fromRow(row, true)));
                    return payouts;
                });
    }

    private static String[] collectColumn(
            List<PayoutRequest> requests, Function<PayoutRequest, @Nullable String> column) {
        return requests.stream().map(column).toArray(String[]::new);
    }

    private static @Nullable String getReference(PayoutRequest request) {
        return request.hasReference() ? request.getReference() : null;
    }
}
