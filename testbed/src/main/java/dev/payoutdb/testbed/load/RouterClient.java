package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ApiModel.Problem;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import io.vertx.core.Vertx;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.HttpMethod;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.http.RequestOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One event loop's pool of connections to the routers. It avoids a router for a while after a transport failure. */
final class RouterClient {
    static final String SESSION_TOKEN = "Session-Token";

    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final int POOL_TIMEOUT_MS = 10_000;
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final HttpClient client;
    private final List<URI> urls;
    private final String authorization;
    private final long timeoutMs;
    private final long[] failureNanos;

    /** A reply, or a transport failure, which has the status 0. */
    record Reply(int status, @Nullable String token, String servedBy, Buffer body) {
        boolean isSuccess() {
            return status == 200 || status == 201;
        }

        <T> T parseBody(Class<T> type) {
            try {
                return ApiModel.JSON.readValue(body.getBytes(), type);
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "a reply with status=%d is not a %s".formatted(status, type.getSimpleName()), e);
            }
        }

        Problem parseProblem() {
            return status == 0 ? new Problem(0, "no_reply", "unknown") : parseBody(Problem.class);
        }
    }

    RouterClient(Vertx vertx, ClusterEndpoints endpoints, int maxConnections, Duration timeout) {
        HttpClientOptions options =
                new HttpClientOptions().setConnectTimeout(CONNECT_TIMEOUT_MS).setKeepAliveTimeout(20);
        if (endpoints.caFile() != null) {
            options.setTrustOptions(
                    new PemTrustOptions().addCertPath(endpoints.caFile().toString()));
        }
        this.client = vertx.httpClientBuilder()
                .with(options)
                .with(new PoolOptions().setHttp1MaxSize(maxConnections))
                // A reset fails the connection's request. Without a handler, Vert.x would also log it.
                .withConnectHandler(connection -> connection.exceptionHandler(_ -> {}))
                .build();
        this.urls = endpoints.apiUrls();
        this.authorization = "Bearer " + endpoints.clientToken();
        this.timeoutMs = timeout.toMillis();
        this.failureNanos = new long[urls.size()];
        Arrays.fill(failureNanos, System.nanoTime() - AVOIDANCE_NANOS);
    }

    /** Sends a GET, or a POST of {@code body}, to the first router from {@code routerOffset} that has not just failed. */
    void send(int routerOffset, String uri, @Nullable String token, @Nullable Object body, Consumer<Reply> callback) {
        int routerIndex = selectRouter(routerOffset);
        URI url = urls.get(routerIndex);
        boolean secure = url.getScheme().equals("https");
        RequestOptions options = new RequestOptions()
                .setMethod(body == null ? HttpMethod.GET : HttpMethod.POST)
                .setHost(url.getHost())
                .setPort(url.getPort() >= 0 ? url.getPort() : (secure ? 443 : 80))
                .setSsl(secure)
                .setURI(uri)
                .setConnectTimeout(POOL_TIMEOUT_MS)
                .setIdleTimeout(timeoutMs);
        client.request(options)
                .compose(request -> {
                    request.putHeader("Authorization", authorization);
                    if (token != null) {
                        request.putHeader(SESSION_TOKEN, token);
                    }
                    return (body == null
                                    ? request.send()
                                    : request.putHeader("Content-Type", "application/json")
                                            .send(encodeBody(body)))
                            .compose(response -> response.body()
                                    .map(bytes -> new Reply(
                                            response.statusCode(),
                                            response.getHeader(SESSION_TOKEN),
                                            Objects.requireNonNullElse(response.getHeader("Served-By"), ""),
                                            bytes)));
                })
                .onComplete(callback::accept, _ -> {
                    failureNanos[routerIndex] = System.nanoTime();
                    callback.accept(new Reply(0, null, "", Buffer.buffer(0)));
                });
    }

    private int selectRouter(int routerOffset) {
        long nowNanos = System.nanoTime();
        for (int step = 0; step < urls.size(); step++) {
            int index = (routerOffset + step) % urls.size();
            if (nowNanos - failureNanos[index] >= AVOIDANCE_NANOS) {
                return index;
            }
        }
        return routerOffset % urls.size();
    }

    private static Buffer encodeBody(Object body) {
        try {
            return Buffer.buffer(ApiModel.JSON.writeValueAsBytes(body));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
