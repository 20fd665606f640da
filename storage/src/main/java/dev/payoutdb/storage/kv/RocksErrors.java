package dev.payoutdb.storage.kv;

import dev.payoutdb.storage.log.UnsupportedFormatException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.regex.Pattern;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** Classifies RocksDB's errors. */
final class RocksErrors {
    private static final Pattern NEWER_FORMAT = Pattern.compile("unsupported format_version|Unknown Footer version");
    private static final Pattern LOST_DATA = Pattern.compile("No such file or directory|Input/output error");

    private RocksErrors() {}

    /** RocksDB reports the table format of a later version as corruption. */
    static boolean isNewerFormat(RocksDBException error) {
        return NEWER_FORMAT.matcher(String.valueOf(error.getMessage())).find();
    }

    /** Other failures, such as a full disk or a lack of file descriptors, must never cause a store's replacement. */
    static boolean isDamage(RocksDBException error) {
        Status status = error.getStatus();
        return status != null
                && (status.getCode() == Status.Code.Corruption
                        || (status.getCode() == Status.Code.IOError && isLostData(error)));
    }

    static boolean isLostData(Exception error) {
        return LOST_DATA.matcher(String.valueOf(error.getMessage())).find();
    }

    static RuntimeException wrapFailure(String operationName, Path directory, Exception cause) {
        String message = "Cannot %s the key-value store in directory=%s: %s"
                .formatted(operationName, directory, cause.getMessage());
        return switch (cause) {
            case RocksDBException error
            when isNewerFormat(error) ->
                new UnsupportedFormatException(
                        message
                                + ". Run the release that wrote it. If none is newer, the file is damaged: move the directory away.");
            case RocksDBException error when isDamage(error) -> new DamagedStoreException(message, error);
            case IOException error -> new UncheckedIOException(message, error);
            default -> new UncheckedIOException(message, new IOException(cause));
        };
    }
}
