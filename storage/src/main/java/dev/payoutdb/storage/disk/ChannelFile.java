package dev.payoutdb.storage.disk;

import dev.payoutdb.core.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/** A file of a {@link FileDisk}. */
final class ChannelFile implements DiskFile {
    /** The JDK copies a heap buffer through a direct one of the same size, which it then caches for each thread. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final Path path;
    private final FileChannel channel;

    ChannelFile(Path path, FileChannel channel) {
        this.path = path;
        this.channel = channel;
    }

    @Override
    public long getSize() {
        try {
            return channel.size();
        } catch (IOException e) {
            throw wrapFailure("stat", e);
        }
    }

    @Override
    public void write(long offset, ByteBuffer source) {
        try {
            for (long nextOffset = offset; source.hasRemaining(); ) {
                int byteCount = channel.write(sliceNextTransfer(source), nextOffset);
                source.position(source.position() + byteCount);
                nextOffset += byteCount;
            }
        } catch (IOException e) {
            throw wrapFailure("write", e);
        }
    }

    @Override
    public void read(long offset, ByteBuffer target) {
        try {
            for (long nextOffset = offset; target.hasRemaining(); ) {
                int byteCount = channel.read(sliceNextTransfer(target), nextOffset);
                if (byteCount < 0) {
                    throw new EOFException("The file ends before offset=" + nextOffset);
                }
                target.position(target.position() + byteCount);
                nextOffset += byteCount;
            }
        } catch (IOException e) {
            throw wrapFailure("read", e);
        }
    }

    @Override
    public void truncate(long size) {
        try {
            channel.truncate(size);
        } catch (IOException e) {
            throw wrapFailure("truncate", e);
        }
    }

    /** Calls fdatasync, which also persists the file's size. */
    @Override
    public void sync() {
        try {
            channel.force(false);
        } catch (IOException e) {
            throw wrapFailure("fdatasync", e);
        }
    }

    @Override
    public void close() {
        try {
            channel.close();
        } catch (IOException e) {
            throw wrapFailure("close", e);
        }
    }

    private static ByteBuffer sliceNextTransfer(ByteBuffer buffer) {
        return buffer.slice(buffer.position(), Math.min(buffer.remaining(), MAX_TRANSFER_BYTES));
    }

    private UncheckedIOException wrapFailure(String operation, IOException cause) {
        return new UncheckedIOException("Cannot %s file=%s".formatted(operation, path), cause);
    }
}
