package dev.payoutdb.server.transport;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.runtime.Network;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.jspecify.annotations.Nullable;

/**
 * The frames inside TLS: a 32-bit big-endian header, then the payload. The header's low 31 bits are the payload's
 * length. Its high bit marks a payload of a 32-bit original length and a Zstandard frame. An empty payload is a
 * keepalive. One instance serves one thread.
 */
final class FrameCodec {
    static final int HEADER_BYTES = Integer.BYTES;

    private static final int COMPRESSED_FLAG = 1 << 31;
    private static final int MIN_COMPRESSED_BYTES = 16 << 10;
    private static final int COMPRESSION_LEVEL = 1;

    /** Saves an allocation for each small message. Parsing copies out of it. */
    private final byte[] scratch = new byte[64 << 10];

    /** Links the native functions, which takes about 200 ms. A process's first large transfer is often a recovery. */
    static void warmUpCompression() {
        ByteBuf frame = Unpooled.buffer();
        FrameCodec codec = new FrameCodec();
        LogChunk chunk = LogChunk.newBuilder()
                .setBodies(ByteString.copyFrom(new byte[MIN_COMPRESSED_BYTES]))
                .build();
        codec.encode(
                Envelope.newBuilder()
                        .setChunkPage(ChunkPage.newBuilder().addChunks(chunk))
                        .build(),
                true,
                frame);
        try {
            var _ = codec.decode(frame);
        } catch (InvalidProtocolBufferException e) {
            throw new UncheckedIOException("Cannot decode a frame that this process has compressed", e);
        }
    }

    static void encodeKeepalive(ByteBuf output) {
        output.writeInt(0);
    }

    void encode(Envelope envelope, boolean allowCompression, ByteBuf output) {
        int size = envelope.getSerializedSize();
        if (!allowCompression && size > scratch.length) {
            int payloadIndex =
                    output.ensureWritable(HEADER_BYTES + size).writeInt(size).writerIndex();
            serialize(envelope, CodedOutputStream.newInstance(output.nioBuffer(payloadIndex, size)));
            output.writerIndex(payloadIndex + size);
            return;
        }
        byte[] serialized = getBuffer(size);
        serialize(envelope, CodedOutputStream.newInstance(serialized, 0, size));
        if (allowCompression && size >= MIN_COMPRESSED_BYTES) {
            byte[] compressed = new byte[(int) Zstd.compressBound(size)];
            int compressedSize = (int)
                    Zstd.compressByteArray(compressed, 0, compressed.length, serialized, 0, size, COMPRESSION_LEVEL);
            if (compressedSize + Integer.BYTES < size) {
                output.writeInt(COMPRESSED_FLAG | (compressedSize + Integer.BYTES))
                        .writeInt(size)
                        .writeBytes(compressed, 0, compressedSize);
                return;
            }
        }
        output.writeInt(size).writeBytes(serialized, 0, size);
    }

    private static void serialize(Envelope envelope, CodedOutputStream output) {
        try {
            envelope.writeTo(output);
            output.flush();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /**
     * Consumes the next frame of {@code input}, if all of it has arrived.
     *
     * @return null for an incomplete frame or a keepalive
     */
    @Nullable
    Envelope decode(ByteBuf input) throws InvalidProtocolBufferException {
        if (input.readableBytes() < HEADER_BYTES) {
            return null;
        }
        int header = input.getInt(input.readerIndex());
        int length = checkLength(header & ~COMPRESSED_FLAG);
        if (input.readableBytes() < HEADER_BYTES + length) {
            return null;
        }
        input.skipBytes(HEADER_BYTES);
        if (header == 0) {
            return null;
        }
        if ((header & COMPRESSED_FLAG) != 0) {
            return Envelope.parseFrom(decompressPayload(input.readSlice(length)));
        }
        if (length > scratch.length) {
            return Envelope.parseFrom(input.readSlice(length).nioBuffer());
        }
        input.readBytes(scratch, 0, length);
        return Envelope.parser().parseFrom(scratch, 0, length);
    }

    private byte[] decompressPayload(ByteBuf payload) {
        if (payload.readableBytes() < Integer.BYTES) {
            throw new CorruptedFrameException("A compressed frame lacks its original length");
        }
        byte[] original = new byte[checkLength(payload.readInt())];
        int length = payload.readableBytes();
        byte[] compressed = getBuffer(length);
        payload.readBytes(compressed, 0, length);
        try {
            long size = Zstd.decompressByteArray(original, 0, original.length, compressed, 0, length);
            if (size != original.length) {
                throw new CorruptedFrameException(
                        "Decompressed %d bytes, expected %d".formatted(size, original.length));
            }
            return original;
        } catch (ZstdException e) {
            throw new CorruptedFrameException("Cannot decompress a frame of %d bytes".formatted(length), e);
        }
    }

    private byte[] getBuffer(int size) {
        return size <= scratch.length ? scratch : new byte[size];
    }

    private static int checkLength(int length) {
        if (length < 0 || length > Network.MAX_MESSAGE_BYTES) {
            throw new TooLongFrameException("Frame length=%s exceeds %d"
                    .formatted(Integer.toUnsignedString(length), Network.MAX_MESSAGE_BYTES));
        }
        return length;
    }
}
