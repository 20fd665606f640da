package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends one event loop's requests to the routers. It avoids a router for a while after a transport failure. */
final class RouterClient {
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final byte[] NO_BODY = new byte[0];

    private final List<ConnectionPool> pools;
    private final List<ShardBulkhead> bulkheads;
    private final List<String> commonHeaders;
    private final long[] failureNanos;

    RouterClient(
            Worker worker,
            ClusterEndpoints endpoints,
            SslContext sslContext,
            int shardCount,
            int maxConnections,
            Duration timeout) {
        this.pools = endpoints.apiUrls().stream()
                .map(url -> new ConnectionPool(worker, url, sslContext, maxConnections, timeout))
                .toList();
        this.bulkheads = pools.stream()
                .map(_ -> new ShardBulkhead(worker, shardCount, maxConnections))
                .toList();
        this.commonHeaders = endpoints.apiUrls().stream()
                .map(url ->
                        "Host: " + url.getAuthority() + "\r\nAuthorization: Bearer " + endpoints.clientToken() + "\r\n")
                .toList();
        this.failureNanos = new long[pools.size()];
        Arrays.fill(failureNanos, System.nanoTime() - AVOIDANCE_NANOS);
    }

    /**
     * Sends a GET, or a POST of {@code body}, to the first router from {@code routerOffset} that has not just failed.
     *
     * @param shards the distinct shards for which the reply waits
     */
    void send(
            int routerOffset,
            List<Integer> shards,
            String uri,
            @Nullable String token,
            @Nullable Object body,
            Consumer<Reply> callback) {
        int routerIndex = selectRouter(routerOffset);
        byte[] bodyBytes = body == null ? NO_BODY : encodeBody(body);
        String head = (body == null ? "GET " : "POST ") + uri + " HTTP/1.1\r\n" + commonHeaders.get(routerIndex)
                + (token == null ? "" : ConnectionPool.SESSION_TOKEN + ": " + token + "\r\n")
                + (body == null ? "" : "Content-Type: application/json\r\nContent-Length: " + bodyBytes.length + "\r\n")
                + "\r\n";
        Consumer<Consumer<Reply>> send = onReply -> pools.get(routerIndex).send(head, bodyBytes, reply -> {
            if (reply.getStatus() == 0) {
                failureNanos[routerIndex] = System.nanoTime();
            }
            onReply.accept(reply);
        });
        bulkheads.get(routerIndex).submitRequest(shards, send, callback);
    }

    private int selectRouter(int routerOffset) {
        long nowNanos = System.nanoTime();
        for (int step = 0; step < pools.size(); step++) {
            int index = (routerOffset + step) % pools.size();
            if (nowNanos - failureNanos[index] >= AVOIDANCE_NANOS) {
                return index;
            }
        }
        return routerOffset % pools.size();
    }

    private static byte[] encodeBody(Object body) {
        try {
            return ApiModel.JSON.writeValueAsBytes(body);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
