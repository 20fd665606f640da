package dev.payoutdb.storage.log;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.Empty;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.runtime.Network;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A journal entry: CRC32C (4 bytes), payload length (4), type (1), shard (4), payload. The checksum also covers the
 * segment's salt and the entry's offset, so a copy of an entry is invalid anywhere else, including inside a payload.
 */
record Entry(EntryType type, int shard, ByteString payload) {
    static final int HEADER_BYTES = 13;
    static final int MAX_BYTES = 2 * Network.MAX_MESSAGE_BYTES;

    private static final int LENGTH_OFFSET = 4;
    private static final int TYPE_OFFSET = 8;
    private static final int SHARD_OFFSET = 9;

    static int computeSize(MessageLite payload) {
        return HEADER_BYTES + payload.getSerializedSize();
    }

    /** Appends an entry to the heap buffer {@code target}. It will be stored at {@code fileOffset}. */
    static void encode(ByteBuffer target, long salt, long fileOffset, EntryType type, int shard, MessageLite payload) {
        int start = target.position();
        int payloadBytes = payload.getSerializedSize();
        target.putInt(0).putInt(payloadBytes).put(type.getCode()).putInt(shard);
        try {
            payload.writeTo(CodedOutputStream.newInstance(
                    target.array(), target.arrayOffset() + target.position(), payloadBytes));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        target.position(target.position() + payloadBytes);
        target.putInt(start, computeChecksum(target, start, HEADER_BYTES + payloadBytes, salt, fileOffset));
    }

    /** Appends an entry without a shard or a payload. */
    static void encodeMarker(ByteBuffer target, long salt, long fileOffset, EntryType type) {
        encode(target, salt, fileOffset, type, 0, Empty.getDefaultInstance());
    }

    /** Returns a {@link EntryType#FILLER} of {@code size} bytes, which will be stored at {@code fileOffset}. */
    static ByteBuffer encodeFiller(long salt, long fileOffset, int size) {
        ByteBuffer filler = ByteBuffer.allocate(size);
        filler.putInt(LENGTH_OFFSET, size - HEADER_BYTES).put(TYPE_OFFSET, EntryType.FILLER.getCode());
        return filler.putInt(0, computeChecksum(filler, 0, size, salt, fileOffset));
    }

    /** Returns the unverified size of the entry whose header is at {@code start}, or -1 if it is out of range. */
    static int peekSize(ByteBuffer source, int start) {
        int payloadBytes = source.getInt(start + LENGTH_OFFSET);
        return payloadBytes < 0 || payloadBytes > MAX_BYTES - HEADER_BYTES ? -1 : HEADER_BYTES + payloadBytes;
    }

    static boolean hasKnownType(ByteBuffer source, int start) {
        return EntryType.findByCode(source.get(start + TYPE_OFFSET)) != null;
    }

    /** Returns whether the unverified header at {@code start} is that of a chunk of {@code shard}. */
    static boolean isChunkOf(ByteBuffer source, int start, int shard) {
        EntryType type = EntryType.findByCode(source.get(start + TYPE_OFFSET));
        return source.getInt(start + SHARD_OFFSET) == shard && type != null && type.hasChunk();
    }

    /** Returns the entry at {@code start}, whose payload aliases {@code source}, or null if it is not valid. */
    static @Nullable Entry decode(ByteBuffer source, int start, long salt, long fileOffset) {
        int size = peekSize(source, start);
        EntryType type = EntryType.findByCode(source.get(start + TYPE_OFFSET));
        if (type == null
                || size < 0
                || size > source.limit() - start
                || source.getInt(start) != computeChecksum(source, start, size, salt, fileOffset)) {
            return null;
        }
        ByteString payload = UnsafeByteOperations.unsafeWrap(
                source.array(), source.arrayOffset() + start + HEADER_BYTES, size - HEADER_BYTES);
        return new Entry(type, source.getInt(start + SHARD_OFFSET), payload);
    }

    int getSize() {
        return HEADER_BYTES + payload.size();
    }

    /** Parses the payload into a message that does not alias the buffer. */
    <T> T parsePayload(Parser<T> parser) {
        return Protos.parse(parser, payload);
    }

    private static int computeChecksum(ByteBuffer buffer, int start, int size, long salt, long fileOffset) {
        CRC32C checksum = new CRC32C();
        checksum.update(Longs.toByteArray(salt + fileOffset));
        checksum.update(buffer.array(), buffer.arrayOffset() + start + LENGTH_OFFSET, size - LENGTH_OFFSET);
        return (int) checksum.getValue();
    }
}
