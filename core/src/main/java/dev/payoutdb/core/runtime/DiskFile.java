package dev.payoutdb.core.runtime;

import java.nio.ByteBuffer;

/** An open file. A write is durable only after a {@link #sync} that began after it. */
public interface DiskFile extends AutoCloseable {
    long getSize();

    /** Writes all remaining bytes of {@code source} at {@code offset}. */
    void write(long offset, ByteBuffer source);

    /** Fills the remainder of {@code target} from {@code offset}, and throws if the file ends first. */
    void read(long offset, ByteBuffer target);

    void truncate(long size);

    void sync();

    @Override
    void close();
}
