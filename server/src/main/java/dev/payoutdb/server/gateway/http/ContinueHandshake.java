package dev.payoutdb.server.gateway.http;

import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpHeaders;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Sends a submission's headers with {@code Expect: 100-continue}, so that a dead connection fails before any payout is
 * written to it. It learns whether the provider implements that. See journal/provider-connections.md.
 *
 * <p>{@link #isEnabled} is thread-safe. The other methods run on one Vert.x context.
 */
final class ContinueHandshake {
    /** How long a provider that has never sent a 100 is given, after one timeout, before the body follows without it. */
    private static final long UNKNOWN_SUPPORT_TIMEOUT_MS = 250;
    /** After this many timeouts in succession, the provider may have stopped implementing the expectation. */
    private static final int MAX_CONSECUTIVE_TIMEOUTS = 5;

    private static final int STATUS_EXPECTATION_FAILED = 417;

    private enum Support {
        UNKNOWN,
        IMPLEMENTED,
        ABSENT
    }

    private final Vertx vertx;
    private final Runnable onTimeout;
    private volatile Support support = Support.UNKNOWN;
    private int consecutiveTimeoutCount;

    /** {@code onTimeout} runs when a connection has turned out to be dead, or its provider to ignore the expectation. */
    ContinueHandshake(Vertx vertx, Runnable onTimeout) {
        this.vertx = vertx;
        this.onTimeout = onTimeout;
    }

    boolean isEnabled() {
        return support != Support.ABSENT;
    }

    /** Returns whether no body follows without a 100. Silence is first taken for a dead connection, even if support is unknown. */
    boolean isRequired() {
        return support == Support.IMPLEMENTED || (support == Support.UNKNOWN && consecutiveTimeoutCount == 0);
    }

    /**
     * Writes the headers of {@code request}, and succeeds when its body may follow.
     *
     * @param deadlineNanos a time of {@link System#nanoTime}, at which the result fails
     */
    Future<Void> writeHeaders(HttpClientRequest request, int bodyLength, long deadlineNanos) {
        Promise<Void> permission = Promise.promise();
        boolean required = isRequired();
        long remainingMs = Math.max(1, TimeUnit.NANOSECONDS.toMillis(deadlineNanos - System.nanoTime()));
        long timerId = vertx.setTimer(required ? remainingMs : Math.min(remainingMs, UNKNOWN_SUPPORT_TIMEOUT_MS), _ -> {
            if (!required) {
                permission.tryComplete();
            } else if (permission.tryFail(new TimeoutException("No status 100 before the send deadline"))) {
                if (++consecutiveTimeoutCount >= MAX_CONSECUTIVE_TIMEOUTS) {
                    support = Support.UNKNOWN;
                }
                onTimeout.run();
            }
        });
        request.putHeader(HttpHeaders.EXPECT, HttpHeaders.CONTINUE)
                .putHeader(HttpHeaders.CONTENT_LENGTH, Integer.toString(bodyLength))
                .continueHandler(_ -> {
                    support = Support.IMPLEMENTED;
                    consecutiveTimeoutCount = 0;
                    permission.tryComplete();
                });
        Future<?> _ = request.response().onSuccess(this::detectMissingSupport);
        Future<?> _ = request.writeHead().onFailure(permission::tryFail);
        Future<?> _ = request.response().onComplete(_ -> vertx.cancelTimer(timerId));
        return permission.future();
    }

    private void detectMissingSupport(HttpClientResponse response) {
        int status = response.statusCode();
        if (status == STATUS_EXPECTATION_FAILED
                || (status == ProviderExchange.STATUS_OK && support == Support.UNKNOWN)) {
            support = Support.ABSENT;
        }
    }
}
