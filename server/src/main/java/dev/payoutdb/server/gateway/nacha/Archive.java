package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;

/** A store of immutable objects that all gateways share, and that is never restored with the cluster. It is thread-safe, and blocks. */
interface Archive extends AutoCloseable {
    /** Returns the object's content, or nothing if it certainly does not exist. */
    Optional<InputStream> openObject(String name) throws IOException;

    boolean hasObject(String name) throws IOException;

    /** Returns whether an object's name begins with {@code prefix}, and sorts after {@code name}. */
    boolean hasObjectAfter(String prefix, String name) throws IOException;

    /**
     * Stores the object atomically and durably, unless it exists.
     *
     * @return whether this call has stored it
     * @throws IOException if the object may have been stored, or may still be
     */
    @CanIgnoreReturnValue
    boolean createObject(String name, ByteSource content) throws IOException;

    @Override
    default void close() {}
}
