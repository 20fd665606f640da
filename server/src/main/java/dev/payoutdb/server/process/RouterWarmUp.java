package dev.payoutdb.server.process;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.util.concurrent.Uninterruptibles;
import com.sun.management.HotSpotDiagnosticMXBean;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.Topology;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.SharedConnections;
import dev.payoutdb.server.router.api.ApiConfig;
import dev.payoutdb.server.router.api.ApiServer;
import dev.payoutdb.server.router.api.health.HealthMonitor;
import dev.payoutdb.server.router.api.warmup.StubNodes;
import dev.payoutdb.server.router.api.warmup.WarmUpSession;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.Role;
import dev.payoutdb.server.transport.NettyEventLoop;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpClient;
import io.vertx.core.http.HttpClientOptions;
import io.vertx.core.http.PoolOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.OpenSSLEngineOptions;
import io.vertx.core.net.PemKeyCertOptions;
import io.vertx.core.net.PemTrustOptions;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gets a router's request path compiled before clients need it: after a restart under load, or when an idle router gets a lost
 * region's traffic. A second API server, with its own thread, loopback port, credential and metrics, serves requests from
 * {@link StubNodes}. It has no connection to the cluster. See journal/warm-up.md.
 */
final class RouterWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(RouterWarmUp.class);
    private static final String HOST = "127.0.0.1";
    private static final int SESSION_COUNT = 32;
    private static final long TIMEOUT_SECONDS = 120;

    private final Topology topology;
    private final String routerName;
    private final @Nullable PemKeyCertOptions tls;
    private final LongSupplier realRequestCount;
    private final SplittableRandom random = new SplittableRandom(1);
    private final CompletableFuture<Boolean> finished = new CompletableFuture<>();
    private long requestCount;

    /** Clients' requests, which {@code realRequestCount} counts, shorten the warm-up by their number. */
    RouterWarmUp(Topology topology, String routerName, @Nullable PemKeyCertOptions tls, LongSupplier realRequestCount) {
        this.topology = topology;
        this.routerName = routerName;
        this.tls = tls;
        this.realRequestCount = realRequestCount;
    }

    /** Starts the warm-up, and waits for it for at most {@code router_warm_up_wait_ms}. The rest runs beside the clients. */
    void startAndWait(Supplier<Vertx> vertxFactory) {
        if (topology.getSetting(Setting.ROUTER_WARM_UP_REQUESTS) == 0 || !hasOptimizingCompiler()) {
            return;
        }
        Thread thread = Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            long startNanos = System.nanoTime();
            try {
                long sentCount = run(vertxFactory.get());
                LOG.info(
                        "Warmed up: requestCount={} durationMs={}",
                        sentCount,
                        (System.nanoTime() - startNanos) / 1_000_000);
            } catch (IOException | RuntimeException e) {
                LOG.warn("The warm-up failed, so the first requests will be slow: {}", e.toString());
            }
        });
        Uninterruptibles.joinUninterruptibly(
                thread, Duration.ofMillis(topology.getSetting(Setting.ROUTER_WARM_UP_WAIT_MS)));
    }

    static boolean hasOptimizingCompiler() {
        HotSpotDiagnosticMXBean jvm = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        return jvm.getVMOption("TieredStopAtLevel").getValue().equals("4");
    }

    /** Runs the whole warm-up on {@code vertx}, closes that, and returns the number of requests. */
    long run(Vertx vertx) throws IOException {
        try {
            Path directory = Files.createTempDirectory("payoutdb-warm-up-");
            try {
                serveRequests(vertx, new CredentialFile(directory.resolve("credentials.json")));
            } finally {
                vertx.close().await();
                MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
            }
        } finally {
            vertx.close().await();
        }
        return requestCount;
    }

    private void serveRequests(Vertx vertx, CredentialFile credentials) throws IOException {
        String bearerToken = credentials.add("warm-up", Role.CLIENT);
        ContextInternal context = ((VertxInternal) vertx).createEventLoopContext();
        NettyEventLoop loop =
                new NettyEventLoop(context.nettyEventLoop(), Runnable::run, finished::completeExceptionally);
        Environment environment = new Environment(
                routerName,
                loop,
                new StubNodes(topology, loop, random),
                random,
                () -> topology,
                new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
        ApiServer api = new ApiServer(vertx, new ApiConfig(HOST, 0, tls, credentials), environment.metrics());
        context.exceptionHandler(finished::completeExceptionally).runOnContext(_ -> {
            SharedConnections connections =
                    new SharedConnections(List.of(environment), () -> requestCount % 1_000 < 100);
            Router router = new Router(environment.withNetwork(connections.getNetwork(0)));
            router.start();
            api.listen(environment, router, new HealthMonitor(environment, router, ""))
                    .onComplete(port -> startSessions(vertx, port, bearerToken), finished::completeExceptionally);
        });
        try {
            finished.orTimeout(TIMEOUT_SECONDS, TimeUnit.SECONDS).join();
        } finally {
            api.stopCredentialReloads();
            loop.stop();
        }
    }

    private void startSessions(Vertx vertx, int port, String bearerToken) {
        HttpClientOptions options = new HttpClientOptions().setDefaultHost(HOST).setDefaultPort(port);
        if (tls != null) {
            // The router's own certificate is the only trusted one, and need not name the loopback address.
            options.setSsl(true)
                    .setVerifyHost(false)
                    .setTrustOptions(new PemTrustOptions().addCertPath(tls.getCertPath()));
            if (OpenSSLEngineOptions.isAvailable()) {
                options.setSslEngineOptions(new OpenSSLEngineOptions());
            }
        }
        HttpClient client = vertx.createHttpClient(options, new PoolOptions().setHttp1MaxSize(SESSION_COUNT));
        for (int index = 0; index < SESSION_COUNT; index++) {
            sendNextRequest(new WarmUpSession(client, bearerToken, random));
        }
    }

    private void sendNextRequest(WarmUpSession session) {
        if (finished.isDone()
                || requestCount + realRequestCount.getAsLong()
                        >= topology.getSetting(Setting.ROUTER_WARM_UP_REQUESTS)) {
            finished.complete(true);
            return;
        }
        requestCount++;
        session.sendRandomRequest()
                .onComplete(
                        status -> {
                            if (status < 300 || status == 404 || status == 503) {
                                sendNextRequest(session);
                            } else {
                                finished.completeExceptionally(
                                        new IllegalStateException("A request got status=" + status));
                            }
                        },
                        finished::completeExceptionally);
    }
}
