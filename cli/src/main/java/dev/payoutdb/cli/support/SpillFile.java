package dev.payoutdb.cli.support;

import com.google.common.base.Preconditions;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.DataInput;
import java.io.DataInputStream;
import java.io.DataOutput;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of records in a temporary file, written first and then read. Only its owner can open the file, and on Unix
 * it is unlinked at once, so a killed process leaves nothing behind. It is thread-safe.
 */
public final class SpillFile<T> implements Closeable {
    private static final int BUFFER_BYTES = 16 * 1024;

    /** The binary form of a record. */
    public interface Codec<T> {
        void write(DataOutput output, T value) throws IOException;

        T read(DataInput input) throws IOException;
    }

    private final Codec<T> codec;
    private final FileChannel channel;
    private final DataOutputStream output;
    private @Nullable DataInputStream input;

    /** Negative until the first read. */
    private long unreadCount = -1;

    private long recordCount;

    public SpillFile(Codec<T> codec) throws IOException {
        this.codec = codec;
        channel = FileChannel.open(
                Files.createTempFile("payoutdb-", ".tmp"),
                StandardOpenOption.READ,
                StandardOpenOption.WRITE,
                StandardOpenOption.DELETE_ON_CLOSE);
        output = new DataOutputStream(new BufferedOutputStream(Channels.newOutputStream(channel), BUFFER_BYTES));
    }

    public synchronized void append(T value) {
        Preconditions.checkState(unreadCount < 0, "append() after readNext()");
        try {
            codec.write(output, value);
            recordCount++;
        } catch (IOException error) {
            throw new UncheckedIOException(
                    "Cannot write a temporary file in java.io.tmpdir=" + System.getProperty("java.io.tmpdir"), error);
        }
    }

    /** Returns up to {@code maxCount} further records, and none at the end. */
    public synchronized List<T> readNext(int maxCount) throws IOException {
        if (input == null) {
            output.flush();
            unreadCount = recordCount;
            input = new DataInputStream(
                    new BufferedInputStream(Channels.newInputStream(channel.position(0)), BUFFER_BYTES));
        }
        List<T> values = new ArrayList<>();
        for (; unreadCount > 0 && values.size() < maxCount; unreadCount--) {
            values.add(codec.read(input));
        }
        return values;
    }

    /** Makes the next read start at the first record. */
    public synchronized void rewind() {
        input = null;
    }

    @Override
    public synchronized void close() throws IOException {
        // This frees the read buffer, which thousands of closed partitions would otherwise keep.
        input = new DataInputStream(InputStream.nullInputStream());
        channel.close();
    }
}
