package dev.payoutdb.testbed.load;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelHealthChecker;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseDecoder;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * One event loop's HTTP/1.1 connections to one router. It never resends a request. It is built on Netty, because the
 * Vert.x client cost too much CPU for each request: see journal/load-generator.md.
 */
final class ConnectionPool {
    static final String SESSION_TOKEN = "Session-Token";

    private static final int CONNECT_TIMEOUT_MS = 1000;
    private static final int ACQUIRE_TIMEOUT_MS = 10_000;
    /** With the longest request timeout, it stays below the 60 s after which a router closes an idle connection. */
    private static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(40);

    private static final int MAX_REPLY_BYTES = 64 << 20;
    private static final int MAX_HEADER_BYTES = 64 << 10;

    private final FixedChannelPool pool;
    private final Worker worker;
    private final long deadlineMicros;

    /** A request fails, and its connection is closed, after {@code timeout} without traffic. */
    ConnectionPool(Worker worker, URI url, SslContext sslContext, int maxConnections, Duration timeout) {
        this.worker = worker;
        this.deadlineMicros =
                TimeUnit.MILLISECONDS.toMicros(ACQUIRE_TIMEOUT_MS + CONNECT_TIMEOUT_MS + 2 * timeout.toMillis());
        boolean secure = url.getScheme().equals("https");
        int defaultPort = secure ? 443 : 80;
        int port = url.getPort() >= 0 ? url.getPort() : defaultPort;
        Bootstrap bootstrap = worker.createBootstrap()
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .remoteAddress(new InetSocketAddress(url.getHost(), port));
        AbstractChannelPoolHandler initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                if (secure) {
                    channel.pipeline().addLast(sslContext.newHandler(channel.alloc(), url.getHost(), port));
                }
                channel.pipeline()
                        .addLast(
                                new IdleStateHandler(0, 0, timeout.toMillis(), TimeUnit.MILLISECONDS),
                                new HttpResponseDecoder(new HttpDecoderConfig()
                                        .setMaxHeaderSize(MAX_HEADER_BYTES)
                                        .setMaxChunkSize(MAX_REPLY_BYTES)),
                                new HttpObjectAggregator(MAX_REPLY_BYTES),
                                new ReplyHandler());
            }
        };
        this.pool =
                new FixedChannelPool(
                        bootstrap,
                        initializer,
                        ChannelHealthChecker.ACTIVE,
                        FixedChannelPool.AcquireTimeoutAction.FAIL,
                        ACQUIRE_TIMEOUT_MS,
                        maxConnections,
                        Integer.MAX_VALUE) {
                    // Netty skips closed channels by recursion, and a stack overflow there loses the acquisition.
                    @Override
                    protected @Nullable Channel pollChannel() {
                        Channel channel = super.pollChannel();
                        while (channel != null && !channel.isActive()) {
                            channel = super.pollChannel();
                        }
                        return channel;
                    }
                };
    }

    /** Writes the request {@code head} and {@code body}. Calls {@code callback} once, later, on the event loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // addListener returns its receiver.
    void send(String head, byte[] body, Consumer<Reply> onReply) {
        DeadlineCallback callback = new DeadlineCallback(onReply);
        Future<Channel> acquired = pool.acquire();
        acquired.addListener(_ -> {
            if (!acquired.isSuccess()) {
                worker.execute(() -> callback.accept(Reply.UNSENT));
                return;
            }
            Channel channel = acquired.getNow();
            ReplyHandler handler = channel.pipeline().get(ReplyHandler.class);
            // A channel can close between its acquisition and this listener, and then gets no further event.
            if (handler == null || !channel.isActive()) {
                pool.release(channel);
                worker.execute(() -> callback.accept(Reply.UNSENT));
                return;
            }
            handler.callback = callback;
            ByteBuf request = channel.alloc().ioBuffer(head.length() + body.length);
            ByteBufUtil.writeAscii(request, head);
            channel.writeAndFlush(request.writeBytes(body)).addListener(ChannelFutureListener.CLOSE_ON_FAILURE);
        });
    }

    /** Ends a request exactly once, at the latest when the pool's and the connection's timeouts must both have passed. */
    private final class DeadlineCallback implements Consumer<Reply> {
        private final Consumer<Reply> onReply;
        private final Future<?> deadline;
        private boolean finished;

        DeadlineCallback(Consumer<Reply> onReply) {
            this.onReply = onReply;
            deadline = worker.scheduleCancellable(deadlineMicros, () -> accept(Reply.NONE));
        }

        @Override
        public void accept(Reply reply) {
            if (!finished) {
                finished = true;
                deadline.cancel(false);
                onReply.accept(reply);
            }
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // A failed close or release leaves nothing to undo.
    private final class ReplyHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private @Nullable Consumer<Reply> callback;
        private long releaseNanos = System.nanoTime();

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            boolean complete = response.decoderResult().isSuccess();
            if (!complete || !HttpUtil.isKeepAlive(response)) {
                context.close();
            }
            finishRequest(
                    context.channel(),
                    complete
                            ? new Reply(
                                    response.status().code(),
                                    response.headers().get(SESSION_TOKEN),
                                    response.headers().get("Served-By", ""),
                                    ByteBufUtil.getBytes(response.content()))
                            : Reply.NONE);
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            finishRequest(context.channel(), Reply.NONE);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            // Idle connections stay open, because otherwise every burst pays for new TLS handshakes.
            if (event instanceof IdleStateEvent
                    && (callback != null || System.nanoTime() - releaseNanos >= IDLE_TIMEOUT_NANOS)) {
                context.close();
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }

        private void finishRequest(Channel channel, Reply reply) {
            Consumer<Reply> finished = callback;
            if (finished != null) {
                callback = null;
                releaseNanos = System.nanoTime();
                pool.release(channel);
                worker.runGuarded(() -> finished.accept(reply));
            }
        }
    }
}
