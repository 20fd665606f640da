package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import java.util.List;
import java.util.function.BiFunction;

/** Cancels unsent payouts, and writes off failed ones. */
public final class CancellationEndpoints {
    private final AdminClient client;
    private final Router router;

    public CancellationEndpoints(AdminClient client, Router router) {
        this.client = client;
        this.router = router;
    }

    public void cancelPayout(Exchange exchange) throws InvalidPayoutException {
        String key = exchange.getScope().readKey("idempotency_key", exchange.getPathParameter("idempotency_key"));
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("account_id", "reason"), request -> {
            PayoutActionBatch batch = new PayoutActionBatch(client, router, exchange);
            batch.addAction(
                    key,
                    request,
                    OperatorAction.newBuilder()
                            .setAttribution(request.getAttribution(exchange))
                            .setCancelIdempotencyKey(key));
            batch.replyPayout();
        });
    }

    public void cancelPayouts(Exchange exchange) {
        actOnKeys(exchange, OperatorAction.Builder::setCancelIdempotencyKey);
    }

    public void writeOffPayouts(Exchange exchange) {
        actOnKeys(exchange, OperatorAction.Builder::setWriteOffIdempotencyKey);
    }

    private void actOnKeys(
            Exchange exchange, BiFunction<OperatorAction.Builder, String, OperatorAction.Builder> actionSetter) {
        OperatorRequest.read(
                exchange, ApiLimits.MAX_BATCH_BODY_BYTES, List.of("idempotency_keys", "reason"), request -> {
                    Attribution attribution = request.getAttribution(exchange);
                    PayoutActionBatch batch = new PayoutActionBatch(client, router, exchange);
                    for (String key : request.getIdempotencyKeys(exchange.getScope())) {
                        batch.addAction(
                                key,
                                request,
                                actionSetter.apply(OperatorAction.newBuilder().setAttribution(attribution), key));
                    }
                    batch.replyResults();
                });
    }
}
