package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.ActionListing;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.HoldQuery;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredOperatorAction;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Item;
import dev.payoutdb.server.router.api.http.JsonValues;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/** Reads the records from which {@link PayoutHistory} derives a payout's events. */
public final class PayoutHistoryEndpoint {
    private static final int ACTIONS_PER_PAGE = 2_000;
    /** Beyond this, an action is shown without its time. */
    private static final int MAX_ACTION_PAGE_COUNT = 100;

    private final AdminClient client;
    private final Router router;

    public PayoutHistoryEndpoint(AdminClient client, Router router) {
        this.client = client;
        this.router = router;
    }

    public void getHistory(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getScope().readKey("idempotency_key", exchange.getPathParameter("idempotency_key"));
        exchange.continueAfter(readPayout(exchange, key), payout -> {
            Future<StoredRunHold.Release> release = readRelease(exchange, payout.getEvidence());
            Future<List<StoredOperatorAction>> actions = PayoutHistory.hasOperatorAction(payout)
                    ? readActions(payout, payout.getCommitPosition(), MAX_ACTION_PAGE_COUNT, new ArrayList<>())
                    : Future.succeededFuture(List.of());
            Future<Optional<StoredPayout>> replacement = payout.getReplacedBy().isEmpty()
                    ? Future.succeededFuture(Optional.empty())
                    : readPayout(exchange, payout.getReplacedBy()).map(Optional::of);
            exchange.continueAfter(
                    Future.all(release, actions, replacement),
                    _ -> exchange.replyObject(json -> JsonValues.writeArray(
                            json,
                            "events",
                            PayoutHistory.listEvents(payout, release.result(), actions.result(), replacement.result()),
                            PayoutHistoryEndpoint::writeEvent)));
        });
    }

    private Future<StoredPayout> readPayout(Exchange exchange, String key) {
        Promise<Response<StoredPayout>> promise = Promise.promise();
        router.readPayout(
                key,
                null,
                new ReadOptions(exchange.getToken(), exchange.hasRequestToken(), OptionalLong.of(0), false),
                promise::complete);
        return promise.future().map(response -> {
            exchange.setToken(response.token());
            return Item.from(response.result()).getOrThrow();
        });
    }

    private Future<StoredRunHold.Release> readRelease(Exchange exchange, PayoutEvidence evidence) {
        if (!evidence.hasHold()) {
            return Future.succeededFuture(StoredRunHold.Release.getDefaultInstance());
        }
        HoldQuery.Question.Builder hold = HoldQuery.Question.newBuilder()
                .setPayRunId(evidence.getPayRunId())
                .setHoldId(evidence.getHold().getId());
        return PayFileEndpoints.sendRequest(
                        client,
                        exchange,
                        Employers.parseEmployer(evidence.getPayRunId()),
                        PayFileRequest.newBuilder().setGetHold(hold))
                .map(PayFileReply::getRelease);
    }

    /** Reads up to the payout's last change. */
    private Future<List<StoredOperatorAction>> readActions(
            StoredPayout payout, long afterPosition, int pageCount, List<StoredOperatorAction> found) {
        PayoutEvidence evidence = payout.getEvidence();
        AdminRequest request = AdminRequest.newBuilder()
                .setListActions(ActionListing.newBuilder()
                        .setAfterPosition(afterPosition)
                        .setLimit(ACTIONS_PER_PAGE)
                        .setIdempotencyKey(evidence.getIdempotencyKey())
                        .setPayRunId(evidence.getPayRunId()))
                .build();
        int shard = client.getTopology().getShardMap().getAccountShard(evidence.getAccountId());
        return client.sendToPrimary(shard, request, AdminClient.TIMEOUT_MS).compose(reply -> {
            found.addAll(reply.getActionsList());
            return reply.hasNextPosition() && reply.getNextPosition() < payout.getVersion() && pageCount > 1
                    ? readActions(payout, reply.getNextPosition(), pageCount - 1, found)
                    : Future.succeededFuture(found);
        });
    }

    private static void writeEvent(JsonGenerator json, PayoutHistory.Event event) throws IOException {
        json.writeStartObject();
        json.writeStringField("event", event.kind());
        JsonValues.writeTime(json, "time", event.timeMs());
        json.writeStringField("actor", Strings.emptyToNull(event.attribution().getActor()));
        json.writeStringField("reason", Strings.emptyToNull(event.attribution().getReason()));
        json.writeStringField("detail", Strings.emptyToNull(event.detail()));
        json.writeEndObject();
    }
}
