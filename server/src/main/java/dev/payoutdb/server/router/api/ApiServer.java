package dev.payoutdb.server.router.api;

import dev.payoutdb.core.proto.Severity;
import dev.payoutdb.core.runtime.Conditions;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.api.health.HealthMonitor;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.BufferBudget;
import dev.payoutdb.server.router.api.http.ConnectionGuard;
import dev.payoutdb.server.router.api.http.ConnectionLimit;
import dev.payoutdb.server.router.api.http.Dispatcher;
import dev.payoutdb.server.router.api.http.StaticFiles;
import dev.payoutdb.server.router.api.operator.IncidentIndex;
import dev.payoutdb.server.security.Authenticator;
import io.micrometer.core.instrument.MeterRegistry;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.http.HttpServer;
import io.vertx.core.http.HttpServerOptions;
import io.vertx.core.http.HttpVersion;
import io.vertx.core.net.OpenSSLEngineOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The HTTP API of one router process. Each event loop listens on the same port with its own {@link Router}, so a
 * request is parsed, routed and answered on one thread.
 */
public final class ApiServer {
    private static final Logger LOG = LoggerFactory.getLogger(ApiServer.class);
    private static final long CREDENTIAL_RELOAD_INTERVAL_MS = 500;
    /** Outlasts a write that is held for the default {@code write_timeout_ms}. */
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(12);

    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private record Listener(HttpServer server, ConnectionGuard connections) {}

    private final Vertx vertx;
    private final ApiConfig config;
    private final Authenticator authenticator;
    private final StaticFiles staticFiles = new StaticFiles();
    private final IncidentIndex incidents = new IncidentIndex();
    private final BufferBudget budget;
    private final ConnectionLimit connectionLimit;
    private final List<Listener> listeners = new CopyOnWriteArrayList<>();
    private final LongAdder requestCount = new LongAdder();
    private final long reloadTimerId;

    /** Creates the server, and throws if its credential file cannot be read. */
    public ApiServer(Vertx vertx, ApiConfig config, MeterRegistry metrics) throws IOException {
        this(vertx, config, metrics, Runtime.getRuntime().maxMemory());
    }

    /** Creates a server whose connection limit and buffer budget fit into {@code heapBytes}. */
    ApiServer(Vertx vertx, ApiConfig config, MeterRegistry metrics, long heapBytes) throws IOException {
        this.budget = new BufferBudget(ApiLimits.getMaxBufferedBytes(heapBytes));
        this.connectionLimit = new ConnectionLimit(ApiLimits.getMaxConnectionCount(heapBytes));
        this.vertx = vertx;
        this.config = config;
        Authenticator reloadedAuthenticator = new Authenticator(config.credentialFile());
        this.authenticator = reloadedAuthenticator;
        this.reloadTimerId = vertx.setPeriodic(
                CREDENTIAL_RELOAD_INTERVAL_MS,
                _ -> vertx.executeBlocking(() -> {
                    reloadedAuthenticator.reload();
                    return null;
                }));
        metrics.gauge("payoutdb.http.connections", connectionLimit, ConnectionLimit::getCount);
        metrics.gauge("payoutdb.http.buffered.bytes", budget, BufferBudget::getUsedBytes);
        metrics.gauge("payoutdb.http.credentials", authenticator, Authenticator::getCredentialCount);
    }

    /** Serves connections with {@code router}, and returns the port. Call it on the Vert.x context whose thread runs the environment's loop. */
    public Future<Integer> listen(Environment environment, Router router, HealthMonitor health) {
        ConnectionGuard connections = new ConnectionGuard(environment, connectionLimit);
        environment.conditions().addSource(sink -> reportConditions(environment.processName(), sink));
        Dispatcher dispatcher = new Dispatcher(
                environment,
                Routes.create(environment, router, health, incidents, staticFiles, authenticator),
                authenticator,
                budget,
                connections);
        HttpServer listener = vertx.createHttpServer(createOptions())
                .connectionHandler(connections::accept)
                .requestHandler(request -> {
                    requestCount.increment();
                    dispatcher.handleRequest(request);
                })
                .invalidRequestHandler(dispatcher::handleInvalidRequest)
                .exceptionHandler(
                        cause -> LOG.debug("A connection failed before its first request: {}", cause.getClass()));
        listeners.add(new Listener(listener, connections));
        return listener.listen(config.port(), config.host()).map(HttpServer::actualPort);
    }

    private void reportConditions(String router, Conditions.Sink sink) {
        authenticator
                .findFailure()
                .ifPresent(failure -> sink.add(
                        "credentials_unreadable",
                        Severity.CRITICAL,
                        router,
                        "The router refuses every request, because it cannot read its credentials: " + failure,
                        authenticator.awaitsClusterRevocations()
                                ? "Start two coordinators, or reconnect the router to them."
                                : "Repair the file. No restart is needed."));
    }

    /** Returns the number of requests that all loops have received. */
    public long getRequestCount() {
        return requestCount.sum();
    }

    public Authenticator getAuthenticator() {
        return authenticator;
    }

    public void stopCredentialReloads() {
        vertx.cancelTimer(reloadTimerId);
    }

    /** Stops accepting connections, and closes each one when its request in flight is answered. */
    public Future<Void> shutdown() {
        stopCredentialReloads();
        return Future.join(listeners.stream()
                        .map(listener -> listener.connections()
                                .startDrain()
                                .compose(_ -> listener.server().shutdown(SHUTDOWN_TIMEOUT)))
                        .toList())
                .mapEmpty();
    }

    /** Only HTTP/1.1 is served: with one request at a time on a connection, the connection limit bounds the heap. */
    private HttpServerOptions createOptions() {
        HttpServerOptions options = new HttpServerOptions()
                .setHttp2ClearTextEnabled(false)
                .setAlpnVersions(List.of(HttpVersion.HTTP_1_1))
                .setMaxInitialLineLength(ApiLimits.MAX_REQUEST_LINE_BYTES)
                .setMaxHeaderSize(ApiLimits.MAX_HEADER_BYTES)
                .setMaxChunkSize(MAX_CHUNK_BYTES)
                .setIdleTimeout(ApiLimits.IDLE_TIMEOUT_MS)
                .setIdleTimeoutUnit(TimeUnit.MILLISECONDS)
                .setPerFrameWebSocketCompressionSupported(false)
                .setPerMessageWebSocketCompressionSupported(false)
                .setStrictThreadMode(true);
        if (config.tls() != null && OpenSSLEngineOptions.isAvailable()) {
            // After a region's loss all clients connect at once, and the JDK's handshake takes four times as long.
            options.setSslEngineOptions(new OpenSSLEngineOptions());
        }
        return config.tls() == null ? options : options.setSsl(true).setKeyCertOptions(config.tls());
    }
}
