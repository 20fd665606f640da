package dev.payoutdb.server.transport;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.VersionAnnouncement;
import dev.payoutdb.core.runtime.Network;
import dev.payoutdb.server.config.TopologyFile;
import dev.payoutdb.server.security.ProcessSubject;
import dev.payoutdb.server.transport.TransportMetrics.CloseReason;
import dev.payoutdb.server.transport.TransportMetrics.DropReason;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.ByteToMessageDecoder;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Objects;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * One TCP connection: preamble, TLS handshake, identity check, a hello with each end's instance ID, and then frames in both directions,
 * of which the first announces the sender's cluster version.
 *
 * <p>Timeouts count the network's ticks instead of elapsed time, so a pause of this process closes nothing. Each end
 * sends a keepalive when it has been idle, and any received byte resets the timeout, so a slow transfer survives.
 *
 * <p>A connection that carries gaps or a compressed log has its socket, TLS, compression and parsing on a bulk thread. The fields of this class belong to the
 * network's loop in either case. See journal/gap-copy.md.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed channel operation ends in the close listener.
final class Connection {
    static final int TICK_MS = 250;

    private static final int KEEPALIVE_TICKS = 1_000 / TICK_MS;
    private static final int READ_TIMEOUT_TICKS = 3_000 / TICK_MS;
    private static final int HANDSHAKE_TIMEOUT_TICKS = 5_000 / TICK_MS;
    private static final int WRITE_BUFFER_BYTES = 64 << 10;
    private static final long MAX_UNSENT_BYTES = 2L * Network.MAX_MESSAGE_BYTES;

    /** What a connection may queue even when other connections have used up the network's budget. */
    private static final long RESERVED_UNSENT_BYTES = 256 << 10;

    private final NettyNetwork network;
    private final Channel channel;
    private final ActivityHandler activityHandler = new ActivityHandler();

    /** Null until an accepted connection has authenticated its peer. */
    private @Nullable Link link;

    private @Nullable X509Certificate peerCertificate;
    private @Nullable ByteBuf writeBuffer;
    private @Nullable CloseReason closeReason;

    /** Present if the channel is on a bulk thread, which alone uses it. */
    private @Nullable FrameCodec bulkCodec;

    private int announcedFinalizedVersion = -1;
    private boolean established;
    private boolean accepted;

    private boolean bytesReceived;
    private boolean flushRequested;
    private long unsentBytes;
    private int ticksSinceRead;
    private int ticksSinceWrite;

    Connection(NettyNetwork network, Channel channel) {
        this.network = network;
        this.channel = channel;
        channel.pipeline().addLast(activityHandler);
        channel.closeFuture().addListener(_ -> network.getLoop().dispatch(this::handleClose));
    }

    /** Starts the handshake of a channel that has connected to the peer of {@code dialingLink}. */
    void startClient(Link dialingLink) {
        link = dialingLink;
        Preamble preamble = new Preamble(network.getPeerName(), dialingLink.getPeer(), dialingLink.getLane());
        // The flush of the TLS ClientHello carries the preamble too.
        channel.write(Unpooled.wrappedBuffer(preamble.encode()));
        startTls(true, dialingLink.getPeer(), dialingLink.getLane());
    }

    void startServer() {
        channel.pipeline().addLast(new PreambleDecoder());
    }

    private void startTls(boolean isClient, String peer, Lane lane) {
        SslHandler tls = network.getIdentity().createHandler(channel.alloc(), isClient);
        bulkCodec = network.needsBulkThread(peer, lane) ? new FrameCodec() : null;
        channel.pipeline()
                .addLast(
                        tls,
                        new FrameDecoder(tls, peer, lane, Objects.requireNonNullElse(bulkCodec, network.getCodec())));
        if (bulkCodec != null) {
            NettyTransport.moveToBulkThread(channel);
        }
    }

    private void authenticatePeer(SslHandler tls, String peer, Lane lane) throws SSLPeerUnverifiedException {
        X500Principal expected = ProcessSubject.create(network.getTopology(), Network.getProcessName(peer));
        X509Certificate certificate = TlsIdentity.getPeerCertificate(tls);
        X500Principal actual = certificate.getSubjectX500Principal();
        if (!expected.equals(actual)) {
            throw new SSLPeerUnverifiedException(
                    "The certificate has subject %s, expected %s".formatted(actual, expected));
        }
        if (network.isRevoked(certificate)) {
            throw createRevocationError(certificate);
        }
        peerCertificate = certificate;
        established = true;
        ticksSinceRead = 0;
        accepted = link == null;
        link = network.getLink(peer, lane);
        prepareWriteBuffer(Long.BYTES).writeLong(network.getInstances().getOwnInstanceId());
        addUnsentBytes(Long.BYTES);
        announceVersionIfChanged();
        if (!accepted) {
            link.handleEstablished(this, false);
        }
    }

    /** An accepted connection carries messages only once its peer is known to be no duplicate. */
    private void receiveHello(Link peerLink, long instanceId) {

        if (!network.admitConnection(peerLink.getPeer(), this, instanceId, accepted)) {
            network.logWarning(
                    "Refused the connection of peer=%s from address=%s: another process with that name is connected"
                            .formatted(peerLink.getPeer(), channel.remoteAddress()));
            close(CloseReason.REJECTED);
        } else if (accepted) {
            peerLink.handleEstablished(this, true);
            // In TLS 1.3 the client finishes first. This frame tells it that it was accepted.
            sendKeepalive();
        }
    }

    private static SSLPeerUnverifiedException createRevocationError(X509Certificate certificate) {
        return new SSLPeerUnverifiedException(
                "The certificate of %s is in revoked_certificates, or below certificate_generations: %s"
                        .formatted(
                                certificate.getSubjectX500Principal(), TopologyFile.formatSerialNumber(certificate)));
    }

    boolean isEstablished() {
        return established;
    }

    boolean hasReceivedBytes() {
        return bytesReceived;
    }

    void send(Envelope envelope, boolean allowCompression) {
        int size = envelope.getSerializedSize() + FrameCodec.HEADER_BYTES;
        if (unsentBytes + size > RESERVED_UNSENT_BYTES
                && (unsentBytes + size > MAX_UNSENT_BYTES || !network.hasUnsentCapacity(size))) {
            network.getMetrics().recordDrop(DropReason.QUEUE_FULL);
            return;
        }
        announceVersionIfChanged();
        writeEnvelope(envelope, allowCompression, size);
        network.getMetrics().recordSentMessage();
    }

    /** The announcement is never dropped, because the messages after it may be in the format of its version. */
    private void announceVersionIfChanged() {
        VersionAnnouncement announcement =
                network.getVersionGuard().getClusterVersion().getAnnouncement();
        if (announcement.getFinalized() != announcedFinalizedVersion) {
            announcedFinalizedVersion = announcement.getFinalized();
            Envelope envelope =
                    Envelope.newBuilder().setVersionAnnouncement(announcement).build();
            writeEnvelope(envelope, false, envelope.getSerializedSize() + FrameCodec.HEADER_BYTES);
        }
    }

    private void receiveAnnouncement(String processName, VersionAnnouncement announcement) {
        network.getVersionGuard().receiveAnnouncement(processName, announcement).ifPresent(refusal -> {
            network.logWarning("Refused the connection with peer=%s. %s".formatted(processName, refusal));
            // The peer learns the reason from this end's announcement.
            announceVersionIfChanged();
            flush();
            close(CloseReason.REJECTED);
        });
    }

    private void writeEnvelope(Envelope envelope, boolean allowCompression, int size) {
        if (bulkCodec != null) {
            sendFromBulkThread(bulkCodec, envelope, allowCompression, size);
            return;
        }
        ByteBuf buffer = prepareWriteBuffer(allowCompression ? 0 : size);
        int startIndex = buffer.writerIndex();
        network.getCodec().encode(envelope, allowCompression, buffer);
        addUnsentBytes(buffer.writerIndex() - startIndex);
    }

    private void sendFromBulkThread(FrameCodec codec, Envelope envelope, boolean allowCompression, int size) {
        ticksSinceWrite = 0;
        writeBufferedFrames();
        addUnsentBytes(size);
        channel.eventLoop().execute(() -> {
            try {
                ByteBuf buffer = channel.alloc().directBuffer(allowCompression ? 0 : size);
                codec.encode(envelope, allowCompression, buffer);
                writeFrames(buffer, size);
                channel.flush();
            } catch (Throwable error) {
                network.getLoop().fail(error);
            }
        });
    }

    private void sendKeepalive() {
        FrameCodec.encodeKeepalive(prepareWriteBuffer(FrameCodec.HEADER_BYTES));
        addUnsentBytes(FrameCodec.HEADER_BYTES);
    }

    /** Returns the buffer that collects this loop iteration's frames, which then share a TLS record and a write. */
    private ByteBuf prepareWriteBuffer(int expectedBytes) {
        ticksSinceWrite = 0;
        if (writeBuffer != null && writeBuffer.readableBytes() >= WRITE_BUFFER_BYTES) {
            writeBufferedFrames();
        }
        if (!flushRequested) {
            flushRequested = true;
            network.requestFlush(this);
        }
        if (writeBuffer == null) {
            writeBuffer = channel.alloc().directBuffer(Math.max(expectedBytes, 512));
        }
        return writeBuffer;
    }

    void flush() {
        flushRequested = false;
        writeBufferedFrames();
        channel.flush();
    }

    private void writeBufferedFrames() {
        ByteBuf buffer = writeBuffer;
        if (buffer == null) {
            return;
        }
        writeBuffer = null;
        writeFrames(buffer, buffer.readableBytes());
    }

    /** Writes {@code buffer}, which counts as {@code reservedBytes} unsent bytes. Any thread may call it. */
    private void writeFrames(ByteBuf buffer, int reservedBytes) {
        network.getMetrics().recordSentBytes(buffer.readableBytes());
        channel.write(buffer)
                .addListener(result -> network.getLoop().dispatch(() -> {
                    addUnsentBytes(-reservedBytes);
                    if (!result.isSuccess()) {
                        handleError(result.cause());
                    }
                }));
    }

    private void addUnsentBytes(int byteCount) {
        unsentBytes += byteCount;
        network.addUnsentBytes(byteCount);
    }

    void handleTick() {
        if (peerCertificate != null && network.isRevoked(peerCertificate)) {
            handleError(createRevocationError(peerCertificate));
        } else if (++ticksSinceRead > (established ? READ_TIMEOUT_TICKS : HANDSHAKE_TIMEOUT_TICKS)) {
            close(CloseReason.TIMEOUT);
        } else if (established && ++ticksSinceWrite >= KEEPALIVE_TICKS) {
            announceVersionIfChanged();
            sendKeepalive();
        }
    }

    /** Closes the socket at once. It bypasses TLS, whose close would wait for an unreachable peer to read. */
    void close(CloseReason reason) {
        if (closeReason == null) {
            closeReason = reason;
            ChannelHandlerContext context = channel.pipeline().context(activityHandler);
            if (context != null) {
                context.close();
            }
        }
    }

    private void handleClose() {
        closeReason = Objects.requireNonNullElse(closeReason, CloseReason.DISCONNECTED);
        network.getMetrics().recordClose(closeReason);
        network.removeConnection(this);
        if (link != null) {
            network.getInstances().removeConnection(link.getPeer(), this);
            link.handleClosed(this, closeReason);
        }
    }

    private void handleError(Throwable error) {
        Throwable cause = Throwables.getRootCause(error);
        if (cause instanceof Error) {
            network.getLoop().fail(error);
        } else if (closeReason == null
                && channel.isOpen()
                && (error instanceof DecoderException || error instanceof SSLException)) {
            network.logWarning("Rejected the connection with peer=%s address=%s: %s"
                    .formatted(link == null ? "unknown" : link.getPeer(), channel.remoteAddress(), cause));
            close(CloseReason.REJECTED);
        } else {
            close(CloseReason.DISCONNECTED);
        }
    }

    private void recordRead() {
        bytesReceived = true;
        if (established) {
            ticksSinceRead = 0;
        }
    }

    /** Sees the bytes below TLS. A handshake must finish in time however its bytes are spread. */
    private final class ActivityHandler extends ChannelInboundHandlerAdapter {
        @Override
        public void channelRead(ChannelHandlerContext context, Object bytes) {
            network.getLoop().dispatch(Connection.this::recordRead);
            network.getMetrics().recordReceivedBytes(((ByteBuf) bytes).readableBytes());
            context.fireChannelRead(bytes);
        }
    }

    private final class PreambleDecoder extends ByteToMessageDecoder {
        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output) {
            int length = input.bytesBefore(Math.min(input.readableBytes(), Preamble.MAX_BYTES), (byte) '\n');
            if (closeReason != null || (length < 0 && input.readableBytes() < Preamble.MAX_BYTES)) {
                return;
            }
            Preamble preamble = Preamble.parse(input.readString(Math.max(length, 0), StandardCharsets.US_ASCII))
                    .orElseThrow(
                            () -> new CorruptedFrameException(
                                    "The first line is not a PAYOUTDB/5 preamble. A peer of an earlier release sends a lower version, and must be upgraded."));
            input.skipBytes(1);
            if (!network.isExpected(preamble)) {
                throw new CorruptedFrameException("The topology does not allow " + preamble);
            }
            startTls(false, preamble.sourcePeer(), preamble.lane());
            context.pipeline().remove(this);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            handleError(error);
        }
    }

    private final class FrameDecoder extends ByteToMessageDecoder {
        private final SslHandler tls;
        private final String peer;
        private final Lane lane;
        private final FrameCodec codec;
        private boolean helloDecoded;

        FrameDecoder(SslHandler tls, String peer, Lane lane, FrameCodec codec) {
            this.codec = codec;
            this.tls = tls;
            this.peer = peer;
            this.lane = lane;
        }

        @Override
        public void handlerAdded(ChannelHandlerContext context) {
            tls.handshakeFuture()
                    .addListener(handshake -> network.getLoop().dispatch(() -> {
                        if (!handshake.isSuccess()) {
                            handleError(handshake.cause());
                        } else if (closeReason == null && !established) {
                            tryAuthenticate();
                        }
                    }));
        }

        private void tryAuthenticate() {
            try {
                authenticatePeer(tls, peer, lane);
            } catch (SSLPeerUnverifiedException e) {
                handleError(e);
            }
        }

        @Override
        protected void decode(ChannelHandlerContext context, ByteBuf input, List<Object> output)
                throws InvalidProtocolBufferException {
            if (!channel.isOpen()) {
                input.skipBytes(input.readableBytes());
            } else if (helloDecoded) {
                int readableBytes = input.readableBytes();
                Envelope envelope = codec.decode(input);
                if (input.readableBytes() < readableBytes) {
                    network.getLoop().dispatch(() -> receiveFrame(envelope));
                }
            } else if (input.readableBytes() >= Long.BYTES) {
                helloDecoded = true;
                long instanceId = input.readLong();
                network.getLoop().dispatch(() -> receiveFirstFrame(instanceId));
            }
        }

        private void receiveFirstFrame(long instanceId) {
            if (closeReason == null && !established) {
                // Data can follow the handshake in the same read, before its listener has run.
                tryAuthenticate();
            }
            if (closeReason == null) {
                receiveHello(requireNonNull(link), instanceId);
            }
        }

        /** {@code envelope} is null for a keepalive. */
        private void receiveFrame(@Nullable Envelope envelope) {
            if (closeReason != null) {
                return;
            }
            Link sourceLink = requireNonNull(link);
            if (envelope != null && envelope.hasVersionAnnouncement()) {
                receiveAnnouncement(sourceLink.getProcessName(), envelope.getVersionAnnouncement());
                return;
            }
            sourceLink.resetBackoff();
            if (envelope != null) {
                sourceLink.recordMessage(envelope);
                network.deliver(peer, sourceLink.getProcessName(), envelope);
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable error) {
            network.getLoop().dispatch(() -> handleError(error));
        }
    }
}
