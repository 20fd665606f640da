package dev.payoutdb.server.gateway;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.runtime.EventLoop;
import io.vertx.core.Context;
import io.vertx.core.Future;
import io.vertx.core.MultiMap;
import io.vertx.core.Promise;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.HttpClientRequest;
import io.vertx.core.http.HttpClientResponse;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.RequestOptions;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The adapter for the HTTP provider API of docs/bank-provider.md. Each request is written once, to a connection that is
 * already open. The Vert.x client has no retry, and repeats a request only to follow a redirect, which is disabled.
 */
public final class HttpBankProvider implements BankProvider {
    private static final Logger LOG = LoggerFactory.getLogger(HttpBankProvider.class);
    private static final long SUBMIT_TIMEOUT_MS = 30_000;
    private static final long READ_TIMEOUT_MS = 7_000;
    private static final long PROBE_INTERVAL_MS = 500;
    private static final long PROBE_TIMEOUT_MS = 3_000;
    private static final long REPLENISH_INTERVAL_MS = 100;
    private static final int LOG_PAGE_SIZE = 10_000;
    /** Keeps a page's receipts within one network message, and the scanner's cache within the heap. */
    private static final int MAX_LOG_PAGE_BYTES = 12 << 20;
    /** A page of this size is small enough also when every payout has the maximum size. */
    private static final int SMALL_LOG_PAGE_SIZE = 1_000;

    private static final int UNLIMITED_BYTES = Integer.MAX_VALUE;
    private static final int WORKER_THREAD_COUNT = 4;
    /** Bounds the queue of the I/O thread, where a request would age toward its deadline unseen by the gateway. */
    private static final int MAX_UNWRITTEN_REQUESTS = 4;

    private static final int STATUS_OK = 200;
    private static final int STATUS_TOO_LARGE = 413;
    private static final int STATUS_THROTTLED = 429;

    private record Reply(int status, MultiMap headers, Buffer body) {
        int getIntHeader(String name) {
            String value = headers.get(name);
            Integer number = value == null ? null : Ints.tryParse(value);
            return number == null ? 0 : Math.max(0, number);
        }

        long getRetryAfterMs() {
            return TimeUnit.SECONDS.toMillis(getIntHeader("Retry-After"));
        }
    }

    /** A failure before any byte of the request was passed to the connection. */
    private static final class NotWrittenException extends Exception {
        private static final long serialVersionUID = 1;

        NotWrittenException(String message) {
            super(message, null, false, false);
        }
    }

    private static final class ReplyTooLargeException extends Exception {
        private static final long serialVersionUID = 1;

        ReplyTooLargeException(int maxReplyBytes) {
            super("The reply exceeds maxReplyBytes=" + maxReplyBytes, null, false, false);
        }
    }

    private final BankProviderConfig config;
    private final EventLoop loop;
    private final Vertx vertx;
    private final Context context;
    private final WarmConnectionPool pool;
    private final List<Long> timerIds = new ArrayList<>();
    private final AtomicInteger unwrittenRequestCount = new AtomicInteger();
    private volatile Limits limits;
    /** Whether the last page of the log showed receipts so large that the next page must be a small one. */
    private volatile boolean hasLargeReceipts;
    /** Whether the last probe was answered, with credentials that the provider accepted. */
    private volatile boolean healthy;
    /** The size that the provider last stated. Guarded by this. */
    private int statedRequestSize = Integer.MAX_VALUE;
    /** Half of a size that got a 413 although it was within the stated one, as under a byte limit. Guarded by this. */
    private int inferredRequestSize = Integer.MAX_VALUE;

    private boolean probing;
    private String lastProbeFailure = "";

    public HttpBankProvider(BankProviderConfig config, EventLoop loop) {
        String scheme = config.url().getScheme();
        checkArgument(
                ("http".equals(scheme) || "https".equals(scheme))
                        && config.url().getHost() != null,
                "The provider URL must be http://HOST or https://HOST, was %s",
                config.url());
        this.config = config;
        this.loop = loop;
        this.limits = config.limits();
        this.vertx = Vertx.vertx(new VertxOptions()
                .setEventLoopPoolSize(1)
                .setWorkerPoolSize(WORKER_THREAD_COUNT)
                .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)));
        this.context = vertx.getOrCreateContext();
        this.pool = new WarmConnectionPool(vertx, config.url());
        context.runOnContext(_ -> {
            timerIds.add(vertx.setPeriodic(0, REPLENISH_INTERVAL_MS, _ -> {
                pool.replenish();
                if (!healthy) {
                    probe();
                }
            }));
            timerIds.add(vertx.setPeriodic(PROBE_INTERVAL_MS, _ -> probe()));
        });
    }

    /** Registers this adapter under the name {@code http}. */
    public static final class Factory implements BankProviderFactory {
        @Override
        public String getName() {
            return BankProviderConfig.DEFAULT_ADAPTER;
        }

        @Override
        public BankProvider createProvider(BankProviderConfig config, EventLoop loop) {
            return new HttpBankProvider(config, loop);
        }
    }

    @Override
    public Limits getLimits() {
        return limits;
    }

    @Override
    public boolean isReady() {
        return healthy && pool.hasIdleConnection() && unwrittenRequestCount.get() < MAX_UNWRITTEN_REQUESTS;
    }

    @Override
    public void submit(List<ByteString> bodies, long deadlineNanos, Consumer<SubmitResult> onResult) {
        // The system clock is read first, so that a pause between the two readings can only shorten the deadline.
        long systemDeadlineNanos = System.nanoTime() + (deadlineNanos - loop.nanoTime());
        RequestOptions options = createOptions(HttpMethod.POST, "/v1/submissions")
                .putHeader("Payout-Count", Integer.toString(bodies.size()));
        Future<SubmitResult> result = exchange(
                        options,
                        () -> ProviderJson.encodeSubmission(bodies),
                        () -> System.nanoTime() - systemDeadlineNanos < 0,
                        SUBMIT_TIMEOUT_MS,
                        UNLIMITED_BYTES)
                .compose(reply -> {
                    if (reply.status() == STATUS_TOO_LARGE) {
                        updateLimits(reply, bodies.size());
                    } else if (reply.status() == STATUS_THROTTLED) {
                        updateLimits(reply, 0);
                    }
                    return decodeReply(reply, "receipts");
                })
                .map(read -> switch (read) {
                    case ReadResult.Page page -> new SubmitResult.Answered(page.receipts());
                    case ReadResult.Throttled throttled -> new SubmitResult.Throttled(throttled.retryAfterMs());
                    case ReadResult.Failed failed -> new SubmitResult.Unknown(failed.reason());
                });
        deliver(
                result.otherwise(error -> error instanceof NotWrittenException
                        ? new SubmitResult.NotWritten(String.valueOf(error.getMessage()))
                        : new SubmitResult.Unknown(error.toString())),
                onResult);
    }

    @Override
    public void lookUpReceipts(List<String> idempotencyKeys, Consumer<ReadResult> onResult) {
        RequestOptions options = createOptions(HttpMethod.POST, "/v1/receipts/lookup");
        deliverRead(
                exchange(
                        options,
                        () -> ProviderJson.encodeLookup(idempotencyKeys),
                        () -> true,
                        READ_TIMEOUT_MS,
                        UNLIMITED_BYTES),
                "receipts",
                onResult);
    }

    @Override
    public void readReceiptLog(String cursor, Consumer<ReadResult> onResult) {
        Future<Reply> reply = hasLargeReceipts
                ? fetchSmallLogPage(cursor)
                : fetchLogPage(cursor, LOG_PAGE_SIZE, MAX_LOG_PAGE_BYTES)
                        .recover(error -> error instanceof ReplyTooLargeException
                                ? fetchSmallLogPage(cursor)
                                : Future.failedFuture(error));
        deliverRead(reply, "data", onResult);
    }

    private Future<Reply> fetchSmallLogPage(String cursor) {
        hasLargeReceipts = true;
        return fetchLogPage(cursor, SMALL_LOG_PAGE_SIZE, UNLIMITED_BYTES).map(reply -> {
            if (reply.status() == STATUS_OK) {
                hasLargeReceipts = reply.body().length() > MAX_LOG_PAGE_BYTES / (LOG_PAGE_SIZE / SMALL_LOG_PAGE_SIZE);
            }
            return reply;
        });
    }

    private Future<Reply> fetchLogPage(String cursor, int pageSize, int maxReplyBytes) {
        String path = "/v1/receipts?limit=" + pageSize
                + (cursor.isEmpty() ? "" : "&cursor=" + URLEncoder.encode(cursor, StandardCharsets.UTF_8));
        return exchange(
                createOptions(HttpMethod.GET, path), () -> new byte[0], () -> true, READ_TIMEOUT_MS, maxReplyBytes);
    }

    @Override
    public void close() {
        healthy = false;
        CompletableFuture.runAsync(
                        () -> timerIds.forEach(vertx::cancelTimer), task -> context.runOnContext(_ -> task.run()))
                .join();
        vertx.close().toCompletionStage().toCompletableFuture().join();
    }

    private void deliverRead(Future<Reply> pendingReply, String listField, Consumer<ReadResult> onResult) {
        deliver(
                pendingReply
                        .compose(reply -> decodeReply(reply, listField))
                        .otherwise(error -> new ReadResult.Failed(error.toString())),
                onResult);
    }

    private <T> void deliver(Future<T> result, Consumer<T> onResult) {
        Future<T> _ = result.onSuccess(value -> loop.execute(() -> onResult.accept(value)));
    }

    private Future<ReadResult> decodeReply(Reply reply, String listField) {
        return switch (reply.status()) {
            case STATUS_OK ->
                context.executeBlocking(
                        () -> ProviderJson.decodeReceipts(reply.body().getBytes(), listField), false);
            case STATUS_THROTTLED -> Future.succeededFuture(new ReadResult.Throttled(reply.getRetryAfterMs()));
            default -> Future.succeededFuture(new ReadResult.Failed("HTTP status " + reply.status()));
        };
    }

    /** Finds out, without risking a payout, whether the provider answers and accepts the token, and what it allows. */
    private void probe() {
        if (probing || !pool.hasIdleConnection()) {
            return;
        }
        probing = true;
        Future<Reply> _ = exchange(
                        createOptions(HttpMethod.GET, "/v1/limits"),
                        () -> new byte[0],
                        () -> true,
                        PROBE_TIMEOUT_MS,
                        UNLIMITED_BYTES)
                .onComplete(result -> {
                    probing = false;
                    int status = result.succeeded() ? result.result().status() : 0;
                    // The endpoint is optional, so a 404 also shows that the provider is up.
                    boolean answered = status != 0 && status != 401 && status != 403 && status < 500;
                    if (status == STATUS_OK) {
                        updateLimits(result.result(), 0);
                    }
                    if (!answered) {
                        logProbeFailure(
                                result.succeeded()
                                        ? "HTTP status " + status
                                        : result.cause().toString());
                    }
                    healthy = answered;
                });
    }

    private void logProbeFailure(String reason) {
        if (healthy || !reason.equals(lastProbeFailure)) {
            LOG.warn("The provider is unavailable, so this gateway does not pull: {}", reason);
        }
        lastProbeFailure = reason;
    }

    /** Adopts the limits in the headers of {@code reply}. {@code rejectedSize} is the size that got a 413, or 0. */
    private synchronized void updateLimits(Reply reply, int rejectedSize) {
        Limits configured = config.limits();
        int headerSize = reply.getIntHeader("Max-Payouts-Per-Request");
        statedRequestSize = headerSize > 0 ? headerSize : statedRequestSize;
        if (rejectedSize > 0 && rejectedSize <= statedRequestSize) {
            inferredRequestSize = Math.clamp(rejectedSize / 2, 1, inferredRequestSize);
        }
        int statedRate = reply.getIntHeader("Max-Requests-Per-Second");
        int configuredRate = configured.maxRequestsPerSecond();
        limits = new Limits(
                Math.min(configured.maxPayoutsPerRequest(), Math.min(statedRequestSize, inferredRequestSize)),
                statedRate == 0 || configuredRate == 0
                        ? Math.max(statedRate, configuredRate)
                        : Math.min(statedRate, configuredRate));
    }

    /**
     * Performs one request. The result fails with {@link NotWrittenException} only if no byte was written.
     *
     * @param mayWrite checked immediately before the first byte
     */
    private Future<Reply> exchange(
            RequestOptions options,
            Callable<byte[]> encodeBody,
            BooleanSupplier mayWrite,
            long timeoutMs,
            int maxReplyBytes) {
        Optional<HttpClientConnection> acquired = pool.acquire();
        if (acquired.isEmpty()) {
            return Future.failedFuture(new NotWrittenException("No provider connection is idle"));
        }
        HttpClientConnection connection = acquired.get();
        Promise<Reply> reply = Promise.promise();
        unwrittenRequestCount.incrementAndGet();
        context.runOnContext(_ -> {
            unwrittenRequestCount.decrementAndGet();
            if (!mayWrite.getAsBoolean()) {
                pool.release(connection);
                reply.fail(new NotWrittenException("The send deadline has passed"));
                return;
            }
            pool.replenish();
            long timerId = vertx.setTimer(timeoutMs, _ -> {
                reply.tryFail(new TimeoutException("No reply within timeoutMs=" + timeoutMs));
                pool.discard(connection);
            });
            Future<?> _ = connection
                    .request(options)
                    .recover(error -> Future.failedFuture(new NotWrittenException(error.toString())))
                    .compose(request -> writeRequest(
                            request,
                            encodeBody,
                            () -> !reply.future().isComplete() && mayWrite.getAsBoolean(),
                            maxReplyBytes,
                            reply))
                    .onComplete(result -> {
                        vertx.cancelTimer(timerId);
                        if (result.succeeded()) {
                            pool.release(connection);
                        } else {
                            reply.tryFail(result.cause());
                            pool.discard(connection);
                        }
                    });
        });
        return reply.future();
    }

    /** Completes {@code reply}, and returns when both directions have ended and the connection can be reused. */
    private static Future<?> writeRequest(
            HttpClientRequest request,
            Callable<byte[]> encodeBody,
            BooleanSupplier mayWrite,
            int maxReplyBytes,
            Promise<Reply> reply) {
        // Without a handler, Vert.x also logs the error that fails the response.
        request.exceptionHandler(_ -> {});
        Buffer body;
        try {
            body = Buffer.buffer(encodeBody.call());
        } catch (Exception e) {
            return Future.failedFuture(new NotWrittenException("Cannot encode the request: " + e));
        }
        if (!mayWrite.getAsBoolean()) {
            return Future.failedFuture(new NotWrittenException("The send deadline has passed"));
        }

        Future<Void> written = body.length() == 0 ? request.end() : request.end(body);
        return request.response()
                .compose(response -> {
                    if (response.statusCode() == STATUS_THROTTLED) {
                        // The status line is the proof. The provider may close the connection right after it.
                        reply.tryComplete(new Reply(STATUS_THROTTLED, response.headers(), Buffer.buffer()));
                    }
                    return readBody(response, maxReplyBytes)
                            .map(content ->
                                    reply.tryComplete(new Reply(response.statusCode(), response.headers(), content)));
                })
                .compose(_ -> written);
    }

    /** Fails as soon as the body exceeds {@code maxReplyBytes}. The caller then discards the connection. */
    private static Future<Buffer> readBody(HttpClientResponse response, int maxReplyBytes) {
        if (maxReplyBytes == UNLIMITED_BYTES) {
            return response.body();
        }
        Promise<Buffer> result = Promise.promise();
        Buffer content = Buffer.buffer();
        response.handler(chunk -> {
            if (chunk.length() > maxReplyBytes - content.length()) {
                result.tryFail(new ReplyTooLargeException(maxReplyBytes));
            } else {
                content.appendBuffer(chunk);
            }
        });
        response.exceptionHandler(result::tryFail);
        response.endHandler(_ -> result.tryComplete(content));
        return result.future();
    }

    private RequestOptions createOptions(HttpMethod method, String path) {
        return new RequestOptions()
                .setMethod(method)
                .setURI(config.url().getRawPath().replaceAll("/$", "") + path)
                .setFollowRedirects(false)
                .putHeader("Authorization", "Bearer " + config.token())
                .putHeader("Content-Type", "application/json");
    }
}
