package dev.payoutdb.testbed.proxy;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.InetAddress;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One proxied connection: two channels, and a {@link Pipe} in each direction. It is confined to one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of a close.
final class Link {
    private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);

    private final ProxyConfig config;
    private final Route route;
    private final Bootstrap bootstrap;
    private final Channel client;
    private final Pipe toServer;
    private final Pipe toClient;
    private final Consumer<Link> closeListener;
    private @Nullable Channel server;

    /** Takes over {@code client}. Nothing passes before the first {@link #applyFaults}. */
    Link(ProxyConfig config, Route route, Bootstrap bootstrap, Channel client, Consumer<Link> closeListener) {
        this.config = config;
        this.route = route;
        this.bootstrap = bootstrap;
        this.client = client;
        this.closeListener = closeListener;
        toServer = new Pipe(client.eventLoop());
        toClient = new Pipe(client.eventLoop());
        toServer.setSource(client);
        toClient.setSink(client, System.nanoTime());
        client.pipeline().addLast(new EndHandler(toServer, toClient));
    }

    void applyFaults(NetworkFaults faults) {
        boolean destinationDead = faults.deadProcesses().containsKey(route.destination());
        if (faults.deadProcesses().containsKey(route.source())) {
            disconnectDeadEnd(client, toServer);
        }
        if (destinationDead && server != null) {
            disconnectDeadEnd(server, toClient);
        }
        toServer.setCondition(
                PipeCondition.compute(config, faults, route.source(), route.destination(), route.replication()));
        toClient.setCondition(
                PipeCondition.compute(config, faults, route.destination(), route.source(), route.replication()));
        // A TCP handshake needs both directions.
        boolean handshakePossible =
                !toServer.getCondition().blocked() && !toClient.getCondition().blocked();
        if (server == null && client.isOpen() && handshakePossible) {
            if (destinationDead) {
                toClient.endStream(true);
            } else {
                connectServer();
            }
        }
    }

    /** Blocks the pipe first, so that the new condition alone decides when the peer sees the end of the stream. */
    private static void disconnectDeadEnd(Channel channel, Pipe outgoing) {
        outgoing.setCondition(PipeCondition.BLOCKED);
        outgoing.endStream(true);
        channel.close();
    }

    private void connectServer() {
        // The client's connect returned at once. Its first bytes pay for the handshake's round trip instead.
        long firstWriteNanos = System.nanoTime()
                + 2 * toServer.getCondition().delayNanos()
                + toClient.getCondition().delayNanos();
        ChannelFuture connection = bootstrap
                .clone(client.eventLoop())
                .handler(new EndHandler(toClient, toServer))
                .connect(InetAddress.getLoopbackAddress(), route.destinationPort());
        Channel channel = connection.channel();
        server = channel;
        toClient.setSource(channel);
        connection.addListener(_ -> {
            if (connection.isSuccess()) {
                toServer.setSink(channel, firstWriteNanos);
            } else {
                channel.close();
                onChannelClosed(toClient, toServer);
            }
        });
    }

    private void onChannelClosed(Pipe outgoing, Pipe incoming) {
        incoming.onSinkClosed();
        // A process that was killed from outside is only seen here. What a fault holds back from it is lost.
        outgoing.endStream(outgoing.getCondition().blocked());
        if (!client.isOpen() && (server == null || !server.isOpen())) {
            toServer.onSinkClosed();
            toClient.onSinkClosed();
            closeListener.accept(this);
        }
    }

    private final class EndHandler extends ChannelInboundHandlerAdapter {
        private final Pipe outgoing;
        private final Pipe incoming;

        EndHandler(Pipe outgoing, Pipe incoming) {
            this.outgoing = outgoing;
            this.incoming = incoming;
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            outgoing.addBytes((ByteBuf) message);
        }

        @Override
        public void channelReadComplete(ChannelHandlerContext context) {
            outgoing.writeDueSegments();
        }

        @Override
        public void channelWritabilityChanged(ChannelHandlerContext context) {
            if (context.channel().isWritable()) {
                incoming.writeDueSegments();
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            onChannelClosed(outgoing, incoming);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            if (!(cause instanceof IOException)) {
                LOGGER.error("Closing the connection of {}", route, cause);
            }
            context.close();
        }
    }
}
