package dev.payoutdb.storage.disk;

import dev.payoutdb.core.runtime.DiskFile;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.function.Consumer;

/** A file of a {@link FileDisk}. */
final class ChannelFile implements DiskFile {
    /** The JDK copies a heap buffer through a direct one of the same size, which it then caches for each thread. */
    private static final int MAX_TRANSFER_BYTES = 1 << 20;

    private final Path path;
    private final FileChannel channel;
    private final Object fileKey;
    private final Consumer<ChannelFile> onClosed;

    ChannelFile(Path path, FileChannel channel, Consumer<ChannelFile> onClosed) throws IOException {
        this.path = path;
        this.channel = channel;
        this.onClosed = onClosed;
        fileKey = readFileKey();
    }

    /** Returns the device and the inode that the path has now. */
    private Object readFileKey() throws IOException {
        return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
    }

    /** Throws if the open file is no longer at its path. It would go on accepting fsyncs that no restart finds. */
    void verifyPath() {
        try {
            if (!readFileKey().equals(fileKey)) {
                throw new FileSystemException(path.toString(), null, "Another file has this path");
            }
        } catch (IOException e) {
            // The owner closes a file before it deletes it.
            if (channel.isOpen()) {
                throw new UncheckedIOException(
                        "file=%s was deleted, moved or replaced while the process ran".formatted(path), e);
            }
        }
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
        verifyPath();
    }

    @Override
    public void close() {
        onClosed.accept(this);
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
