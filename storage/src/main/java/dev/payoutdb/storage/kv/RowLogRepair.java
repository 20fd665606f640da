package dev.payoutdb.storage.kv;

import dev.payoutdb.core.proto.StoredRowFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Recomputes the damaged rows of a {@link RowLog} from its {@link LogParity}. The key of such a row is unknown, so it would make all
 * tables of the log unreadable. The rows' checksums locate the damage, which must lie in distinct columns. See journal/row-log-parity.md.
 */
final class RowLogRepair {
    private static final int PAGE_BYTES = 4 << 10;
    private static final int SECTOR_BYTES = 512;
    private static final int HEADER_BYTES = MappedRows.ROW_START + RowEncoding.HEADER_BYTES;

    /** Bounds the work for a damaged length. */
    private static final int MAX_REPAIRED_ROW_BYTES = 1 << 20;

    private final RowFile file;
    private final long byteCount;

    /** The XOR of all errors that are not corrected yet. */
    private final LogParity syndrome = new LogParity();

    private final Map<Long, byte[]> correctedPages = new HashMap<>();
    private long cachedPageOffset = -1;
    private byte[] cachedPage = {};

    private RowLogRepair(RowFile file, long byteCount) {
        this.file = file;
        this.byteCount = byteCount;
    }

    /** Returns whether the bytes that {@code stored} describes now match its checksum. Otherwise the file is unchanged. */
    static boolean repairFile(RowDirectory directory, RowFile file, StoredRowFile stored) throws IOException {
        RowLogRepair repair = new RowLogRepair(file, stored.getByteCount());
        if (!repair.correctRows(stored)) {
            return false;
        }
        // Whole pages are written, because a partial write would first read an unreadable sector.
        for (Map.Entry<Long, byte[]> page : repair.correctedPages.entrySet()) {
            ByteBuffer bytes = ByteBuffer.wrap(page.getValue());
            while (bytes.hasRemaining()) {
                file.getChannel().write(bytes, page.getKey() + bytes.position());
            }
        }
        directory.syncFile(file);
        return true;
    }

    private boolean correctRows(StoredRowFile stored) throws IOException {
        syndrome.addBytes(stored.getParity().toByteArray(), stored.getParity().size(), 0);
        for (long offset = 0; offset < byteCount; offset += PAGE_BYTES) {
            byte[] page = readPage(offset);
            syndrome.addBytes(page, page.length, offset);
        }
        CRC32C checksum = new CRC32C();
        for (long offset = 0; offset < byteCount; ) {
            byte[] row = readValidRow(offset, byteCount);
            row = row != null ? row : correctRow(offset);
            if (row == null) {
                return false;
            }
            checksum.update(row);
            offset += row.length;
        }
        return (int) checksum.getValue() == stored.getChecksum();
    }

    /** The damage may begin with the row, or with any of its sectors. The columns before it may have the errors of later rows. */
    private byte @Nullable [] correctRow(long offset) throws IOException {
        long endOffset = offset + Math.clamp(readRowLength(offset, byteCount), HEADER_BYTES, MAX_REPAIRED_ROW_BYTES);
        for (long start = offset; start < endOffset; start = (start / SECTOR_BYTES + 1) * SECTOR_BYTES) {
            byte[] row = readValidRow(offset, start);
            if (row != null) {
                byte[] damaged = readBytes(offset, row.length, byteCount);
                syndrome.addBytes(damaged, damaged.length, offset);
                syndrome.addBytes(row, row.length, offset);
                for (int index = 0; index < row.length; index++) {
                    long pageOffset = (offset + index) / PAGE_BYTES * PAGE_BYTES;
                    byte[] page = readPage(pageOffset);
                    page[(int) (offset + index - pageOffset)] = row[index];
                    correctedPages.put(pageOffset, page);
                }
                return row;
            }
        }
        return null;
    }

    private byte @Nullable [] readValidRow(long offset, long correctionStart) throws IOException {
        long length = readRowLength(offset, correctionStart);
        if (length > Math.min(byteCount - offset, MAX_REPAIRED_ROW_BYTES)) {
            return null;
        }
        byte[] row = readBytes(offset, (int) length, correctionStart);
        return BigEndian.readInt(row, 0) == file.computeChecksum(row, 0, row.length, offset) ? row : null;
    }

    private long readRowLength(long offset, long correctionStart) throws IOException {
        return offset + HEADER_BYTES > byteCount
                ? HEADER_BYTES
                : MappedRows.ROW_START
                        + Integer.toUnsignedLong(RowEncoding.readByteCount(
                                readBytes(offset, HEADER_BYTES, correctionStart), MappedRows.ROW_START));
    }

    /** Applies the syndrome to the one stripe's length of bytes that begins at {@code correctionStart}. */
    private byte[] readBytes(long offset, int length, long correctionStart) throws IOException {
        byte[] bytes = new byte[length];
        for (int index = 0; index < length; ) {
            int pageIndex = (int) ((offset + index) % PAGE_BYTES);
            int count = Math.min(length - index, PAGE_BYTES - pageIndex);
            System.arraycopy(readPage(offset + index - pageIndex), pageIndex, bytes, index, count);
            index += count;
        }
        long correctionEnd = Math.min(offset + length, correctionStart + LogParity.STRIPE_BYTES);
        for (long position = correctionStart; position < correctionEnd; position++) {
            bytes[(int) (position - offset)] ^= syndrome.getColumn(position);
        }
        return bytes;
    }

    /** An unreadable page consists of zeros. */
    private byte[] readPage(long offset) throws IOException {
        if (offset != cachedPageOffset) {
            int length = (int) Math.min(PAGE_BYTES, byteCount - offset);
            byte[] corrected = correctedPages.get(offset);
            try {
                cachedPage = corrected != null ? corrected : file.readBytes(offset, length);
            } catch (DamagedStoreException _) {
                cachedPage = new byte[length];
            }
            cachedPageOffset = offset;
        }
        return cachedPage;
    }
}
