package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ApiModel;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends one event loop's requests to the routers. After a transport failure, a router gets one request a second until it answers. A request that could not be written goes to the next router. */
final class RouterClient {
    private static final long AVOIDANCE_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final byte[] NO_BODY = new byte[0];

    @SuppressWarnings("ArrayRecordComponent") // It is neither compared nor changed.
    private record Request(
            List<Integer> shards, String requestLine, String headers, byte[] body, Consumer<Reply> callback) {}

    private final List<ConnectionPool> pools;
    private final List<ShardBulkhead> bulkheads;
    private final List<String> commonHeaders;
    private final boolean[] failed;
    private final long[] nextTrialNanos;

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
        this.failed = new boolean[pools.size()];
        this.nextTrialNanos = new long[pools.size()];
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
        byte[] bodyBytes = body == null ? NO_BODY : encodeBody(body);
        String requestLine = (body == null ? "GET " : "POST ") + uri + " HTTP/1.1\r\n";
        String headers = (token == null ? "" : ConnectionPool.SESSION_TOKEN + ": " + token + "\r\n")
                + (body == null ? "" : "Content-Type: application/json\r\nContent-Length: " + bodyBytes.length + "\r\n")
                + "\r\n";
        sendRequest(new Request(shards, requestLine, headers, bodyBytes, callback), routerOffset, pools.size() - 1);
    }

    private void sendRequest(Request request, int routerOffset, int otherRouterCount) {
        int index = selectRouter(routerOffset);
        String head = request.requestLine() + commonHeaders.get(index) + request.headers();
        Consumer<Consumer<Reply>> send = onReply -> pools.get(index).send(head, request.body(), reply -> {
            failed[index] = reply.getStatus() == 0;
            if (failed[index]) {
                nextTrialNanos[index] = System.nanoTime() + AVOIDANCE_NANOS;
            }
            onReply.accept(reply);
        });
        bulkheads.get(index).submitRequest(request.shards(), send, reply -> {
            if (reply.equals(Reply.UNSENT) && otherRouterCount > 0) {
                sendRequest(request, index + 1, otherRouterCount - 1);
            } else {
                request.callback().accept(reply);
            }
        });
    }

    private int selectRouter(int routerOffset) {
        for (int step = 0; step < pools.size(); step++) {
            int index = (routerOffset + step) % pools.size();
            if (!failed[index]) {
                return index;
            }
            if (System.nanoTime() - nextTrialNanos[index] >= 0) {
                nextTrialNanos[index] = System.nanoTime() + AVOIDANCE_NANOS;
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
