package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.DiskFile;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The start of a segment. It holds the state of every shard at that moment, so replay can begin at any segment.
 *
 * @param previousLength the offset at which the entries of the previous segment end
 */
record SegmentHeader(long sequence, long salt, long previousLength, List<ShardCheckpoint> checkpoints) {
    static final int FORMAT_VERSION = 1;

    /** "PAYOUTJL" in ASCII. */
    private static final long MAGIC = 0x5041594f55544a4cL;

    /** Magic, version, header size and their checksum. Every format version starts with these. */
    private static final int PREAMBLE_BYTES = 20;

    private static final int FIXED_BYTES = PREAMBLE_BYTES + 3 * Long.BYTES + Integer.BYTES;

    int getSize() {
        return FIXED_BYTES
                + checkpoints.stream().mapToInt(ShardCheckpoint::getSize).sum();
    }

    ByteBuffer encode() {
        ByteBuffer buffer = ByteBuffer.allocate(getSize());
        buffer.putLong(MAGIC).putInt(FORMAT_VERSION).putInt(buffer.capacity());
        buffer.putInt(computeChecksum(buffer, 0, buffer.position()));
        buffer.putLong(sequence).putLong(salt).putLong(previousLength);
        checkpoints.forEach(checkpoint -> checkpoint.encode(buffer));
        buffer.putInt(computeChecksum(buffer, PREAMBLE_BYTES, buffer.position() - PREAMBLE_BYTES));
        return buffer.flip();
    }

    /** Reads a header. A segment gets its name only after its header is durable, so no header is ever torn. */
    static SegmentHeader read(DiskFile file, String fileName) {
        ByteBuffer preamble = readChecksummed(file, fileName, 0, PREAMBLE_BYTES);
        if (preamble.getLong() != MAGIC) {
            throw new CorruptLogException("file=%s is not a journal segment".formatted(fileName));
        }
        int version = preamble.getInt();
        if (version != FORMAT_VERSION) {
            throw new UnsupportedFormatException(
                    "file=%s has formatVersion=%d, and this release reads only formatVersion=%d. Run the release that wrote it."
                            .formatted(fileName, version, FORMAT_VERSION));
        }
        ByteBuffer body = readChecksummed(file, fileName, PREAMBLE_BYTES, preamble.getInt() - PREAMBLE_BYTES);
        long sequence = body.getLong();
        long salt = body.getLong();
        long previousLength = body.getLong();
        List<ShardCheckpoint> checkpoints = new ArrayList<>();
        while (body.hasRemaining()) {
            checkpoints.add(ShardCheckpoint.decode(body));
        }
        return new SegmentHeader(sequence, salt, previousLength, checkpoints);
    }

    /** Reads {@code size} bytes, of which the last four are the checksum of the others, and returns the others. */
    private static ByteBuffer readChecksummed(DiskFile file, String fileName, int offset, int size) {
        if (size < Integer.BYTES || file.getSize() - offset < size) {
            throw new CorruptLogException("file=%s ends inside its header".formatted(fileName));
        }
        ByteBuffer buffer = ByteBuffer.allocate(size);
        file.read(offset, buffer);
        int contentBytes = size - Integer.BYTES;
        if (buffer.getInt(contentBytes) != computeChecksum(buffer, 0, contentBytes)) {
            throw new CorruptLogException("file=%s has a checksum mismatch in its header".formatted(fileName));
        }
        return buffer.position(0).limit(contentBytes);
    }

    private static int computeChecksum(ByteBuffer buffer, int start, int size) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), buffer.arrayOffset() + start, size);
        return (int) checksum.getValue();
    }
}
