package dev.payoutdb.server.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Strings;
import com.google.protobuf.ByteString;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.gateway.http.WarmConnectionPool.IdleConnection;
import dev.payoutdb.server.protocol.AdaptiveTimeout;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes each request once, to a connection that is already open. The Vert.x client has no retry, and repeats a request
 * only to follow a redirect, which is disabled. Thread-safe.
 */
final class ProviderHttpClient {
    static final String LIMITS_PATH = "/v1/limits";
    static final String LOG_PATH = "/v1/receipts?limit=";

    /** Long, because a late answer settles its payouts, and a timeout leaves them to lookups. */
    private static final long SUBMIT_TIMEOUT_MS = 120_000;

    private static final long REPLENISH_INTERVAL_MS = 100;
    private static final int MAX_CONNECTION_WAITS = 20;
    private static final int WORKER_THREAD_COUNT = 4;
    /** Bounds the queue of the I/O thread, where a request would age toward its deadline unseen by the gateway. */
    private static final int MAX_UNWRITTEN_REQUESTS = 4;

    /** {@code matchesRequest} is false if the reply may be another request's, so that its connection is not reused. */
    record Decoded<T>(T value, boolean matchesRequest) {}

    /** The {@code Bank-Account-Id} of the last reply with status 200, which is null before the first, and how often it has changed. */
    record StatedAccount(@Nullable String id, long changeCount) {}

    @FunctionalInterface
    interface ReplyDecoder<T> {
        Future<Decoded<T>> decodeReply(Reply reply);
    }

    private final BankProviderConfig config;
    private final ProviderLimits limits;
    private final RequestPacer pacer;
    private final Vertx vertx;
    private final Context context;
    private final WarmConnectionPool pool;
    private final ContinueHandshake handshake;
    private final List<Long> timerIds = new ArrayList<>();
    private final AtomicInteger unwrittenRequestCount = new AtomicInteger();
    /** The submissions whose body awaits a status 100. They stop the pulls, like any other unwritten batch. */
    private final AtomicInteger handshakeCount = new AtomicInteger();

    /** Only the I/O thread writes it. */
    private volatile StatedAccount statedAccount = new StatedAccount(null, 0);

    ProviderHttpClient(BankProviderConfig config, ProviderLimits limits, RequestPacer pacer) {
        String scheme = config.url().getScheme();
        checkArgument(
                ("http".equals(scheme) || "https".equals(scheme))
                        && config.url().getHost() != null,
                "The provider URL must be http://HOST or https://HOST, was %s",
                config.url());
        this.config = config;
        this.limits = limits;
        this.pacer = pacer;
        this.vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(WORKER_THREAD_COUNT)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        this.context = vertx.getOrCreateContext();
        try {
            this.pool = new WarmConnectionPool(vertx, ConnectOptions.createOptions(vertx, config));
        } catch (IllegalArgumentException e) {
            Future<Void> _ = vertx.close();
            throw e;
        }
        this.handshake = new ContinueHandshake(vertx, pool::discardIdleConnections);
        schedulePeriodic(REPLENISH_INTERVAL_MS, () -> {
            pool.setTestsConnections(handshake.isRequired());
            pool.replenish();
        });
    }

    /** Runs {@code task} on the I/O thread, at once and then every {@code intervalMs}, until {@link #close}. */
    private void schedulePeriodic(long intervalMs, Runnable task) {
        context.runOnContext(_ -> timerIds.add(vertx.setPeriodic(0, intervalMs, _ -> task.run())));
    }

    <T> Future<T> executeBlocking(Callable<T> work) {
        return context.executeBlocking(work, false);
    }

    /** Returns why no connection could be opened, or an empty string. */
    String getConnectFailure() {
        return pool.hasIdleConnection() ? "" : pool.getLastFailure();
    }

    boolean canWriteNow() {
        return pool.hasIdleConnection()
                && !pacer.isPaused()
                && unwrittenRequestCount.get() < MAX_UNWRITTEN_REQUESTS
                && handshakeCount.get() == 0;
    }

    /** Sends a request for which the gateway has taken no permit, once the rate limit allows it. */
    <T> Future<T> sendWithoutPermit(Supplier<Future<T>> sendRequest) {
        long delayMs = pacer.reserveDelayMs();
        return waitForConnection(delayMs, MAX_CONNECTION_WAITS).compose(_ -> sendRequest.get());
    }

    /** As {@link #sendWithoutPermit}, after {@code delayMs}, which is positive. */
    <T> Future<T> sendLater(long delayMs, Supplier<Future<T>> sendRequest) {
        return vertx.timer(delayMs).compose(_ -> sendWithoutPermit(sendRequest));
    }

    /** The previous reply may have closed the last idle connection. */
    private Future<Void> waitForConnection(long delayMs, int remainingWaitCount) {
        Future<Void> delay = delayMs == 0 ? Future.succeededFuture() : vertx.timer(delayMs);
        return delay.compose(_ -> pool.hasIdleConnection() || remainingWaitCount == 0
                ? Future.succeededFuture()
                : waitForConnection(REPLENISH_INTERVAL_MS, remainingWaitCount - 1));
    }

    Future<Reply> sendGet(String path, AdaptiveTimeout timeout, int maxReplyBytes) {
        return sendRead(
                createOptions(HttpMethod.GET, path),
                () -> new byte[0],
                timeout,
                maxReplyBytes,
                reply -> Future.succeededFuture(new Decoded<>(reply, true)));
    }

    <T> Future<T> sendLookup(
            List<String> idempotencyKeys,
            String cursor,
            AdaptiveTimeout timeout,
            int maxReplyBytes,
            ReplyDecoder<T> decoder) {
        return sendRead(
                createOptions(HttpMethod.POST, "/v1/receipts/lookup"),
                () -> ProviderJson.encodeLookup(idempotencyKeys, cursor),
                timeout,
                maxReplyBytes,
                decoder);
    }

    /** A connection that has not just carried a reply may be dead, so there the body waits for a status 100. */
    <T> Future<T> sendSubmission(
            List<ByteString> bodies,
            long systemDeadlineNanos,
            BooleanSupplier isBeforeDeadline,
            int maxReplyBytes,
            AsyncWriteGate gate,
            ReplyDecoder<T> decoder) {
        Optional<IdleConnection> idle = pool.acquireNewest();
        boolean usesHandshake =
                handshake.isEnabled() && idle.isPresent() && !idle.get().hasRecentReply();
        Promise<Void> handshakeEnded = Promise.promise();
        if (usesHandshake) {
            handshakeCount.incrementAndGet();
            Future<Void> _ = handshakeEnded.future().onComplete(_ -> handshakeCount.decrementAndGet());
        }
        ProviderExchange exchange = new ProviderExchange(isBeforeDeadline, maxReplyBytes);
        RequestOptions options = createOptions(HttpMethod.POST, "/v1/submissions")
                .putHeader("Payout-Count", Integer.toString(bodies.size()));
        // On the I/O thread, the encoding would delay another request between its grant and its write.
        Future<Buffer> encoded = executeBlocking(() -> ProviderJson.encodeSubmission(bodies, config.sendsMetadata()));
        Future<Void> _ = exchange.getWriteEnded().onComplete(_ -> gate.reportWritten());
        Future<T> result = startExchange(
                idle,
                exchange,
                options,
                SUBMIT_TIMEOUT_MS,
                decoder,
                request -> encoded.compose(body -> {
                    Future<Void> connectionTested = usesHandshake
                            ? handshake.writeHeaders(request, body.length(), systemDeadlineNanos)
                            : Future.succeededFuture();
                    Future<Void> permission = connectionTested
                            .andThen(_ -> handshakeEnded.tryComplete())
                            .compose(_ -> gate.requestPermission(context));
                    return exchange.run(request, body, permission);
                }));
        return result.andThen(_ -> handshakeEnded.tryComplete());
    }

    private <T> Future<T> sendRead(
            RequestOptions options,
            Supplier<byte[]> encodeBody,
            AdaptiveTimeout timeout,
            int maxReplyBytes,
            ReplyDecoder<T> decoder) {
        ProviderExchange exchange = new ProviderExchange(() -> true, maxReplyBytes);
        long startNanos = System.nanoTime();
        return startExchange(
                        pool.acquireOldest(),
                        exchange,
                        options,
                        timeout.getTimeoutMs(),
                        decoder,
                        request -> exchange.run(request, Buffer.buffer(encodeBody.get()), Future.succeededFuture()))
                .andThen(_ -> timeout.recordDuration(TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos)));
    }

    StatedAccount getStatedAccount() {
        return statedAccount;
    }

    private void recordAccount(Reply reply) {
        StatedAccount previous = statedAccount;
        String id = Strings.nullToEmpty(reply.headers().get("Bank-Account-Id"));
        statedAccount = new StatedAccount(
                id, previous.changeCount() + (previous.id() == null || id.equals(previous.id()) ? 0 : 1));
    }

    private void recordReply(Reply reply, RequestOptions options) {
        pool.recordReply();
        limits.updateLimits(reply, 0);
        // The caller obeys the throttling of the log, which may have a quota of its own.
        boolean throttlesLog = reply.status() == ProviderExchange.STATUS_THROTTLED
                && options.getURI().contains(LOG_PATH);
        if (reply.status() != ProviderExchange.STATUS_OK && !throttlesLog) {
            pacer.pauseRequests(reply.getRetryAfterMs(), "The provider sent Retry-After with " + reply.describeError());
        }
    }

    /** Calls {@code runExchange} on the I/O thread, and then releases or discards the connection. */
    private <T> Future<T> startExchange(
            Optional<IdleConnection> idle,
            ProviderExchange exchange,
            RequestOptions options,
            long timeoutMs,
            ReplyDecoder<T> decoder,
            Function<HttpClientRequest, Future<?>> runExchange) {
        Future<Decoded<T>> decoded = exchange.getResult().compose(reply -> {
            recordReply(reply, options);
            // A load balancer may answer for the limits.
            if (reply.status() == ProviderExchange.STATUS_OK
                    && !options.getURI().endsWith(LIMITS_PATH)) {
                recordAccount(reply);
            }
            return decoder.decodeReply(reply);
        });
        if (idle.isEmpty()) {
            exchange.fail(new IOException("No provider connection is idle"));
            return decoded.map(Decoded::value);
        }
        pacer.recordRequest();
        HttpClientConnection connection = idle.get().connection();
        unwrittenRequestCount.incrementAndGet();
        context.runOnContext(_ -> {
            unwrittenRequestCount.decrementAndGet();
            if (exchange.isPastDeadline()) {
                pool.releaseUnused(idle.get());
                exchange.fail(new TimeoutException("The send deadline has passed"));
                return;
            }
            pool.replenish();
            long timerId = vertx.setTimer(timeoutMs, _ -> {
                exchange.fail(new TimeoutException("No reply within timeoutMs=" + timeoutMs));
                pool.discard(connection);
            });
            Future<?> _ = connection
                    .request(options)
                    .compose(request -> runExchange.apply(request).mapEmpty())
                    .onFailure(exchange::fail)
                    .compose(_ -> decoded)
                    .onComplete(result -> {
                        vertx.cancelTimer(timerId);
                        if (result.succeeded()
                                && result.result().matchesRequest()
                                && !exchange.getResult().result().closesConnection()) {
                            pool.releaseAfterReply(connection);
                        } else {
                            pool.discard(connection);
                        }
                    });
        });
        return decoded.map(Decoded::value);
    }

    private RequestOptions createOptions(HttpMethod method, String path) {
        return new RequestOptions()
                .setMethod(method)
                .setURI(config.url().getRawPath().replaceAll("/$", "") + path)
                .setFollowRedirects(false)
                .putHeader("Authorization", "Bearer " + config.token())
                // Decompression would delay other requests on the I/O thread. A reply that is compressed anyway is
                // decoded.
                .putHeader("Accept-Encoding", "identity")
                .putHeader("Content-Type", "application/json");
    }

    void close() {
        CompletableFuture.runAsync(
                        () -> timerIds.forEach(vertx::cancelTimer), task -> context.runOnContext(_ -> task.run()))
                .join();
        vertx.close().toCompletionStage().toCompletableFuture().join();
    }
}
