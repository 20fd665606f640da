package dev.payoutdb.core.runtime;

import java.util.List;

/**
 * One flat directory. Methods block, may be called from any thread, and throw {@link UncheckedIOException}. A create,
 * rename or delete is durable only after {@link #syncDirectory}.
 */
public interface Disk {
    /** Opens the file {@code name}, and creates it if it does not exist. */
    DiskFile openFile(String name);

    /** Returns the names of the files, sorted. */
    List<String> listFiles();

    /** Atomically renames a file, replacing {@code targetName}. */
    void renameFile(String sourceName, String targetName);

    void deleteFile(String name);

    void syncDirectory();

    long getUsableBytes();
}
