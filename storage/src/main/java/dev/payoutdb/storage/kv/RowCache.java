package dev.payoutdb.storage.kv;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hashing;
import com.google.common.primitives.ImmutableLongArray;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Copies of recently written rows in a ring file, with a set-associative index on the heap. A hit costs one read, usually from
 * the page cache. The file is unlinked, and every failure is a miss, so that only the store can call a row absent.
 *
 * <p>An entry is a checksum, the key's length, the key and the value. The checksum also covers the entry's address, which
 * keeps growing when the ring wraps around. One thread at a time changes the cache, and any thread may read it meanwhile.
 */
public final class RowCache implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(RowCache.class);

    static final int BUCKET_SLOT_COUNT = 8;

    // A slot is 0, or from its highest bit down: a tag of the key's hash, the entry's length and its address.
    private static final int ADDRESS_BITS = 36;
    private static final int LENGTH_BITS = 12;
    private static final long ADDRESS_MASK = (1L << ADDRESS_BITS) - 1;
    private static final long TAG_MASK = -1L << (ADDRESS_BITS + LENGTH_BITS);
    private static final int MAX_ENTRY_BYTES = (1 << LENGTH_BITS) - 1;

    private static final int HEADER_BYTES = Integer.BYTES + Short.BYTES;
    private static final int WRITE_BUFFER_BYTES = 128 << 10;

    /** Bounds the dirty pages, whose write-back in one burst would delay the journal's fsyncs. */
    private static final int SYNC_INTERVAL_BYTES = 4 << 20;

    private final FileChannel file;
    private final long fileBytes;
    private final AtomicLongArray slots;
    private final ByteBuffer writeBuffer = ByteBuffer.allocate(WRITE_BUFFER_BYTES);

    /** The hash and the slot of each row that {@link #publishRows} will add. */
    private ImmutableLongArray.Builder preparedRows = ImmutableLongArray.builder();

    private long nextAddress;
    private long syncedAddress;
    private volatile long publishedAddress;

    RowCache(FileChannel file, long fileBytes, int slotCount) {
        checkArgument(
                Long.bitCount(fileBytes) == 1 && fileBytes > MAX_ENTRY_BYTES,
                "fileBytes must be a power of two above %s, was %s",
                MAX_ENTRY_BYTES,
                fileBytes);
        this.fileBytes = fileBytes;
        slots = new AtomicLongArray(Math.ceilDiv(slotCount, BUCKET_SLOT_COUNT) * BUCKET_SLOT_COUNT);
        this.file = file;
    }

    /** Creates an empty cache in {@code directory}. {@code fileBytes} must be a power of two. */
    public static RowCache create(Path directory, long fileBytes, int slotCount) {
        try {
            FileChannel file = FileChannel.open(
                    Files.createTempFile(directory, "row-cache-", ".tmp"),
                    StandardOpenOption.READ,
                    StandardOpenOption.WRITE,
                    StandardOpenOption.DELETE_ON_CLOSE);
            return new RowCache(file, fileBytes, slotCount);
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot create a row cache in directory=" + directory, e);
        }
    }

    byte @Nullable [] get(byte[] key) {
        long slot = findSlot(key);
        return slot == 0 ? null : readValue(slot, key);
    }

    /** Returns the slot that probably has {@code key}, or 0 if there is none or the ring has overwritten its entry. */
    long findSlot(byte[] key) {
        long hash = computeHash(key);
        int bucket = getBucket(hash);
        for (int index = bucket; index < bucket + BUCKET_SLOT_COUNT; index++) {
            long slot = slots.get(index);
            if (hasTag(slot, hash)) {
                return ((publishedAddress - slot) & ADDRESS_MASK) <= fileBytes ? slot : 0;
            }
        }
        return 0;
    }

    private byte @Nullable [] readValue(long slot, byte[] key) {
        ByteBuffer entry = ByteBuffer.allocate((int) (slot >>> ADDRESS_BITS) & MAX_ENTRY_BYTES);
        try {
            file.read(entry, slot & (fileBytes - 1));
        } catch (IOException _) {
            return null;
        }
        byte[] bytes = entry.array();
        int keyEnd = HEADER_BYTES + key.length;
        boolean isHit = !entry.hasRemaining()
                && entry.getInt(0) == computeChecksum(bytes, 0, bytes.length, slot)
                && entry.getShort(Integer.BYTES) == key.length
                && Arrays.equals(bytes, HEADER_BYTES, keyEnd, key, 0, key.length);
        return isHit ? Arrays.copyOfRange(bytes, keyEnd, bytes.length) : null;
    }

    /** Removes the row of {@code key}, and prepares {@code value} as its next one, unless it is null or too large. */
    void prepareRow(byte[] key, byte @Nullable [] value) {
        long hash = computeHash(key);
        int bucket = getBucket(hash);
        for (int index = bucket; index < bucket + BUCKET_SLOT_COUNT; index++) {
            if (hasTag(slots.getPlain(index), hash)) {
                slots.set(index, 0);
            }
        }
        if (value != null && HEADER_BYTES + key.length + value.length <= MAX_ENTRY_BYTES) {
            preparedRows.add(hash).add((hash & TAG_MASK) | appendEntry(key, value));
        }
    }

    /** Returns the length and the address of the new entry, as a slot has them. */
    private long appendEntry(byte[] key, byte[] value) {
        int entryBytes = HEADER_BYTES + key.length + value.length;
        long lapRemainingBytes = -nextAddress & (fileBytes - 1);
        if (entryBytes > writeBuffer.remaining() || entryBytes > lapRemainingBytes) {
            flushBuffer();
            nextAddress += entryBytes > lapRemainingBytes ? lapRemainingBytes : 0;
        }
        long address = nextAddress & ADDRESS_MASK;
        int offset = writeBuffer.position();
        writeBuffer.putInt(0).putShort((short) key.length).put(key).put(value);
        writeBuffer.putInt(offset, computeChecksum(writeBuffer.array(), offset, entryBytes, address));
        nextAddress += entryBytes;
        return (long) entryBytes << ADDRESS_BITS | address;
    }

    private void flushBuffer() {
        writeBuffer.flip();
        try {
            while (writeBuffer.hasRemaining()) {
                file.write(writeBuffer, (nextAddress - writeBuffer.remaining()) & (fileBytes - 1));
            }
        } catch (IOException e) {
            LOG.debug("Cannot write to a row cache, so its entries before address={} are misses", nextAddress, e);
        }
        writeBuffer.clear();
    }

    /** Adds the prepared rows, each in place of its bucket's oldest, and syncs the file on {@code executor} when it is due. */
    void publishRows(Executor executor) {
        flushBuffer();
        publishedAddress = nextAddress;
        ImmutableLongArray rows = preparedRows.build();
        for (int index = 0; index < rows.length(); index += 2) {
            slots.setRelease(selectSlot(rows.get(index)), rows.get(index + 1));
        }
        discardPreparedRows();
        if (nextAddress - syncedAddress >= SYNC_INTERVAL_BYTES) {
            syncedAddress = nextAddress;
            executor.execute(this::syncFile);
        }
    }

    void discardPreparedRows() {
        preparedRows = ImmutableLongArray.builder();
    }

    private int selectSlot(long hash) {
        int bucket = getBucket(hash);
        int oldestIndex = bucket;
        for (int index = bucket; index < bucket + BUCKET_SLOT_COUNT; index++) {
            if (slots.getPlain(index) == 0) {
                return index;
            }
            oldestIndex = getAgeBytes(index) > getAgeBytes(oldestIndex) ? index : oldestIndex;
        }
        return oldestIndex;
    }

    private long getAgeBytes(int index) {
        return (nextAddress - slots.getPlain(index)) & ADDRESS_MASK;
    }

    private void syncFile() {
        try {
            file.force(false);
        } catch (IOException e) {
            LOG.debug("Cannot sync a row cache", e);
        }
    }

    void clear() {
        for (int index = 0; index < slots.length(); index++) {
            slots.set(index, 0);
        }
    }

    private int getBucket(long hash) {
        long bucketCount = slots.length() / BUCKET_SLOT_COUNT;
        return (int) ((Integer.toUnsignedLong((int) hash) * bucketCount) >>> Integer.SIZE) * BUCKET_SLOT_COUNT;
    }

    private static boolean hasTag(long slot, long hash) {
        return slot != 0 && ((slot ^ hash) & TAG_MASK) == 0;
    }

    private static long computeHash(byte[] key) {
        return Hashing.farmHashFingerprint64().hashBytes(key).asLong();
    }

    private static int computeChecksum(byte[] bytes, int offset, int entryBytes, long address) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset + Integer.BYTES, entryBytes - Integer.BYTES);
        return (int) checksum.getValue() ^ Long.hashCode(address & ADDRESS_MASK);
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            LOG.debug("Cannot close a row cache", e);
        }
    }
}
