package dev.payoutdb.server.gateway.http;

import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_OK;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_THROTTLED;

import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.gateway.http.ProviderHttpClient.Decoded;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.Backoff;
import io.vertx.core.Future;
import java.util.List;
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
    private static final String LIMITS_PATH = "/v1/limits";
    private static final String LOG_PATH = "/v1/receipts?limit=1";
    private static final String LOOKUP_KEY = "payoutdb-probe";

    /** The requests of a probe, in order. The last two are sent only if the first does not identify the API. */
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
    private final AdaptiveTimeout timeout = new AdaptiveTimeout(TIMEOUT_MS);
    private volatile String failure = "No probe has been answered yet";
    private volatile boolean requested;
    private boolean probing;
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

    /** Asks for a probe soon. Any thread may call it. */
    void requestProbe() {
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

    private void sendProbeIfDue() {
        long elapsedMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - lastProbeAtNanos);
        boolean isDue = elapsedMs >= (requested && failure.isEmpty() ? MIN_REQUESTED_INTERVAL_MS : intervalMs);
        if (probing || !isDue || !client.canSendRead()) {
            return;
        }
        probing = true;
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
        return client.sendWithoutPermit(() -> sendProbe(step)).compose(reply -> findFailure(step, reply));
    }

    private Future<Reply> sendProbe(Step step) {
        return switch (step) {
            case LIMITS -> client.sendGet(LIMITS_PATH, timeout, MAX_REPLY_BYTES);
            case LOG -> client.sendGet(LOG_PATH, timeout, MAX_REPLY_BYTES);
            case LOOKUP ->
                client.sendLookup(
                        List.of(LOOKUP_KEY),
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
        boolean lacksEndpoint = step == Step.LIMITS && status >= 400 && status < 500 && status != 401 && status != 403;
        if (status != STATUS_OK && !lacksEndpoint) {
            return describeFailure(step, reply);
        }
        return switch (step) {
            // The endpoint is optional, but a wrong URL gives the same reply. So the required ones must answer too.
            case LIMITS ->
                failure.isEmpty() || (status == STATUS_OK && isLimitsReply(reply))
                        ? Future.succeededFuture("")
                        : runStep(Step.LOG);
            case LOG -> hasReceiptList(reply, "data") ? runStep(Step.LOOKUP) : describeMissingList(step);
            case LOOKUP -> hasReceiptList(reply, "receipts") ? Future.succeededFuture("") : describeMissingList(step);
        };
    }

    /** A web application or another API may answer every GET with its own page, its own JSON or no body. */
    private static boolean isLimitsReply(Reply reply) {
        return reply.headers().contains("Max-Payouts-Per-Request")
                || reply.headers().contains("Max-Requests-Per-Second");
    }

    private static boolean hasReceiptList(Reply reply, String listField) {
        return reply.decodeReceipts(listField) instanceof ReadResult.Page;
    }

    private static Future<String> describeMissingList(Step step) {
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
        requested = false;
        probing = false;
        failure = newFailure;
    }
}
