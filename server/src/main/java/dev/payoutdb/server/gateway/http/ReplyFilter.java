package dev.payoutdb.server.gateway.http;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.util.ReferenceCountUtil;
import io.vertx.core.http.HttpClientConnection;
import io.vertx.core.http.impl.UnpooledHttpClientConnection;

/**
 * Gives Vert.x exactly one final reply for each request. Vert.x takes an interim reply such as 102 for the final one,
 * and would then attribute each reply to the following request. An unsolicited or malformed reply closes the connection.
 */
final class ReplyFilter extends ChannelDuplexHandler {
    private boolean awaitsReply;
    private boolean skipsReply;
    private boolean closed;

    /** Vert.x has no public access to the pipeline of a client connection. */
    static void addToConnection(HttpClientConnection connection) {
        ChannelHandlerContext handler =
                ((UnpooledHttpClientConnection) connection).unwrap().channelHandlerContext();
        handler.pipeline().addBefore(handler.name(), "reply-filter", new ReplyFilter());
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
        awaitsReply |= message instanceof HttpRequest;
        ChannelFuture _ = context.write(message, promise);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        closed |= !(message instanceof HttpObject part) || part.decoderResult().isFailure();
        if (message instanceof HttpResponse response) {
            HttpResponseStatus status = response.status();
            closed |= !awaitsReply || status.equals(HttpResponseStatus.SWITCHING_PROTOCOLS);
            boolean isInterim = status.codeClass() == HttpStatusClass.INFORMATIONAL;
            awaitsReply = isInterim;
            skipsReply = isInterim && !status.equals(HttpResponseStatus.CONTINUE);
        }
        if (closed) {
            ReferenceCountUtil.release(message);
            ChannelFuture _ = context.close();
        } else if (skipsReply) {
            skipsReply = !(message instanceof LastHttpContent);
            ReferenceCountUtil.release(message);
        } else {
            context.fireChannelRead(message);
        }
    }
}
