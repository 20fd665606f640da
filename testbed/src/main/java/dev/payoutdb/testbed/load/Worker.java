package dev.payoutdb.testbed.load;

import dev.payoutdb.testbed.history.ClusterEndpoints;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.Future;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** One event loop of the generator. Writes and reads have separate pools, so that reads cannot delay writes here. */
final class Worker implements AutoCloseable {
    private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(15);

    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(
            1,
            new DefaultThreadFactory("load", true),
            Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory());
    private final Consumer<RuntimeException> failureHandler;
    private final RouterClient writeClient;
    private final RouterClient readClient;

    /** {@code failureHandler} receives every exception that a task or a reply's callback throws. */
    Worker(
            ClusterEndpoints endpoints,
            int shardCount,
            int maxConnections,
            Duration readTimeout,
            Consumer<RuntimeException> failureHandler) {
        SslContext sslContext = createSslContext(endpoints.caFile());
        this.failureHandler = failureHandler;
        this.writeClient = new RouterClient(this, endpoints, sslContext, shardCount, maxConnections, WRITE_TIMEOUT);
        this.readClient = new RouterClient(this, endpoints, sslContext, shardCount, maxConnections, readTimeout);
    }

    RouterClient getWriteClient() {
        return writeClient;
    }

    RouterClient getReadClient() {
        return readClient;
    }

    Bootstrap createBootstrap() {
        return new Bootstrap()
                .group(loop)
                .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class);
    }

    void execute(Runnable task) {
        schedule(0, task);
    }

    void schedule(long delayMicros, Runnable task) {
        if (!loop.isShuttingDown()) {
            var _ = scheduleCancellable(delayMicros, task);
        }
    }

    Future<?> scheduleCancellable(long delayMicros, Runnable task) {
        return loop.schedule(() -> runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
    }

    void runGuarded(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            failureHandler.accept(e);
        }
    }

    @Override
    public void close() {
        var _ = loop.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }

    private static SslContext createSslContext(@Nullable Path caFile) {
        try {
            return SslContextBuilder.forClient()
                    .trustManager(caFile == null ? null : caFile.toFile())
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw new UncheckedIOException("caFile=%s cannot be used for TLS".formatted(caFile), e);
        }
    }
}
