package dev.payoutdb.simulation.workload;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.server.router.BatchResponse;
import dev.payoutdb.server.router.ErrorCode;
import dev.payoutdb.server.router.PayoutPage;
import dev.payoutdb.server.router.ReadOptions;
import dev.payoutdb.server.router.Response;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.RouterError;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.simulation.cluster.ClusterConfig;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.history.PayoutModel;
import dev.payoutdb.simulation.history.ReadChecker;
import dev.payoutdb.simulation.history.ReadChecker.Demand;
import dev.payoutdb.simulation.runtime.Trace;
import dev.payoutdb.simulation.runtime.World;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client that keeps a session token, and has every answer checked. A request to a stopped router gets no answer. */
public final class Session {
    private final Clients clients;
    private final ReadChecker checker;
    private final World world;
    private Machine router;
    private SessionToken token = SessionToken.createEmpty(ClusterConfig.CLUSTER_ID);

    Session(Clients clients, Machine router) {
        this.clients = clients;
        this.checker = clients.readChecker;
        this.world = clients.cluster.getWorld();
        this.router = router;
    }

    public SessionToken getToken() {
        return token;
    }

    public void setToken(SessionToken token) {
        this.token = token;
    }

    public void clearToken() {
        token = SessionToken.createEmpty(ClusterConfig.CLUSTER_ID);
    }

    public void setRouter(Machine router) {
        this.router = router;
    }

    public void writePayouts(List<PayoutRequest> requests, Consumer<List<Result<WrittenPayout>>> onResults) {
        writePayouts(requests, "", onResults);
    }

    public void writePayouts(
            List<PayoutRequest> requests, String payRunId, Consumer<List<Result<WrittenPayout>>> onResults) {
        List<PayoutSubmission> submissions = requests.stream()
                .map(request -> new PayoutSubmission(request, payRunId, ""))
                .toList();
        submitPayouts(submissions, onResults);
    }

    /** Submits payouts as new wages, so that only their keys and cancelled runs can refuse them. */
    public void submitPayouts(List<PayoutSubmission> submissions, Consumer<List<Result<WrittenPayout>>> onResults) {
        submitPayouts(
                submissions,
                false,
                (target, token, onResponse) -> target.submitPayouts(submissions, true, token, onResponse),
                onResults);
    }

    /** Submits rows without a waiver. The home shard may set {@code replaces} in those of a correction. */
    public void submitFileRows(
            List<PayoutSubmission> rows, boolean isCorrection, Consumer<List<Result<WrittenPayout>>> onResults) {
        submitPayouts(
                rows,
                isCorrection,
                (target, token, onResponse) -> target.submitPayouts(rows, false, token, onResponse),
                onResults);
    }

    public void submitReissues(List<PayoutSubmission> reissues, Consumer<List<Result<WrittenPayout>>> onResults) {
        submitPayouts(
                reissues,
                false,
                (target, token, onResponse) -> target.submitReissues(reissues, token, onResponse),
                onResults);
    }

    private interface SubmissionCall {
        void sendBatch(Router target, SessionToken token, Consumer<BatchResponse<WrittenPayout>> onResponse);
    }

    private void submitPayouts(
            List<PayoutSubmission> submissions,
            boolean isCorrection,
            SubmissionCall call,
            Consumer<List<Result<WrittenPayout>>> onResults) {
        List<PayoutRequest> requests =
                submissions.stream().map(PayoutSubmission::request).toList();
        callRouter(OptionalLong.empty(), (target, demand) -> {
            List<WriteHistory.Attempt> attempts = submissions.stream()
                    .map(submission -> clients.writes.recordAttempt(
                            submission.request(), !submission.payRunId().isEmpty(), isCorrection))
                    .toList();
            call.sendBatch(target, demand.options().token(), response -> {
                checkBatchOrder(response.results());
                for (int index = 0; index < requests.size(); index++) {
                    Result<WrittenPayout> result = response.results().get(index);
                    checkResult("write", requests.get(index).getIdempotencyKey(), result, demand);
                    switch (result) {
                        case Result.Success<WrittenPayout>(WrittenPayout written) -> {
                            clients.writes.recordSuccess(attempts.get(index), written);
                            checker.checkShownPayout(written.payout(), response.token());
                            checkReplay(written.payout(), demand);
                            checker.checkTokenAccepted(
                                    written.payout().getEvidence().getAccountId(), demand);
                        }
                        case Result.Failure<WrittenPayout>(RouterError error) ->
                            clients.writes.recordFailure(attempts.get(index), error);
                    }
                }
                acceptToken(demand, response.token());
                onResults.accept(response.results());
            });
        });
    }

    public void readPayout(
            String key,
            @Nullable String accountId,
            OptionalLong budgetMs,
            Consumer<Response<StoredPayout>> onResponse) {
        callRouter(
                budgetMs,
                (target, demand) -> target.readPayout(key, accountId, demand.options(), response -> {
                    checkPayoutResult(key, accountId, response.result(), response.token(), demand);
                    acceptToken(demand, response.token());
                    onResponse.accept(response);
                }));
    }

    public void readPayouts(List<String> keys, OptionalLong budgetMs, Consumer<List<Result<StoredPayout>>> onResults) {
        callRouter(
                budgetMs,
                (target, demand) -> target.readPayouts(keys, demand.options(), response -> {
                    for (int index = 0; index < keys.size(); index++) {
                        checkPayoutResult(
                                keys.get(index), null, response.results().get(index), response.token(), demand);
                    }
                    acceptToken(demand, response.token());
                    onResults.accept(response.results());
                }));
    }

    public void readAccount(String accountId, OptionalLong budgetMs, Consumer<Response<StoredAccount>> onResponse) {
        callRouter(
                budgetMs,
                (target, demand) -> target.readAccount(accountId, demand.options(), response -> {
                    if (checkResult("read", accountId, response.result(), demand)) {
                        StoredAccount shown =
                                Results.findValue(response.result()).orElse(StoredAccount.getDefaultInstance());
                        checker.checkTokenAccepted(accountId, demand);
                        checker.checkAccountRead(accountId, shown, response.token(), demand);
                    }
                    acceptToken(demand, response.token());
                    onResponse.accept(response);
                }));
    }

    public void listAccountPayouts(
            String accountId, int limit, OptionalLong budgetMs, Consumer<Response<PayoutPage>> onResponse) {
        callRouter(
                budgetMs,
                (target, demand) -> target.listAccountPayouts(accountId, null, limit, demand.options(), response -> {
                    if (checkResult("read", accountId, response.result(), demand)) {
                        List<StoredPayout> page = Results.findValue(response.result())
                                .map(PayoutPage::payouts)
                                .orElse(List.of());
                        page.forEach(shown -> checker.checkShownPayout(shown, response.token()));
                        checker.checkAccountListing(accountId, page, demand);
                    }
                    acceptToken(demand, response.token());
                    onResponse.accept(response);
                }));
    }

    private void callRouter(OptionalLong budgetMs, BiConsumer<Router, Demand> call) {
        Machine machine = router;
        ReadOptions options = new ReadOptions(token, budgetMs);
        machine.getLoop()
                .execute(() -> call.accept(
                        machine.getRouter(),
                        new Demand(options, world.scheduler().getNowNanos())));
    }

    /** The payouts that one batch creates for one account are committed in its order. A forced failover reuses positions. */
    private static void checkBatchOrder(List<Result<WrittenPayout>> results) {
        Map<String, StoredPayout> lastByAccount = new HashMap<>();
        for (Result<WrittenPayout> result : results) {
            if (result instanceof Result.Success<WrittenPayout>(WrittenPayout written) && !written.replayed()) {
                StoredPayout payout = written.payout();
                StoredPayout earlier = lastByAccount.put(payout.getEvidence().getAccountId(), payout);
                verify(
                        earlier == null
                                || earlier.getCommitEpoch() != payout.getCommitEpoch()
                                || earlier.getCommitPosition() < payout.getCommitPosition(),
                        "batch-reordered",
                        "%s overtook an earlier item of its batch",
                        payout.getEvidence());
            }
        }
    }

    /** A replay shows a payout, so it must satisfy the token. It has no staleness budget. */
    private void checkReplay(StoredPayout shown, Demand demand) {
        ReadOptions tokenOnly = new ReadOptions(demand.options().token(), OptionalLong.of(Integer.MAX_VALUE));
        checker.checkPayoutRead(
                shown.getEvidence().getIdempotencyKey(), shown, new Demand(tokenOnly, demand.arrivalNanos()));
    }

    private void checkPayoutResult(
            String key,
            @Nullable String accountId,
            Result<StoredPayout> result,
            SessionToken replyToken,
            Demand demand) {
        if (!checkResult("read", key, result, demand)) {
            return;
        }
        StoredPayout shown = Results.findValue(result).orElse(null);
        if (shown != null) {
            verify(shown.getEvidence().getIdempotencyKey().equals(key), "other-key-shown", "key=%s got %s", key, shown);
            checker.checkTokenAccepted(shown.getEvidence().getAccountId(), demand);
            checker.checkShownPayout(shown, replyToken);
        } else if (accountId != null
                || clients.cluster.getShards().stream()
                        .allMatch(shard -> clients.cluster.getModel(shard).findClaim(key) == null)) {
            checker.checkTokenAccepted(accountId, demand);
        }
        PayoutModel payout = clients.cluster.getMonitor().findPayout(key);
        if (accountId == null
                || payout == null
                || payout.getEvidence().getAccountId().equals(accountId)) {
            checker.checkPayoutRead(key, shown, demand);
        }
    }

    /** Checks the errors that blame the token, and returns whether {@code result} is an answer and not a refusal. */
    private boolean checkResult(String operationName, String subject, Result<?> result, Demand demand) {
        ErrorCode code = Results.findErrorCode(result).orElse(null);
        world.trace()
                .write(Trace.Level.MESSAGES, "client", operationName, subject, demand, code == null ? "OK" : result);
        world.trace()
                .countPath("client." + operationName + "."
                        + (code == null ? "ok" : code.name().toLowerCase(Locale.ROOT)));
        SessionToken requestToken = demand.options().token();
        verify(
                code != ErrorCode.INVALID_TOKEN && (code != ErrorCode.TOKEN_LOST || checker.isLost(requestToken)),
                "valid-token-refused",
                "token=%s got %s",
                requestToken,
                code);
        return code == null || code == ErrorCode.NOT_FOUND;
    }

    private void acceptToken(Demand demand, SessionToken replyToken) {
        SessionToken requestToken = demand.options().token();
        checker.checkTokenAdvance(requestToken, replyToken);
        token = token.equals(requestToken) ? replyToken : token.merge(replyToken);
    }
}
