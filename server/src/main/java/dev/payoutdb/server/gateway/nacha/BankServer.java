package dev.payoutdb.server.gateway.nacha;

import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import dev.payoutdb.core.proto.RailFile;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** The bank's file server. One thread uses it, and each method connects if necessary. */
interface BankServer extends AutoCloseable {
    int MAX_REPORT_BYTES = 64 << 20;

    /** A file below the bank's outbound directory. A name that ends in a slash is a directory that cannot be listed. */
    record Report(String name, long sizeBytes, long modifiedAtMs) {
        /** Two contents can have the same ID, and one content can have many. */
        String computeListingId() {
            return Hashing.sha256()
                    .hashString(sizeBytes + "/" + modifiedAtMs + "/" + name, StandardCharsets.UTF_8)
                    .toString();
        }
    }

    /** The file is still staged, and the bank may have a copy too, because some servers rename by copying and deleting. */
    final class UncertainReleaseException extends IOException {
        private static final long serialVersionUID = 1;

        UncertainReleaseException(String message) {
            super(message);
        }
    }

    /** Sets the server and the directory to which {@link #stageFile} uploads. */
    RailFile.Builder setStagingLocation(RailFile.Builder file);

    /** Throws unless the server can take a file now. */
    void checkConnection() throws IOException;

    /** Uploads a whole file into the staging directory, which the bank does not process. It fails if the name exists. */
    void stageFile(String name, ByteSource content) throws IOException;

    /**
     * Moves a staged file into the inbound directory. Any number of calls deliver it once, unless one throws an
     * {@link UncertainReleaseException}.
     *
     * @return false if its staging directory has no such file
     */
    boolean releaseFile(RailFile file) throws IOException;

    boolean hasStagedFile(RailFile file) throws IOException;

    void deleteStagedFile(RailFile file) throws IOException;

    /** Follows links and subdirectories. It also returns what it cannot follow, which then cannot be read. */
    List<Report> listReports() throws IOException;

    /** Reads the present content, whatever its listed size, and throws if it exceeds {@link #MAX_REPORT_BYTES}. */
    byte[] readReport(Report report) throws IOException;

    /** Ends the connection, also one that has failed. The next call opens another. */
    void disconnect();

    @Override
    default void close() {
        disconnect();
    }
}
