package dev.payoutdb.storage.kv;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.StoredRowFile;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** Appends to a {@link RowFile} through a buffer, and keeps the checksum of the whole file. */
@SuppressWarnings("ByteBufferBackingArray") // The buffer is allocated here, so it has no offset.
final class RowFileWriter {
    private static final int BUFFER_BYTES = 128 << 10;

    /** Bounds the dirty pages, whose write-back in one burst would delay the journal's fsyncs. */
    private static final int SYNC_INTERVAL_BYTES = 8 << 20;

    private final RowDirectory directory;
    private final RowFile file;
    private final CRC32C checksum = new CRC32C();
    private final @Nullable LogParity parity;
    private ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
    private int blockStart;
    private long writtenBytes;

    /** These are durable once {@link #runningSync} has succeeded. */
    private long syncedBytes;

    private @Nullable Future<Boolean> runningSync;

    /** {@code file} must be empty. */
    RowFileWriter(RowDirectory directory, RowFile file) {
        this.directory = directory;
        this.file = file;
        parity = RowFile.Kind.LOG.matchesName(file.getName()) ? new LogParity() : null;
    }

    /** Verifies the bytes of {@code file} that {@code stored} describes, and discards those after them. */
    static RowFileWriter resume(RowDirectory directory, RowFile file, StoredRowFile stored) throws IOException {
        RowFileWriter writer = new RowFileWriter(directory, file);
        long byteCount = stored.getByteCount();
        for (long offset = 0; offset < byteCount; offset += BUFFER_BYTES) {
            byte[] bytes = file.readBytes(offset, (int) Math.min(BUFFER_BYTES, byteCount - offset));
            writer.countWrittenBytes(bytes, bytes.length);
        }
        if ((int) writer.checksum.getValue() != stored.getChecksum()) {
            throw file.createDamageError("fails its checksum");
        }
        file.getChannel().truncate(byteCount).position(byteCount);
        writer.syncedBytes = byteCount;
        return writer;
    }

    RowFile getFile() {
        return file;
    }

    long getByteCount() {
        return writtenBytes + buffer.position();
    }

    /** Returns a buffer for up to {@code maxBytes} of a block's content, which {@link #endBlock} completes. */
    ByteBuffer beginBlock(int maxBytes) throws IOException {
        reserve(RowFile.CHECKSUM_BYTES + maxBytes);
        blockStart = buffer.position();
        return buffer.putInt(0);
    }

    void endBlock() {
        buffer.putInt(
                blockStart,
                file.computeChecksum(
                        buffer.array(), blockStart, buffer.position() - blockStart, writtenBytes + blockStart));
    }

    private void reserve(int byteCount) throws IOException {
        if (buffer.remaining() < byteCount) {
            writeBuffer();
            if (buffer.capacity() != Math.max(byteCount, BUFFER_BYTES)) {
                buffer = ByteBuffer.allocate(Math.max(byteCount, BUFFER_BYTES));
            }
            if (writtenBytes - syncedBytes >= SYNC_INTERVAL_BYTES) {
                // A node's event loop may be waiting for a log, but never for a compaction.
                if (RowFile.Kind.LOG.matchesName(file.getName())) {
                    awaitRunningSync();
                    runningSync = directory.startSync(file);
                    syncedBytes = writtenBytes;
                } else {
                    syncFile();
                }
            }
        }
    }

    private void awaitRunningSync() throws IOException {
        if (runningSync != null) {
            try {
                Uninterruptibles.getUninterruptibly(runningSync);
            } catch (ExecutionException e) {
                if (e.getCause() instanceof IOException failure) {
                    throw failure;
                }
                throw new IOException("Cannot sync file=" + file.getName(), e);
            }
            runningSync = null;
        }
    }

    private void writeBuffer() throws IOException {
        if (buffer.position() > 0) {
            countWrittenBytes(buffer.array(), buffer.position());
            directory.appendBytes(file, buffer.flip());
            buffer.clear();
        }
    }

    private void countWrittenBytes(byte[] bytes, int byteCount) {
        checksum.update(bytes, 0, byteCount);
        if (parity != null) {
            parity.addBytes(bytes, byteCount, writtenBytes);
        }
        writtenBytes += byteCount;
    }

    private void syncFile() throws IOException {
        awaitRunningSync();
        if (syncedBytes < writtenBytes) {
            directory.syncFile(file);
            syncedBytes = writtenBytes;
        }
    }

    /** Makes all blocks durable, but not the file's name. */
    StoredRowFile sync() throws IOException {
        writeBuffer();
        syncFile();
        return StoredRowFile.newBuilder()
                .setId(file.getId())
                .setByteCount(writtenBytes)
                .setChecksum((int) checksum.getValue())
                .setParity(parity == null ? ByteString.EMPTY : parity.encode(writtenBytes))
                .build();
    }
}
