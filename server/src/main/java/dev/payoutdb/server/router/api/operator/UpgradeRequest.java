package dev.payoutdb.server.router.api.operator;

import com.google.common.primitives.Ints;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Exchange.Continuation;
import java.util.List;

/** The body of {@code POST /v1/upgrade/finalize}. It names the version, so that a repetition finalizes no later one. */
public record UpgradeRequest(int clusterVersion, Attribution attribution) {
    public static void readBody(Exchange exchange, Continuation<UpgradeRequest> continuation) {
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("cluster_version", "reason"),
                request -> continuation.accept(new UpgradeRequest(
                        Ints.saturatedCast(request.getLong("cluster_version")), request.getAttribution(exchange))));
    }
}
