package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.CommandException;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TotalsBuilder;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.model.Payout;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The destination and the format of an export. */
final class ExportOptions {
    @Option(
            names = {"-o", "--output"},
            paramLabel = "F",
            description = "The file to write. Default: standard output.")
    private @Nullable Path outputPath;

    @Option(
            names = "--format",
            paramLabel = "csv|jsonl",
            description = "Default: jsonl for a .jsonl file, or for standard output with --json; otherwise csv.")
    private PayoutExport.@Nullable Format format;

    /** Streams {@code listings} in order. A file appears only when it is complete. */
    void exportPayouts(
            List<Listing<Payout>> listings, long expectedCount, List<String> notes, Terminal terminal, boolean json)
            throws IOException {
        boolean prefersJsonLines =
                outputPath == null ? json : outputPath.toString().endsWith(".jsonl");
        PayoutExport.Format selectedFormat =
                requireNonNullElse(format, prefersJsonLines ? PayoutExport.Format.JSONL : PayoutExport.Format.CSV);
        if (outputPath == null) {
            PayoutExport export = new PayoutExport(System.out, selectedFormat);
            for (Listing<Payout> listing : listings) {
                listing.forEachPage(page -> {
                    export.writePayouts(page);
                    if (terminal.isOutputClosed()) {
                        throw new CommandException("Standard output was closed before the end of the export");
                    }
                });
            }
            export.finish(notes);
            if (terminal.isOutputClosed()) {
                throw new CommandException("Standard output was closed before the end of the export");
            }
            return;
        }
        PayoutExport.Summary summary;
        try (PendingFile file = new PendingFile(outputPath);
                Progress progress = terminal.startProgress("Exporting", expectedCount)) {
            PayoutExport export = new PayoutExport(file.getOutput(), selectedFormat);
            for (Listing<Payout> listing : listings) {
                listing.forEachPage(page -> {
                    export.writePayouts(page);
                    progress.advance(page.size());
                });
            }
            summary = export.finish(notes);
            file.commit();
        }
        if (json) {
            terminal.printJson(summary);
        } else {
            terminal.printTable(TotalsBuilder.createTable(summary.totals()));
            terminal.printLine("Wrote %s payouts to %s. SHA-256 of all lines but the last: %s"
                    .formatted(Text.formatCount(summary.count()), outputPath, summary.sha256()));
        }
    }
}
