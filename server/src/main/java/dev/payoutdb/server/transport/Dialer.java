package dev.payoutdb.server.transport;

import com.google.common.net.InetAddresses;
import dev.payoutdb.server.config.Address;
import dev.payoutdb.server.config.HostResolver;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import java.net.ConnectException;
import java.net.InetSocketAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Opens TCP connections without blocking the event loop on a name lookup. */
final class Dialer {
    private static final int CONNECT_TIMEOUT_MS = 2_000;

    private final NettyEventLoop loop;
    private final Bootstrap bootstrap;
    private final HostResolver resolver;

    Dialer(NettyEventLoop loop, HostResolver resolver) {
        this.resolver = resolver;
        this.loop = loop;
        this.bootstrap = new Bootstrap()
                .group(loop.getNettyLoop())
                .channel(NettyTransport.getSocketClass(loop.getNettyLoop()))
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MS)
                .disableResolver()
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {}
                });
    }

    /** Calls {@code onResult} on the loop with the connected channel, before its first read, or with null. {@code onRefused} runs first if the host answered that nothing listens on the port. */
    void dial(Address address, Runnable onRefused, Consumer<@Nullable Channel> onResult) {
        if (InetAddresses.isInetAddress(address.host())) {
            openConnection(address.resolve(), onRefused, onResult);
        } else {
            var _ = resolver.resolveAddress(address)
                    .thenAccept(resolved -> loop.execute(() -> openConnection(resolved, onRefused, onResult)));
        }
    }

    private void openConnection(InetSocketAddress address, Runnable onRefused, Consumer<@Nullable Channel> onResult) {
        if (address.isUnresolved()) {
            onResult.accept(null);
            return;
        }
        ChannelFuture connecting = bootstrap.connect(address);
        connecting.addListener(_ -> loop.runGuarded(() -> {
            Channel channel = connecting.channel();
            if (isRefusal(connecting.cause())) {
                onRefused.run();
            }
            onResult.accept(connecting.isSuccess() && channel.isActive() ? channel : null);
        }));
    }

    /** Timeouts and local errors are ConnectExceptions too, and only the message has ECONNREFUSED, as text or as errno. */
    private static boolean isRefusal(@Nullable Throwable error) {
        String message = error instanceof ConnectException ? String.valueOf(error.getMessage()) : "";
        return message.contains("Connection refused") || message.contains("error(-111)");
    }
}
