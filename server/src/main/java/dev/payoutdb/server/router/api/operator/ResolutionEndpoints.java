package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictSettlement;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Resolution;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Query;
import java.util.List;

/** Records what the bank has told an operator about payouts that are uncertain, unresolved or in conflict. */
public final class ResolutionEndpoints {
    private static final List<PayoutState> FINAL_STATES =
            List.of(PayoutState.PAID, PayoutState.DECLINED, PayoutState.CANCELLED);
    private static final List<String> SINGLE_FIELDS =
            List.of("account_id", "state", "expected_version", "bank_confirmation", "reason");
    private static final List<String> ITEM_FIELDS =
            List.of("idempotency_key", "account_id", "state", "expected_version", "bank_confirmation");
    private static final List<String> SETTLEMENT_FIELDS =
            List.of("account_id", "expected_version", "bank_confirmation", "receipts_reversed", "reason");

    private final AdminClient client;
    private final Router router;

    public ResolutionEndpoints(AdminClient client, Router router) {
        this.client = client;
        this.router = router;
    }

    public void resolvePayout(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getScope().readKey("idempotency_key", exchange.getPathParameter("idempotency_key"));
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, SINGLE_FIELDS, request -> {
            PayoutActionBatch batch = new PayoutActionBatch(client, router, exchange);
            batch.addAction(key, request, createResolution(key, request, request.getAttribution(exchange)));
            batch.replyPayout();
        });
    }

    public void resolvePayouts(Exchange exchange) {
        OperatorRequest.read(exchange, ApiLimits.MAX_BATCH_BODY_BYTES, List.of("reason", "resolutions"), request -> {
            Attribution attribution = request.getAttribution(exchange);
            PayoutActionBatch batch = new PayoutActionBatch(client, router, exchange);
            for (OperatorRequest item : request.getObjects("resolutions", ITEM_FIELDS)) {
                String key = exchange.getScope().readKey("idempotency_key", item.getString("idempotency_key"));
                batch.addAction(key, item, createResolution(key, item, attribution));
            }
            batch.replyResults();
        });
    }

    private static OperatorAction.Builder createResolution(
            String key, OperatorRequest request, Attribution attribution) {
        return OperatorAction.newBuilder()
                .setAttribution(attribution)
                .setResolve(Resolution.newBuilder()
                        .setIdempotencyKey(key)
                        .setState(Query.parseLabel("state", request.getString("state"), FINAL_STATES))
                        .setExpectedVersion(request.getLong("expected_version"))
                        .setBankConfirmation(request.getText("bank_confirmation")));
    }

    public void settleConflict(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getScope().readKey("idempotency_key", exchange.getPathParameter("idempotency_key"));
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, SETTLEMENT_FIELDS, request -> {
            PayoutActionBatch batch = new PayoutActionBatch(client, router, exchange);
            batch.addAction(
                    key,
                    request,
                    OperatorAction.newBuilder()
                            .setAttribution(request.getAttribution(exchange))
                            .setSettleConflict(ConflictSettlement.newBuilder()
                                    .setIdempotencyKey(key)
                                    .setExpectedVersion(request.getLong("expected_version"))
                                    .setBankConfirmation(request.getText("bank_confirmation"))
                                    .setReceiptsReversed(request.getBoolean("receipts_reversed"))));
            batch.replyPayout();
        });
    }
}
