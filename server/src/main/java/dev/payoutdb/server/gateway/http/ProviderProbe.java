package dev.payoutdb.server.gateway.http;

import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_OK;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_THROTTLED;

import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.gateway.http.ProviderExchange.ReplyTooLargeException;
import dev.payoutdb.server.gateway.http.ProviderHttpClient.Decoded;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.Backoff;
import io.vertx.core.Future;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds out, without risking a payout, whether the provider's API answers at the configured URL and accepts the token.
 * A probe counts against the provider's quota, so one is sent only at the start, after a request that failed or is
 * slow, and every few minutes. It runs on the client's I/O thread.
 */
final class ProviderProbe {
    private static final Logger LOG = LoggerFactory.getLogger(ProviderProbe.class);
    private static final long CHECK_INTERVAL_MS = 50;
    private static final long HEALTHY_INTERVAL_MS = 300_000;
    private static final long MIN_REQUESTED_INTERVAL_MS = 2_000;
    private static final long MIN_RETRY_DELAY_MS = 500;
    private static final long MAX_RETRY_DELAY_MS = 30_000;
    private static final long TIMEOUT_MS = 3_000;
    private static final int MAX_REPLY_BYTES = 1 << 20;
    private static final int STATUS_REQUEST_TIMEOUT = 408;
    private static final String LIMITS_PATH = "/v1/limits";
    private static final String LOG_PATH = "/v1/receipts?limit=1";

    /** A bank may accept only keys of its own form, so a rejected lookup is followed by the next of these. */
    private static final List<List<String>> LOOKUP_KEYS =
            List.of(List.of("payoutdb-probe"), List.of("00000000-0000-4000-8000-000000000000"), List.of());

    private static final Set<Integer> KEY_REJECTION_STATUSES = Set.of(400, 422);
    private static final Set<Integer> MISSING_ENDPOINT_STATUSES = Set.of(404, 405);

    /** The requests of a probe, in order. A load balancer can answer the first without the bank. */
    private enum Step {
        LIMITS("GET " + LIMITS_PATH),
        LOG("GET " + LOG_PATH),
        LOOKUP("POST /v1/receipts/lookup");

        private final String requestLine;

        Step(String requestLine) {
            this.requestLine = requestLine;
        }
    }

    private final ProviderHttpClient client;
    private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    /** A load balancer's fast reply to one step must not shorten the timeout of the next. */
    private final Map<Step, AdaptiveTimeout> timeoutsByStep = new EnumMap<>(Step.class);

    private volatile String failure = "No probe has been answered yet";
    private volatile boolean requested;
    /** Since the last probe, a request has failed, and was not merely slow. */
    private volatile boolean hasRequestFailed;
    /** Whether the running probe must identify the API, and not only get an answer. */
    private boolean identifiesApi;

    /** {@link #LOOKUP_KEYS}, and then a key of the provider's log if it has one. */
    private List<List<String>> lookupKeys = LOOKUP_KEYS;

    private int lookupIndex;
    private boolean probing;
    /** Whether a probe has passed, and none has found another server since. */
    private boolean hasPassed;
    /** A throttled probe resumes at the throttled request, because a rate limit may never admit all three in succession. */
    private Step firstStep = Step.LIMITS;

    private long lastProbeAtNanos = System.nanoTime();
    private long intervalMs;

    ProviderProbe(ProviderHttpClient client) {
        this.client = client;
    }

    void start() {
        client.schedulePeriodic(CHECK_INTERVAL_MS, this::sendProbeIfDue);
    }

    /** Returns why the last probe failed, or an empty string. Any thread may call it. */
    String getFailure() {
        return failure;
    }

    /** Asks for a probe soon, after a failed request. Any thread may call it. */
    void requestProbe() {
        hasRequestFailed = true;
        requested = true;
    }

    /** Asks for a probe of one request soon, which adds little to the load of a slow provider. Any thread may call it. */
    void requestLivenessProbe() {
        requested = true;
    }

    /** Makes the provider unusable until a probe passes. It runs on the I/O thread. */
    void reportFailure(String reason) {
        if (failure.isEmpty()) {
            LOG.warn("The provider is unavailable, so this gateway does not pull: {}", reason);
            failure = reason;
            intervalMs = MIN_REQUESTED_INTERVAL_MS;
        }
    }

    /** Reports a 5xx with {@code Retry-After}, at whose end a submission would race the probe. It runs on the I/O thread. */
    void reportAnnouncedOutage(Reply reply) {
        if (reply.status() >= 500 && reply.getRetryAfterMs() > 0) {
            reportFailure("A request got " + reply.describeError());
        }
    }

    private void sendProbeIfDue() {
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProbeAtNanos);
        boolean isDue = elapsedMs >= (requested && failure.isEmpty() ? MIN_REQUESTED_INTERVAL_MS : intervalMs);
        if (probing || !isDue || !client.canSendRead()) {
            return;
        }
        probing = true;
        identifiesApi = hasRequestFailed || !requested;
        hasRequestFailed = false;
        Step step = firstStep;
        firstStep = Step.LIMITS;
        Future<String> _ = runStep(step).otherwise(Throwable::toString).onSuccess(newFailure -> {
            if (firstStep.compareTo(step) > 0) {
                backoff.resetDelay();
            }
            recordResult(newFailure);
        });
    }

    /** Runs {@code step} and those that must follow it. Returns why the provider is unusable, or an empty string. */
    private Future<String> runStep(Step step) {
        return sendAfterPause(step).compose(reply -> findFailure(step, reply));
    }

    private Future<Reply> sendAfterPause(Step step) {
        return client.waitForPauseEnd()
                .compose(_ -> client.sendWithoutPermit(() -> sendProbe(step)))
                .map(reply -> {
                    reportAnnouncedOutage(reply);
                    return reply;
                });
    }

    private Future<String> checkLogOrLookup() {
        return checkReachability(Step.LOG)
                .compose(logFailure ->
                        logFailure.isEmpty() ? Future.succeededFuture("") : checkReachability(Step.LOOKUP));
    }

    /** Returns why the bank has not answered {@code step}, or an empty string. The API must already be identified. */
    private Future<String> checkReachability(Step step) {
        return sendAfterPause(step)
                .compose(reply -> {
                    if (reply.status() == STATUS_OK
                            && !(reply.decodeReceipts(step == Step.LOG ? "data" : "receipts")
                                    instanceof ReadResult.Page)) {
                        return describeMissingList(step);
                    }
                    return isBankStatus(reply.status()) ? Future.succeededFuture("") : describeFailure(step, reply);
                })
                .otherwise(error -> error instanceof ReplyTooLargeException large && large.mayBeReceiptList
                        ? ""
                        : error.toString());
    }

    /** Returns false for the statuses of a load balancer without its bank, of a refused token and of a lost route. */
    private static boolean isBankStatus(int status) {
        return status == STATUS_OK
                || (isRequestError(status)
                        && status != STATUS_REQUEST_TIMEOUT
                        && !MISSING_ENDPOINT_STATUSES.contains(status));
    }

    private static boolean isRequestError(int status) {
        return status >= 400 && status < 500 && status != 401 && status != 403;
    }

    private Future<Reply> sendProbe(Step step) {
        AdaptiveTimeout timeout = timeoutsByStep.computeIfAbsent(step, _ -> new AdaptiveTimeout(TIMEOUT_MS));
        return switch (step) {
            case LIMITS -> client.sendGet(LIMITS_PATH, timeout, MAX_REPLY_BYTES);
            case LOG -> client.sendGet(LOG_PATH, timeout, MAX_REPLY_BYTES);
            case LOOKUP ->
                client.sendLookup(
                        lookupKeys.get(lookupIndex),
                        "",
                        timeout,
                        MAX_REPLY_BYTES,
                        reply -> Future.succeededFuture(new Decoded<>(reply, true)));
        };
    }

    private Future<String> findFailure(Step step, Reply reply) {
        int status = reply.status();
        if (status == STATUS_THROTTLED) {
            // Any server can throttle. See journal/bugs/wrong-url-answers-empty-list-or-429.md.
            if (hasPassed || isLimitsReply(reply)) {
                return Future.succeededFuture("");
            }
            firstStep = step;
            return describeFailure(step, reply);
        }
        boolean lacksEndpoint = step == Step.LIMITS && isRequestError(status);
        if (step == Step.LOOKUP && KEY_REJECTION_STATUSES.contains(status)) {
            lookupIndex = (lookupIndex + 1) % lookupKeys.size();
            if (lookupIndex > 0) {
                return runStep(Step.LOOKUP);
            }
        }
        if (status != STATUS_OK && !lacksEndpoint) {
            hasPassed &= !MISSING_ENDPOINT_STATUSES.contains(status);
            if (step == Step.LOG && status >= 500 && hasPassed && !failure.isEmpty()) {
                // The log of an identified bank may stay down after the rest has recovered.
                return runStep(Step.LOOKUP);
            }
            if (step == Step.LIMITS || !failure.isEmpty() || MISSING_ENDPOINT_STATUSES.contains(status)) {
                return describeFailure(step, reply);
            }
            // One failed read does not stop a gateway whose submissions may work. The failure of both is an outage.
            return step == Step.LOG && !isBankStatus(status)
                    ? checkReachability(Step.LOOKUP)
                    : Future.succeededFuture("");
        }
        return switch (step) {
            // The endpoint is optional, but a wrong URL gives the same reply. So the required ones must answer too.
            case LIMITS -> {
                if (failure.isEmpty() && !identifiesApi) {
                    yield Future.succeededFuture("");
                }
                yield status == STATUS_OK && isLimitsReply(reply) ? checkLogOrLookup() : runStep(Step.LOG);
            }
            case LOG ->
                reply.decodeReceipts("data") instanceof ReadResult.Page page
                        ? startLookup(page)
                        : describeMissingList(step);
            case LOOKUP ->
                reply.decodeReceipts("receipts") instanceof ReadResult.Page
                        ? Future.succeededFuture("")
                        : describeMissingList(step);
        };
    }

    /** A web application or another API may answer every GET with its own page, its own JSON or no body. */
    private static boolean isLimitsReply(Reply reply) {
        return reply.headers().contains("Max-Payouts-Per-Request")
                || reply.headers().contains("Max-Requests-Per-Second");
    }

    private Future<String> startLookup(ReadResult.Page logPage) {
        lookupKeys = new ArrayList<>(LOOKUP_KEYS);
        logPage.receipts().stream()
                .map(Receipt::getIdempotencyKey)
                .filter(key -> !key.isEmpty())
                .findFirst()
                .ifPresent(key -> lookupKeys.add(List.of(key)));
        lookupIndex %= lookupKeys.size();
        return runStep(Step.LOOKUP);
    }

    private Future<String> describeMissingList(Step step) {
        hasPassed = false;
        return Future.succeededFuture(step.requestLine + " got no list of receipts. Check provider.url.");
    }

    private static Future<String> describeFailure(Step step, Reply reply) {
        return Future.succeededFuture(step.requestLine + " got " + reply.describeError());
    }

    private void recordResult(String newFailure) {
        if (newFailure.isEmpty()) {
            hasPassed = true;
            backoff.resetDelay();
        } else if (!newFailure.equals(failure)) {
            LOG.warn("The provider is unavailable, so this gateway does not pull: {}", newFailure);
        }
        intervalMs = newFailure.isEmpty() ? HEALTHY_INTERVAL_MS : backoff.increaseDelayMs();
        lastProbeAtNanos = System.nanoTime();
        requested = hasRequestFailed;
        probing = false;
        failure = newFailure;
    }
}
