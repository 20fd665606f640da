package dev.payoutdb.server.router.api.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.HttpUtil;
import io.vertx.core.http.HttpConnection;
import io.vertx.core.net.impl.ConnectionBase;
import io.vertx.core.net.impl.ShutdownEvent;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets a stopping router announce a connection's end with {@code Connection: close}. Vert.x closes it unannounced, and a request
 * that the client has just sent then has an unknown outcome. So this holds Vert.x's shutdown event until the next reply.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A write reports through its promise, and the timer is never cancelled.
final class ConnectionDrain extends ChannelDuplexHandler {
    /** A connection without a request for this long is closed unannounced. */
    private static final long IDLE_TIMEOUT_MS = 1_000;

    private @Nullable ShutdownEvent heldEvent;
    private boolean announced;

    static void install(HttpConnection connection) {
        ChannelHandlerContext context = ((ConnectionBase) connection).channelHandlerContext();
        if (!context.isRemoved()) {
            context.pipeline().addBefore(context.name(), null, new ConnectionDrain());
        }
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        if (message instanceof HttpResponse response
                && response.status().codeClass() != HttpStatusClass.INFORMATIONAL) {
            HttpUtil.setKeepAlive(response, false);
            announced = true;
            context.executor().execute(() -> releaseEvent(context));
        }
        context.write(message, promise);
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
        if (event instanceof ShutdownEvent shutdown && !announced) {
            heldEvent = shutdown;
            context.executor().schedule(() -> releaseEvent(context), IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
        } else {
            context.fireUserEventTriggered(event);
        }
    }

    private void releaseEvent(ChannelHandlerContext context) {
        ShutdownEvent event = heldEvent;
        if (event != null) {
            heldEvent = null;
            context.fireUserEventTriggered(event);
        }
    }
}
