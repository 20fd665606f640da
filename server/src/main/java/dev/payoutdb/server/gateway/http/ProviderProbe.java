package dev.payoutdb.server.gateway.http;

import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_OK;
import static dev.payoutdb.server.gateway.http.ProviderExchange.STATUS_THROTTLED;

import dev.payoutdb.server.gateway.BankProvider.ReadResult;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import dev.payoutdb.server.protocol.Backoff;
import io.vertx.core.Future;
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

    private final ProviderHttpClient client;
    private final Backoff backoff = new Backoff(MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    private final AdaptiveTimeout timeout = new AdaptiveTimeout(TIMEOUT_MS);
    private volatile String failure = "No probe has been answered yet";
    private volatile boolean requested;
    private boolean probing;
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
        Future<String> _ = sendProbe(LIMITS_PATH)
                .compose(this::findFailure)
                .otherwise(Throwable::toString)
                .onSuccess(this::recordResult);
    }

    private Future<Reply> sendProbe(String path) {
        return client.sendWithoutPermit(() -> client.sendGet(path, timeout, MAX_REPLY_BYTES));
    }

    /** Returns why the provider is unusable, or an empty string. */
    private Future<String> findFailure(Reply limitsReply) {
        int status = limitsReply.status();
        boolean lacksEndpoint =
                (status >= 400 && status < 500 && status != 401 && status != 403 && status != STATUS_THROTTLED)
                        || (status == STATUS_OK && !isLimitsReply(limitsReply));
        if (!lacksEndpoint) {
            return Future.succeededFuture(describeFailure(LIMITS_PATH, limitsReply));
        }
        // The endpoint is optional, but a wrong URL gives the same reply. So a required one must have answered too.
        return failure.isEmpty()
                ? Future.succeededFuture("")
                : sendProbe(LOG_PATH).map(ProviderProbe::describeLogFailure);
    }

    /** A web application or another API may answer every GET with its own page, its own JSON or no body. */
    private static boolean isLimitsReply(Reply reply) {
        return reply.headers().contains("Max-Payouts-Per-Request")
                || reply.headers().contains("Max-Requests-Per-Second");
    }

    private static String describeLogFailure(Reply reply) {
        return reply.status() == STATUS_OK
                        && !(ProviderJson.decodeReceipts(reply.body().getBytes(), "data") instanceof ReadResult.Page)
                ? "GET %s got no page of the receipt log. Check provider.url.".formatted(LOG_PATH)
                : describeFailure(LOG_PATH, reply);
    }

    private static String describeFailure(String path, Reply reply) {
        return reply.status() == STATUS_OK || reply.status() == STATUS_THROTTLED
                ? ""
                : "GET %s got %s".formatted(path, reply.describeError());
    }

    private void recordResult(String newFailure) {
        if (newFailure.isEmpty()) {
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
