package dev.payoutdb.testbed.proxy;

import static com.google.common.base.Preconditions.checkArgument;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.ByteToMessageDecoder;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Finds a connection's route in its preamble, and then leaves the pipeline. The preamble is forwarded too. */
final class PreambleRouter extends ByteToMessageDecoder {
    private static final Logger LOGGER = LoggerFactory.getLogger(PreambleRouter.class);
    private static final int MAX_PREAMBLE_BYTES = 512;

    private final ProxyConfig config;
    private final BiConsumer<Channel, Route> routeListener;

    PreambleRouter(ProxyConfig config, BiConsumer<Channel, Route> routeListener) {
        this.config = config;
        this.routeListener = routeListener;
    }

    @Override
    protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
        int length = input.bytesBefore((byte) '\n');
        if (length < 0) {
            checkArgument(
                    input.readableBytes() <= MAX_PREAMBLE_BYTES,
                    "no preamble in the first %s bytes",
                    MAX_PREAMBLE_BYTES);
            return;
        }
        routeListener.accept(
                context.channel(), parseRoute(input.toString(input.readerIndex(), length, StandardCharsets.US_ASCII)));
        context.pipeline().remove(this);
    }

    private Route parseRoute(String line) {
        String[] fields = line.split(" ", -1);
        checkArgument(fields.length == 4, "preamble=%s must have 4 fields", line);
        // Each of a router's event loops is a peer of its own, as in router-east#3.
        String source = fields[1].replaceFirst("#.*", "");
        ProxyConfig.Endpoint destination = config.endpoints().get(fields[2]);
        checkArgument(
                config.endpoints().containsKey(source) && destination != null,
                "preamble=%s names an unknown process",
                line);
        return new Route(source, fields[2], destination.port(), fields[3].equals("replication"));
    }

    @Override
    @SuppressWarnings("FutureReturnValueIgnored") // Nothing depends on the result of the close.
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        if (!(cause instanceof IOException) && context.channel().isOpen()) {
            LOGGER.warn("Closing a connection: {}", cause.getMessage());
        }
        context.close();
    }
}
