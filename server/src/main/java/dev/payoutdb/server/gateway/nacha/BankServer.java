package dev.payoutdb.server.gateway.nacha;

import com.google.common.io.ByteSource;
import java.io.IOException;
import java.util.List;

/** The bank's file server. One thread uses it, and each method connects if necessary. */
interface BankServer extends AutoCloseable {
    /** A file of the bank's outbound directory. */
    record Report(String name, long sizeBytes, long modifiedAtMs) {}

    /** Throws unless the server can take a file now. */
    void checkConnection() throws IOException;

    /** Uploads a whole file into the staging directory, which the bank does not process. It fails if the name exists. */
    void stageFile(String name, ByteSource content) throws IOException;

    /**
     * Moves a staged file into the inbound directory, atomically. So any number of calls deliver it once.
     *
     * @return false if the staging directory has no such file
     */
    boolean releaseFile(String name) throws IOException;

    boolean hasStagedFile(String name) throws IOException;

    void deleteStagedFile(String name) throws IOException;

    List<Report> listReports() throws IOException;

    /** Reads at most {@code report.sizeBytes()}. */
    byte[] readReport(Report report) throws IOException;

    /** Ends the connection, also one that has failed. The next call opens another. */
    void disconnect();

    @Override
    default void close() {
        disconnect();
    }
}
