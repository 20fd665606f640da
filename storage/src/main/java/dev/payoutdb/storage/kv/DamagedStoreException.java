package dev.payoutdb.storage.kv;

import org.jspecify.annotations.Nullable;

/** A file of a key-value store is missing, truncated or fails its checksum. The store's other rows may be intact. */
public final class DamagedStoreException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public DamagedStoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
