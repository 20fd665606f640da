package dev.payoutdb.testbed.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.payoutdb.testbed.cluster.Polling;
import dev.payoutdb.testbed.history.ClusterEndpoints;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpServerRequest;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class ConnectionPoolTest {
    private static final int CONNECTION_COUNT = 4_000;
    private static final int REQUESTS_PER_STEP = 100;

    private final BlockingQueue<HttpServerRequest> requests = new LinkedBlockingQueue<>();
    private final AtomicInteger openConnectionCount = new AtomicInteger();

    @Test
    @Timeout(60)
    void sendsRequestAfterThousandsOfIdleConnectionsHaveClosed() throws Exception {
        Vertx vertx = Vertx.vertx();
        HttpServer server = vertx.createHttpServer(new HttpServerOptions().setAcceptBacklog(REQUESTS_PER_STEP))
                .connectionHandler(connection -> {
                    openConnectionCount.incrementAndGet();
                    connection.closeHandler(_ -> openConnectionCount.decrementAndGet());
                })
                .requestHandler(requests::add)
                .listen(0, "127.0.0.1")
                .await();
        URI url = URI.create("http://127.0.0.1:" + server.actualPort());
        try (Worker worker = new Worker(
                new ClusterEndpoints(List.of(url), "", "", url, "", null),
                1,
                CONNECTION_COUNT,
                LoadGenerator.Options.DEFAULT.readTimeout(),
                _ -> {})) {
            List<CompletableFuture<Reply>> replies = new ArrayList<>();
            List<HttpServerRequest> heldRequests = new ArrayList<>();
            while (replies.size() < CONNECTION_COUNT) {
                for (int index = 0; index < REQUESTS_PER_STEP; index++) {
                    replies.add(sendRequest(worker));
                }
                while (heldRequests.size() < replies.size()) {
                    heldRequests.add(requests.take());
                }
            }
            heldRequests.forEach(request -> request.response().end());
            replies.forEach(CompletableFuture::join);
            heldRequests.forEach(request -> request.connection().close());
            Polling.waitUntil(
                    "the connections to close",
                    Duration.ofSeconds(30),
                    Duration.ofMillis(200),
                    () -> openConnectionCount.get() == 0);
            awaitCloseEvents(worker);

            CompletableFuture<Reply> reply = sendRequest(worker);
            requests.take().response().end();

            assertThat(reply.get().getStatus()).isEqualTo(200);
        } finally {
            vertx.close().await();
        }
    }

    /** The pool never resends, so its event loop must first read every close. It polls a limited number of sockets between two timers. */
    private static void awaitCloseEvents(Worker worker) throws Exception {
        for (int count = 0; count < CONNECTION_COUNT; count += REQUESTS_PER_STEP) {
            CompletableFuture<Boolean> timer = new CompletableFuture<>();
            worker.execute(() -> {
                var _ = worker.scheduleCancellable(1_000, () -> timer.complete(true));
            });
            timer.get();
        }
    }

    private static CompletableFuture<Reply> sendRequest(Worker worker) {
        CompletableFuture<Reply> reply = new CompletableFuture<>();
        worker.execute(() -> worker.getWriteClient().send(0, List.of(0), "/", null, null, reply::complete));
        return reply;
    }
}
