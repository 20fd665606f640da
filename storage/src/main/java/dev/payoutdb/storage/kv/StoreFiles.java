package dev.payoutdb.storage.kv;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.StoreFile;
import java.util.List;

/**
 * Copies a {@link KeyValueStore} as its files, which costs no work for each row. Every method blocks. Those that concern the copy
 * count as calls that concern staged rows. The copy survives a restart.
 */
public interface StoreFiles {
    /** The files of a store at one instant. */
    interface Checkpoint extends AutoCloseable {
        List<StoreFile> listFiles();

        /** Returns {@code maxBytes} of a listed file from {@code offset}, or the rest of it. */
        ByteString readFile(String name, long offset, int maxBytes);

        @Override
        void close();
    }

    /** Returns a checkpoint that has all earlier writes. */
    Checkpoint createCheckpoint();

    /** Starts a copy of another store's checkpoint, and returns those of its {@code files} that no earlier copy has completed. */
    List<StoreFile> beginCopy(List<StoreFile> files);

    void writeCopy(StoreFile file, long offset, ByteString bytes);

    /** Makes a fully written file durable. It throws {@link DamagedStoreException} if the file fails its checksums. */
    void completeFile(StoreFile file);

    /** Replaces the staged rows with the copy, all of whose files are complete. */
    void stageCopy();

    /** Adds the rows of an unfinished copy's complete files to the staged rows, outdated ones included, and ends the copy. */
    void stageRowsOfPartialCopy();
}
