package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.proto.PayRunClosure;
import dev.payoutdb.core.proto.PayRunReply;
import dev.payoutdb.core.proto.PayRunRequest;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.util.List;
import java.util.Optional;

/** Sums, cancels and closes pay runs, whose payouts are spread over all shards. */
public final class PayRunEndpoints {
    /** The sweep goes on after this timeout, and a repeated request waits for the same sweep. */
    private static final long CANCELLATION_TIMEOUT_MS = 7_000;

    private final AdminClient client;
    private final ManifestCoverage coverage = new ManifestCoverage();

    public PayRunEndpoints(AdminClient client) {
        this.client = client;
    }

    public void getPayRun(Exchange exchange) throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        boolean allowsPartial = exchange.getQuery().getBoolean("allow_partial");
        exchange.continueAfter(ShardReplies.askAllShards(client, calls::readTotals), shards -> {
            Optional<Problem> problem = shards.findProblem("the pay run cannot be summed");
            if (problem.isPresent() && !allowsPartial) {
                throw problem.get();
            }
            PayRunView view = new PayRunView(calls.getPayRunId(), shards);
            if (view.isProvenAbsent()) {
                throw PayRunView.createNotFound();
            }
            if (!view.isSettled()) {
                exchange.replyObject(view::writeFields);
                return;
            }
            replyWithCoverage(exchange, calls, view, allowsPartial);
        });
    }

    public void cancelPayRun(Exchange exchange) throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        boolean allowsUnknown = exchange.getQuery().getBoolean("allow_unknown");
        OperatorRequest.readAttribution(exchange, attribution -> {
            Future<Void> check = allowsUnknown ? Future.succeededFuture() : refuseUnknownPayRun(calls);
            Future<ShardReplies<PayRunReply>> cancellation = check.compose(_ -> ShardReplies.askAllShards(
                    client,
                    shard -> calls.sendRequest(
                            shard, PayRunRequest.newBuilder().setCancel(attribution), CANCELLATION_TIMEOUT_MS)));
            exchange.continueAfter(cancellation, shards -> {
                Optional<Problem> problem =
                        shards.findProblem("the pay run is stopped only on the others. Send the request again");
                if (problem.isPresent()) {
                    throw problem.get().markOutcomeUnknown();
                }
                PayRunView view = new PayRunView(calls.getPayRunId(), shards);
                if (view.mayLackPayRuns()) {
                    replyWithCoverage(exchange, calls, view, false);
                } else {
                    exchange.replyObject(view::writeFields);
                }
            });
        });
    }

    /** Every shard stores the closure, so that any one of them can report it. */
    public void closePayRun(Exchange exchange) throws InvalidPayoutException {
        PayRunCalls calls = new PayRunCalls(client, exchange);
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("corrected_by"), request -> {
            PayRunClosure.Builder closure = PayRunClosure.newBuilder()
                    .setSubmittedBy(exchange.getCredential().name());
            if (request.hasField("corrected_by")) {
                closure.setCorrectedBy(exchange.getScope().readPayRunId(request.getString("corrected_by")));
                EmployerScope.requireSameEmployer("corrected_by", closure.getCorrectedBy(), calls.getPayRunId());
            }
            exchange.continueAfter(
                    ShardReplies.askAllShards(
                            client,
                            shard -> calls.sendRequest(
                                    shard, PayRunRequest.newBuilder().setClose(closure))),
                    shards -> {
                        Optional<Problem> problem =
                                shards.findProblem("the pay run is closed only on the others. Send the request again");
                        if (problem.isPresent()) {
                            throw problem.get().markOutcomeUnknown();
                        }
                        if (shards.replies().values().stream()
                                .allMatch(reply -> reply.getPayRun().getClosuresCount() == 0)) {
                            exchange.recordRefusedChange();
                            throw new Problem(
                                    ProblemCode.PRECONDITION_FAILED, "No cancelled pay run has this pay_run_id.");
                        }
                        exchange.replyObject(new PayRunView(calls.getPayRunId(), shards)::writeFields);
                    });
        });
    }

    private void replyWithCoverage(Exchange exchange, PayRunCalls calls, PayRunView view, boolean allowsEstimate) {
        exchange.continueAfter(
                coverage.countMissingKeys(
                                view.shards().replies(),
                                client.getTopology().getShardMap(),
                                calls::sendRequest,
                                calls::countDeclaredKeys)
                        .recover(error ->
                                allowsEstimate ? Future.succeededFuture(view.coverage()) : Future.failedFuture(error)),
                count -> exchange.replyObject(new PayRunView(view.payRunId(), view.shards(), count)::writeFields));
    }

    /** A mistyped ID must not look like a stopped run. The first shard that knows the run, or may have lost it, ends the wait. */
    private Future<Void> refuseUnknownPayRun(PayRunCalls calls) {
        Promise<Void> known = Promise.promise();
        ShardReplies.askAllShards(
                        client,
                        shard -> calls.readTotals(shard).onSuccess(reply -> {
                            if (PayRunView.isKnown(reply) || reply.getAwaitsLostActions()) {
                                known.tryComplete();
                            }
                        }))
                .onFailure(known::tryFail)
                .onSuccess(
                        shards -> known.tryFail(
                                shards.findProblem("the pay run cannot be found, and nothing was cancelled")
                                        .orElseGet(
                                                () -> new Problem(
                                                        ProblemCode.NOT_FOUND,
                                                        "No payout or manifest has this pay_run_id, so nothing was cancelled. If a client is still waiting to submit the run, or a restore or a forced failover lost it, cancel it with allow_unknown (--allow-unknown)."))));
        return known.future();
    }
}
