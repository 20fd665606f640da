package dev.payoutdb.server.transport;

import com.google.common.base.Suppliers;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.ConfigurationException;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.SocketChannel;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Creates Netty's threads and sockets: on epoll where it is available, and otherwise on NIO. */
public final class NettyTransport {
    private static final int ACCEPT_BACKLOG = 1024;

    private static final int BULK_THREAD_COUNT = 2;

    /** Netty starts a thread at its first task. */
    private static final Supplier<EventLoopGroup> BULK_GROUP =
            Suppliers.memoize(() -> createGroup("bulk-io", BULK_THREAD_COUNT));

    private NettyTransport() {}

    /** Moves the connected {@code channel} to one of the process's threads for large transfers. It is called on the channel's loop. */
    @SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes the channel.
    static void moveToBulkThread(Channel channel) {
        channel.deregister().addListener(_ -> {
            if (channel.isOpen()) {
                BULK_GROUP.get().register(channel);
            }
        });
    }

    /** Returns a group of one thread. */
    public static EventLoopGroup createGroup(String threadName) {
        return createGroup(threadName, 1);
    }

    private static EventLoopGroup createGroup(String threadName, int threadCount) {
        IoHandlerFactory factory = Epoll.isAvailable() ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
        return new MultiThreadIoEventLoopGroup(threadCount, new DefaultThreadFactory(threadName, true), factory);
    }

    /** Listens on {@code address}, blocking, so it must not be called on {@code loop}. */
    public static Channel listen(io.netty.channel.EventLoop loop, Address address, Consumer<Channel> initializer) {
        ChannelFuture binding = new ServerBootstrap()
                .group(loop)
                .channel(usesEpoll(loop) ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
                .option(ChannelOption.SO_REUSEADDR, true)
                .option(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG)
                .childOption(ChannelOption.TCP_NODELAY, true)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        initializer.accept(channel);
                    }
                })
                .bind(address.resolve())
                .awaitUninterruptibly();
        if (!binding.isSuccess()) {
            throw new ConfigurationException(
                    "Cannot listen on %s: %s".formatted(address, binding.cause()), binding.cause());
        }
        return binding.channel();
    }

    static Class<? extends SocketChannel> getSocketClass(io.netty.channel.EventLoop loop) {
        return usesEpoll(loop) ? EpollSocketChannel.class : NioSocketChannel.class;
    }

    private static boolean usesEpoll(io.netty.channel.EventLoop loop) {
        return Epoll.isAvailable() && loop instanceof IoEventLoop ioLoop && ioLoop.isCompatible(EpollIoHandle.class);
    }
}
