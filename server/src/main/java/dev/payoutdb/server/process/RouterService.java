package dev.payoutdb.server.process;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ConfigurationException;
import dev.payoutdb.server.config.ProcessConfig;
import dev.payoutdb.server.router.BatchingControl;
import dev.payoutdb.server.router.Router;
import dev.payoutdb.server.router.ShardHints;
import dev.payoutdb.server.router.SharedConnections;
import dev.payoutdb.server.router.api.ApiConfig;
import dev.payoutdb.server.router.api.ApiServer;
import dev.payoutdb.server.router.api.health.HealthMonitor;
import dev.payoutdb.server.security.CredentialFile;
import dev.payoutdb.server.security.ProcessSecrets;
import io.vertx.core.Future;
import io.vertx.core.Vertx;
import io.vertx.core.VertxOptions;
import io.vertx.core.file.FileSystemOptions;
import io.vertx.core.internal.ContextInternal;
import io.vertx.core.internal.VertxInternal;
import io.vertx.core.net.PemKeyCertOptions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the HTTP API. Each Vert.x event loop has a {@link Router} of its own, so a request stays on one thread from its first
 * byte to its last. The loops share their connections to the nodes.
 */
final class RouterService implements Service {
    private static final int MAX_DEFAULT_LOOP_COUNT = 16;
    private static final Duration READINESS_TIMEOUT = Duration.ofSeconds(2);
    private static final Duration READINESS_POLL_INTERVAL = Duration.ofMillis(20);

    private final List<LoopRuntime> runtimes = new ArrayList<>();
    private final List<Router> routers = new ArrayList<>();
    private final ShardHints shardHints = new ShardHints(ShardHints.PROCESS_SLOT_COUNT);
    private final ProcessContext context;
    private final ApiServer api;
    private final Supplier<HealthMonitor> healthMonitor = Suppliers.memoize(this::startHealthMonitor);

    RouterService(ProcessContext context) {
        this.context = context;
        int loopCount = Objects.requireNonNullElse(
                context.config().apiLoopCount(),
                Math.min(Runtime.getRuntime().availableProcessors(), MAX_DEFAULT_LOOP_COUNT));
        BatchingControl batching = new BatchingControl(loopCount);
        long batchIntervalNanos = TimeUnit.MILLISECONDS.toNanos(
                context.topologySource().getTopology().getSetting(Setting.ROUTER_BATCH_INTERVAL_MS));
        Vertx vertx = createVertx(loopCount, () -> batching.isBatching() ? batchIntervalNanos : 0);
        Address address = requireNonNull(context.config().apiAddress());
        // Vert.x assigns loops in rotation, so contexts that are created together get one loop each.
        List<ContextInternal> loopContexts = Stream.generate(((VertxInternal) vertx)::createEventLoopContext)
                .limit(loopCount)
                .toList();
        for (ContextInternal loopContext : loopContexts) {
            runtimes.add(new LoopRuntime(
                    context, context.config().name() + "#" + runtimes.size(), loopContext.nettyEventLoop()));
        }
        SharedConnections connections = new SharedConnections(
                runtimes.stream().map(LoopRuntime::getEnvironment).toList(), batching::isBatching);
        try {
            PemKeyCertOptions tls = findTlsOptions(address, context.secrets());
            CredentialFile credentials = new CredentialFile(context.secrets().getCredentialFile());
            api = new ApiServer(
                    vertx, new ApiConfig(address.host(), address.port(), tls, credentials), context.metrics());
            for (int index = 0; index < loopCount; index++) {
                startRouter(runtimes.get(index), connections.getNetwork(index), batching::isBatching);
            }
            new RouterWarmUp(
                            context.topologySource().getTopology(),
                            context.config().name(),
                            tls,
                            api::getRequestCount)
                    .startAndWait(() -> createVertx(1, () -> 0));
            awaitReadiness();
            for (int index = 0; index < loopCount; index++) {
                listen(loopContexts.get(index), runtimes.get(index), routers.get(index));
            }
        } catch (IOException | CompletionException e) {
            throw new ConfigurationException("Cannot serve the API on %s: %s".formatted(address, e.getMessage()), e);
        }
        LoopRuntime firstRuntime = runtimes.getFirst();
        firstRuntime.run(() -> batching.start(
                firstRuntime.getEnvironment().loop(),
                () -> api.getRequestCount() + connections.getSentQueryCount() / BatchingControl.QUERIES_PER_REQUEST));
    }

    static Vertx createVertx(int loopCount, LongSupplier batchIntervalNanos) {
        return Vertx.builder()
                .withTransport(CoalescingTransport.create(batchIntervalNanos))
                .with(new VertxOptions()
                        .setEventLoopPoolSize(loopCount)
                        .setFileSystemOptions(new FileSystemOptions().setClassPathResolvingEnabled(false)))
                .build();
    }

    private static @Nullable PemKeyCertOptions findTlsOptions(Address address, ProcessSecrets secrets) {
        return address.isLoopback()
                ? null
                : new PemKeyCertOptions()
                        .setCertPath(secrets.getHttpsCertificate().toString())
                        .setKeyPath(secrets.getHttpsPrivateKey().toString());
    }

    private void startRouter(LoopRuntime runtime, Network network, BooleanSupplier isBatching) {
        Router router =
                runtime.call(() -> new Router(runtime.getEnvironment().withNetwork(network), shardHints, isBatching));
        runtime.start(router::start);
        if (routers.isEmpty()) {
            RevocationSync revocations = new RevocationSync(runtime.getEnvironment(), api.getAuthenticator());
            runtime.setRecordReceiver(revocations);
            runtime.run(revocations::start);
        }

        routers.add(router);
    }

    /** Until the router listens, its clients go to another. One that cannot get ready listens anyway, to tell them why. */
    private void awaitReadiness() {
        long deadlineNanos = System.nanoTime() + READINESS_TIMEOUT.toNanos();
        while (!runtimes.getFirst().call(this::isReady) && System.nanoTime() - deadlineNanos < 0) {
            Uninterruptibles.sleepUninterruptibly(READINESS_POLL_INTERVAL);
        }
    }

    private void listen(ContextInternal loopContext, LoopRuntime runtime, Router router) {
        HealthMonitor health = healthMonitor.get();
        waitFor(Future.<Integer>future(listening -> loopContext.runOnContext(_ -> Future.succeededFuture()
                .compose(_ -> api.listen(runtime.getEnvironment(), router, health))
                .onComplete(listening))));
    }

    /** The first loop assesses the cluster for all. */
    private HealthMonitor startHealthMonitor() {
        LoopRuntime runtime = runtimes.getFirst();
        HealthMonitor monitor = runtime.call(
                () -> new HealthMonitor(runtime.getEnvironment(), routers.getFirst(), formatApiUrl(context.config())));
        runtime.setHealthReceiver(monitor);
        monitor.assessPeriodically();
        return monitor;
    }

    /** Returns the empty string if the router listens on a wildcard address and has no {@code certificate_hosts}. */
    private static String formatApiUrl(ProcessConfig config) {
        Address address = requireNonNull(config.apiAddress());
        List<String> hosts = address.isWildcard()
                ? Objects.requireNonNullElse(config.certificateHosts(), List.of())
                : List.of(address.host());
        return hosts.isEmpty()
                ? ""
                : (address.isLoopback() ? "http://" : "https://") + new Address(hosts.getFirst(), address.port());
    }

    private static void waitFor(Future<?> future) {
        future.toCompletionStage().toCompletableFuture().join();
    }

    @Override
    public List<LoopRuntime> getRuntimes() {
        return runtimes;
    }

    /** One primary is enough: a router that left its load balancer for one failed shard would take the rest along. */
    @Override
    public boolean isReady() {
        int shardCount = context.topologySource().getTopology().getShardCount();
        return api.getAuthenticator().findFailure().isEmpty()
                && IntStream.range(0, shardCount)
                        .anyMatch(shard -> routers.getFirst().findPrimary(shard).isPresent());
    }

    @Override
    public void stop() {
        waitFor(api.shutdown());
    }
}
