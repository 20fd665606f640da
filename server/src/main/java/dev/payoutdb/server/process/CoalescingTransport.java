package dev.payoutdb.server.process;

import dev.payoutdb.server.transport.CoalescingIoHandler;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.epoll.Epoll;
import io.vertx.core.impl.transports.EpollTransport;
import io.vertx.core.impl.transports.NioTransport;
import io.vertx.core.impl.transports.TransportInternal;
import io.vertx.core.transport.Transport;
import java.util.function.LongSupplier;

/** Gives each of Vert.x's event loops a {@link CoalescingIoHandler}: on epoll where it is available, and otherwise on NIO. */
final class CoalescingTransport {
    private CoalescingTransport() {}

    static Transport create(LongSupplier intervalNanos) {
        if (Epoll.isAvailable()) {
            return new TransportInternal("epoll", true, null, new EpollTransport() {
                @Override
                public IoHandlerFactory ioHandlerFactory() {
                    return wrapFactory(super.ioHandlerFactory(), intervalNanos);
                }
            });
        }
        return new TransportInternal("nio", true, null, new NioTransport() {
            @Override
            public IoHandlerFactory ioHandlerFactory() {
                return wrapFactory(super.ioHandlerFactory(), intervalNanos);
            }
        });
    }

    private static IoHandlerFactory wrapFactory(IoHandlerFactory factory, LongSupplier intervalNanos) {
        return executor -> new CoalescingIoHandler(factory.newHandler(executor), intervalNanos);
    }
}
