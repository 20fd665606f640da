package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.server.router.api.http.Exchange;
import io.vertx.core.Future;
import java.util.List;

/** Sends the requests about the pay run that an exchange's path names. */
final class PayRunCalls {
    private final AdminClient client;
    private final Exchange exchange;
    private final String payRunId;

    PayRunCalls(AdminClient client, Exchange exchange) throws InvalidPayoutException {
        this.client = client;
        this.exchange = exchange;
        payRunId = exchange.getScope().readPayRunId(exchange.getPathParameter("pay_run_id"));
    }

    String getPayRunId() {
        return payRunId;
    }

    /** Returns the shard that has the key sets of the run's manifest. */
    int getManifestShard() {
        return client.getTopology().getShardMap().getClaimShard(payRunId);
    }

    Future<Long> countDeclaredKeys(List<String> keys) {
        return PayFileEndpoints.sendRequest(
                        client,
                        exchange,
                        Employers.parseEmployer(payRunId),
                        PayFileRequest.newBuilder()
                                .setCountKeys(PayFileRequest.RunKeys.newBuilder()
                                        .setPayRunId(payRunId)
                                        .addAllIdempotencyKeys(keys)))
                .map(PayFileReply::getKeyCount);
    }

    Future<PayRunReply> readTotals(int shard) {
        return sendRequest(shard, PayRunRequest.newBuilder().setReadTotals(PayRunRequest.Read.getDefaultInstance()));
    }

    Future<PayRunReply> sendRequest(int shard, PayRunRequest.Builder request) {
        return sendRequest(shard, request, AdminClient.TIMEOUT_MS);
    }

    Future<PayRunReply> sendRequest(int shard, PayRunRequest.Builder request, long timeoutMs) {
        AdminRequest adminRequest = AdminRequest.newBuilder()
                .setPayRun(request.setPayRunId(payRunId))
                .build();
        return client.sendInSession(exchange, shard, adminRequest, timeoutMs).map(AdminReply::getPayRun);
    }
}
