package dev.payoutdb.server.gateway.http;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import dev.payoutdb.server.gateway.BankProviderConfig;
import dev.payoutdb.server.gateway.http.ProviderExchange.Reply;
import dev.payoutdb.server.gateway.http.WarmConnectionPool.IdleConnection;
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
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Writes each request once, to a connection that is already open. The Vert.x client has no retry, and repeats a request
 * only to follow a redirect, which is disabled. Thread-safe.
 */
final class ProviderHttpClient {
    private static final long SUBMIT_TIMEOUT_MS = 30_000;
    private static final long REPLENISH_INTERVAL_MS = 100;
    private static final int WORKER_THREAD_COUNT = 4;
    /** Bounds the queue of the I/O thread, where a request would age toward its deadline unseen by the gateway. */
    private static final int MAX_UNWRITTEN_REQUESTS = 4;

    private final BankProviderConfig config;
    private final Vertx vertx;
    private final Context context;
    private final WarmConnectionPool pool;
    private final ContinueHandshake handshake;
    private final List<Long> timerIds = new ArrayList<>();
    private final AtomicInteger unwrittenRequestCount = new AtomicInteger();
    /** The submissions whose body awaits a status 100. They stop the pulls, like any other unwritten batch. */
    private final AtomicInteger handshakeCount = new AtomicInteger();

    ProviderHttpClient(BankProviderConfig config) {
        String scheme = config.url().getScheme();
        checkArgument(
                ("http".equals(scheme) || "https".equals(scheme))
                        && config.url().getHost() != null,
                "The provider URL must be http://HOST or https://HOST, was %s",
                config.url());
        this.config = config;
        this.vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(WORKER_THREAD_COUNT)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        this.context = vertx.getOrCreateContext();
        this.pool = new WarmConnectionPool(vertx, config.url());
        this.handshake = new ContinueHandshake(vertx);
        schedulePeriodic(REPLENISH_INTERVAL_MS, pool::replenish);
    }

    /** Runs {@code task} on the I/O thread, at once and then every {@code intervalMs}, until {@link #close}. */
    void schedulePeriodic(long intervalMs, Runnable task) {
        context.runOnContext(_ -> timerIds.add(vertx.setPeriodic(0, intervalMs, _ -> task.run())));
    }

    <T> Future<T> executeBlocking(Callable<T> work) {
        return context.executeBlocking(work, false);
    }

    boolean hasIdleConnection() {
        return pool.hasIdleConnection();
    }

    boolean canWriteNow() {
        return hasIdleConnection() && unwrittenRequestCount.get() < MAX_UNWRITTEN_REQUESTS && handshakeCount.get() == 0;
    }

    Future<Reply> sendGet(String path, long timeoutMs, int maxReplyBytes) {
        return sendRead(createOptions(HttpMethod.GET, path), () -> new byte[0], timeoutMs, maxReplyBytes);
    }

    Future<Reply> sendLookup(List<String> idempotencyKeys, long timeoutMs, int maxReplyBytes) {
        return sendRead(
                createOptions(HttpMethod.POST, "/v1/receipts/lookup"),
                () -> ProviderJson.encodeLookup(idempotencyKeys),
                timeoutMs,
                maxReplyBytes);
    }

    /** A connection that has not just carried a reply may be dead, so there the body waits for a status 100. */
    Future<Reply> sendSubmission(
            List<ByteString> bodies, long systemDeadlineNanos, int maxReplyBytes, AsyncWriteGate gate) {
        Optional<IdleConnection> idle = pool.acquireNewest();
        boolean usesHandshake =
                handshake.isEnabled() && idle.isPresent() && !idle.get().hasRecentReply();
        Promise<Void> handshakeEnded = Promise.promise();
        if (usesHandshake) {
            handshakeCount.incrementAndGet();
            Future<Void> _ = handshakeEnded.future().onComplete(_ -> handshakeCount.decrementAndGet());
        }
        ProviderExchange exchange =
                new ProviderExchange(() -> System.nanoTime() - systemDeadlineNanos < 0, maxReplyBytes);
        RequestOptions options = createOptions(HttpMethod.POST, "/v1/submissions")
                .putHeader("Payout-Count", Integer.toString(bodies.size()));
        // On the I/O thread, the encoding would delay another request between its grant and its write.
        Future<Buffer> encoded = executeBlocking(() -> Buffer.buffer(ProviderJson.encodeSubmission(bodies)));
        Future<Void> _ = exchange.getWriteEnded().onComplete(_ -> gate.reportWritten());
        startExchange(
                idle,
                exchange,
                options,
                SUBMIT_TIMEOUT_MS,
                request -> encoded.compose(body -> {
                    Future<Void> connectionTested = usesHandshake
                            ? handshake.writeHeaders(request, body.length(), systemDeadlineNanos)
                            : Future.succeededFuture();
                    Future<Void> permission = connectionTested
                            .andThen(_ -> handshakeEnded.tryComplete())
                            .compose(_ -> gate.requestPermission(context));
                    return exchange.run(request, body, permission);
                }));
        return exchange.getResult().andThen(_ -> handshakeEnded.tryComplete());
    }

    private Future<Reply> sendRead(
            RequestOptions options, Supplier<byte[]> encodeBody, long timeoutMs, int maxReplyBytes) {
        ProviderExchange exchange = new ProviderExchange(() -> true, maxReplyBytes);
        startExchange(
                pool.acquireOldest(),
                exchange,
                options,
                timeoutMs,
                request -> exchange.run(request, Buffer.buffer(encodeBody.get()), Future.succeededFuture()));
        return exchange.getResult();
    }

    /** Calls {@code runExchange} on the I/O thread, and then releases or discards the connection. */
    private void startExchange(
            Optional<IdleConnection> idle,
            ProviderExchange exchange,
            RequestOptions options,
            long timeoutMs,
            Function<HttpClientRequest, Future<?>> runExchange) {
        if (idle.isEmpty()) {
            exchange.fail(new IOException("No provider connection is idle"));
            return;
        }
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
                    .onComplete(result -> {
                        vertx.cancelTimer(timerId);
                        if (result.succeeded()) {
                            pool.releaseAfterReply(connection);
                        } else {
                            exchange.fail(result.cause());
                            pool.discard(connection);
                        }
                    });
        });
    }

    private RequestOptions createOptions(HttpMethod method, String path) {
        return new RequestOptions()
                .setMethod(method)
                .setURI(config.url().getRawPath().replaceAll("/$", "") + path)
                .setFollowRedirects(false)
                .putHeader("Authorization", "Bearer " + config.token())
                .putHeader("Content-Type", "application/json");
    }

    void close() {
        CompletableFuture.runAsync(
                        () -> timerIds.forEach(vertx::cancelTimer), task -> context.runOnContext(_ -> task.run()))
                .join();
        vertx.close().toCompletionStage().toCompletableFuture().join();
    }
}
