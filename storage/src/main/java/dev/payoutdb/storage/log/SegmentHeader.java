package dev.payoutdb.storage.log;

import dev.payoutdb.core.runtime.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The start of a segment. It holds the state of every shard at that moment, so replay can begin at any segment.
 *
 * @param previousLength the offset at which the entries of the previous segment end
 */
record SegmentHeader(int version, long sequence, long salt, long previousLength, List<ShardCheckpoint> checkpoints) {
    private static final int FORMAT_VERSION = 3;

    /** The distance between the salts of consecutive segments. It exceeds every offset. */
    private static final long SALT_STRIDE = 1L << 40;

    /** "PAYOUTJL" in ASCII. */
    private static final long MAGIC = 0x5041594f55544a4cL;

    /** Magic, version, header size and their checksum. Every format version starts with these. */
    private static final int PREAMBLE_BYTES = 20;

    private static final int FIXED_BYTES = PREAMBLE_BYTES + 3 * Long.BYTES + Integer.BYTES;

    /** The sequence and the salt follow the preamble. */
    static final int SEQUENCE_OFFSET = PREAMBLE_BYTES;

    static SegmentHeader create(long sequence, long baseSalt, long previousLength, List<ShardCheckpoint> checkpoints) {
        return new SegmentHeader(
                FORMAT_VERSION, sequence, baseSalt + sequence * SALT_STRIDE, previousLength, checkpoints);
    }

    /** Returns what all segments of a journal share, and from which each one's salt is derived. */
    long getBaseSalt() {
        return salt - sequence * SALT_STRIDE;
    }

    boolean isCurrentVersion() {
        return version == FORMAT_VERSION;
    }

    /** Returns whether the writer kept zeros after the last entry. */
    boolean hasReserve() {
        return version >= 2;
    }

    private static boolean hasEpochIds(int version) {
        return version >= 3;
    }

    int getSize() {
        return FIXED_BYTES
                + checkpoints.stream()
                        .mapToInt(checkpoint -> checkpoint.getSize(hasEpochIds(version)))
                        .sum();
    }

    ByteBuffer encode() {
        ByteBuffer buffer = ByteBuffer.allocate(getSize());
        buffer.putLong(MAGIC).putInt(version).putInt(buffer.capacity());
        buffer.putInt(computeChecksum(buffer, 0, buffer.position()));
        buffer.putLong(sequence).putLong(salt).putLong(previousLength);
        checkpoints.forEach(checkpoint -> checkpoint.encode(buffer, hasEpochIds(version)));
        buffer.putInt(computeChecksum(buffer, PREAMBLE_BYTES, buffer.position() - PREAMBLE_BYTES));
        return buffer.flip();
    }

    /** Reads a header, or returns nothing if it is damaged. A segment gets its name only after its header is durable. */
    static Optional<SegmentHeader> read(DiskFile file, String fileName) {
        ByteBuffer preamble = readChecksummed(file, 0, PREAMBLE_BYTES);
        if (preamble == null || preamble.getLong() != MAGIC) {
            return Optional.empty();
        }
        int version = preamble.getInt();
        if (version < 1 || version > FORMAT_VERSION) {
            throw new UnsupportedFormatException(
                    "file=%s has formatVersion=%d, and this release reads only up to formatVersion=%d. Run the release that wrote it."
                            .formatted(fileName, version, FORMAT_VERSION));
        }
        ByteBuffer body = readChecksummed(file, PREAMBLE_BYTES, preamble.getInt() - PREAMBLE_BYTES);
        if (body == null) {
            return Optional.empty();
        }
        long sequence = body.getLong();
        long salt = body.getLong();
        long previousLength = body.getLong();
        List<ShardCheckpoint> checkpoints = new ArrayList<>();
        while (body.hasRemaining()) {
            checkpoints.add(ShardCheckpoint.decode(body, hasEpochIds(version)));
        }
        return Optional.of(new SegmentHeader(version, sequence, salt, previousLength, checkpoints));
    }

    /** Reads {@code size} bytes, and returns all but the last four if those are their checksum, or else null. */
    private static @Nullable ByteBuffer readChecksummed(DiskFile file, int offset, int size) {
        if (size < Integer.BYTES || file.getSize() - offset < size) {
            return null;
        }
        ByteBuffer buffer = ByteBuffer.allocate(size);
        try {
            file.read(offset, buffer);
        } catch (UncheckedIOException _) {
            // The scan of the segment's entries logs the error.
            return null;
        }
        int contentBytes = size - Integer.BYTES;
        boolean isValid = buffer.getInt(contentBytes) == computeChecksum(buffer, 0, contentBytes);
        return isValid ? buffer.position(0).limit(contentBytes) : null;
    }

    private static int computeChecksum(ByteBuffer buffer, int start, int size) {
        CRC32C checksum = new CRC32C();
        checksum.update(buffer.array(), buffer.arrayOffset() + start, size);
        return (int) checksum.getValue();
    }
}
