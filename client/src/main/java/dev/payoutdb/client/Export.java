package dev.payoutdb.client;

import dev.payoutdb.client.model.ExportSummary;
import dev.payoutdb.client.model.TimeRange;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Locale;
import java.util.function.IntConsumer;

/** Payouts that a router streams as a file, with their totals and a digest. It is not a snapshot. */
public final class Export {
    /** The file formats. CSV marks users' text for spreadsheets, and JSON Lines is exact. */
    public enum Format {
        CSV,
        JSONL
    }

    private final RequestExecutor executor;
    private final String target;

    Export(RequestExecutor executor, String target) {
        this.executor = executor;
        this.target = target;
    }

    /** Narrows the export to the payouts that were created in {@code range}. Its cost follows the range. */
    public Export selectCreatedIn(TimeRange range) {
        return new Export(executor, ApiRequest.addCreationRange(target, range));
    }

    /**
     * Copies the export to {@code output}, and checks its digest. It outlasts the failover of a shard. If the router fails
     * after the first byte, it throws a transient {@link PayoutdbException}, and what it wrote must be discarded.
     *
     * @param lineListener receives the count of lines after each write
     * @throws IOException if {@code output} fails
     */
    public ExportSummary download(Format format, OutputStream output, IntConsumer lineListener) throws IOException {
        ExportVerifier verifier = new ExportVerifier(format);
        try (InputStream input = executor.openStream(
                ApiRequest.addParameter(target, "format", format.name().toLowerCase(Locale.ROOT)))) {
            byte[] buffer = new byte[1 << 16];
            for (int length = input.read(buffer); length >= 0; length = input.read(buffer)) {
                output.write(buffer, 0, length);
                lineListener.accept(verifier.addBytes(buffer, length));
            }
        }
        output.flush();
        return verifier.verifyEnd();
    }
}
