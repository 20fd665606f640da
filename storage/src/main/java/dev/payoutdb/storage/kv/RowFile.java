package dev.payoutdb.storage.kv;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.util.HexFormat;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One open file of {@link RowFiles}. It is a sequence of blocks, each of which begins with a checksum. The checksum also covers the
 * file's ID and the block's offset, so that an intact block in a wrong location is damage too.
 */
final class RowFile {
    private static final Logger LOG = LoggerFactory.getLogger(RowFile.class);
    private static final Pattern NAME = Pattern.compile("[0-9a-f]{16}\\.(rows|run|filter|index)");

    static final int CHECKSUM_BYTES = Integer.BYTES;
    private static final int CACHE_LINE_BYTES = 64;

    /** A block's offset and length. */
    static final int POINTER_BYTES = Long.BYTES + Integer.BYTES;

    enum Kind {
        /** The only kind that grows after it is committed. RocksDB would take a name that ends with ".log" for its own. */
        LOG,
        RUN,
        FILTER,
        INDEX;

        String formatName(long id) {
            return HexFormat.of().toHexDigits(id) + "." + getExtension();
        }

        boolean matchesName(String name) {
            return isRowFile(name) && name.endsWith(getExtension());
        }

        private String getExtension() {
            return this == LOG ? "rows" : name().toLowerCase(Locale.ROOT);
        }
    }

    private final RowDirectory directory;
    private final String name;
    private final long id;
    private final FileChannel channel;
    private final AtomicInteger referenceCount = new AtomicInteger();
    private @Nullable Arena arena;
    private @Nullable MemorySegment wholeMapping;

    RowFile(RowDirectory directory, String name, long id, FileChannel channel) {
        this.directory = directory;
        this.name = name;
        this.id = id;
        this.channel = channel;
    }

    static boolean isRowFile(String name) {
        return NAME.matcher(name).matches();
    }

    String getName() {
        return name;
    }

    long getId() {
        return id;
    }

    FileChannel getChannel() {
        return channel;
    }

    /** Maps the first {@code byteCount} bytes until the file is closed. A shorter file grows. */
    MemorySegment map(long byteCount) throws IOException {
        return channel.map(FileChannel.MapMode.READ_ONLY, 0, byteCount, getArena());
    }

    /** Returns the owner of memory that is freed when the file is closed. */
    @SuppressWarnings("MustBeClosedChecker") // Closing the file closes it.
    synchronized Arena getArena() {
        if (arena == null) {
            arena = Arena.ofShared();
        }
        return arena;
    }

    /** Makes the reads of this immutable file need no system call. A cold read then loads its neighbors too, so that suits only recent files. */
    void mapForReads(long byteCount) throws IOException {
        wholeMapping = map(byteCount);
    }

    /** Returns the verified block at {@code offset}, with its checksum. */
    byte[] readBlock(long offset, int byteCount) throws IOException {
        return wholeMapping == null
                ? verifyBlock(readBytes(offset, byteCount), offset)
                : readBlock(wholeMapping, offset, byteCount);
    }

    /** Returns the verified block whose offset and length begin at {@code pointer[start]}. */
    byte[] readBlock(byte[] pointer, int start) throws IOException {
        return readBlock(BigEndian.readLong(pointer, start), BigEndian.readInt(pointer, start + Long.BYTES));
    }

    /** As {@link #readBlock(long, int)}, without a system call. */
    byte[] readBlock(MemorySegment mapping, long offset, int byteCount) {
        byte[] block = new byte[byteCount];
        MemorySegment.copy(mapping, ValueLayout.JAVA_BYTE, offset, block, 0, byteCount);
        return verifyBlock(block, offset);
    }

    /** Loads a range into the processor's cache, if the file is mapped. The result has no meaning. */
    long touchBytes(long offset, int byteCount) {
        return wholeMapping == null ? 0 : touchBytes(wholeMapping, offset, byteCount);
    }

    static long touchBytes(MemorySegment mapping, long offset, int byteCount) {
        long sum = 0;
        for (long line = offset & -CACHE_LINE_BYTES; line < offset + byteCount; line += CACHE_LINE_BYTES) {
            sum += mapping.get(ValueLayout.JAVA_BYTE, line);
        }
        return sum;
    }

    byte[] readBytes(long offset, int byteCount) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(byteCount);
        try {
            while (bytes.hasRemaining()) {
                if (channel.read(bytes, offset + bytes.position()) < 0) {
                    throw createDamageError("ends before offset=" + (offset + byteCount));
                }
            }
        } catch (ClosedChannelException e) {
            throw e;
        } catch (IOException e) {
            if (RocksErrors.isLostData(e)) {
                throw createDamageError("is unreadable at offset=%d: %s".formatted(offset, e.getMessage()));
            }
            throw e;
        }
        return bytes.array();
    }

    private byte[] verifyBlock(byte[] block, long offset) {
        if (BigEndian.readInt(block, 0) != computeChecksum(block, 0, block.length, offset)) {
            throw createDamageError("has an invalid block at offset=" + offset);
        }
        return block;
    }

    /** Returns the checksum of the block of {@code byteCount} bytes at {@code bytes[start]}, whose file offset is {@code offset}. */
    int computeChecksum(byte[] bytes, int start, int byteCount, long offset) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, start + CHECKSUM_BYTES, byteCount - CHECKSUM_BYTES);
        return (int) checksum.getValue() ^ Long.hashCode(id + offset);
    }

    DamagedStoreException createDamageError(String problem) {
        return new DamagedStoreException("file=%s %s".formatted(directory.resolve(name), problem), null);
    }

    void retain() {
        referenceCount.incrementAndGet();
    }

    /** Returns whether that was the last reference. */
    boolean release() {
        return referenceCount.decrementAndGet() == 0;
    }

    synchronized void close() {
        if (arena != null) {
            arena.close();
        }
        try {
            channel.close();
        } catch (IOException e) {
            LOG.warn("Cannot close file={}", directory.resolve(name), e);
        }
    }
}
