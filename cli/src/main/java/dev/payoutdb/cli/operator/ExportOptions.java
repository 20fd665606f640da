package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TimeRangeOptions;
import dev.payoutdb.cli.support.TotalsBuilder;
import dev.payoutdb.client.Export;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.model.ExportSummary;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The destination and the format of an export. */
final class ExportOptions {
    private static final int MAX_ATTEMPT_COUNT = 3;

    @Option(
            names = {"-o", "--output"},
            paramLabel = "F",
            description = "The file to write. Default: standard output.")
    private @Nullable Path outputPath;

    @Option(
            names = "--format",
            paramLabel = "csv|jsonl",
            description = "Default: jsonl for a .jsonl file, or for standard output with --json; otherwise csv.")
    private Export.@Nullable Format format;

    @Mixin
    private TimeRangeOptions times;

    /** Saves the selected time range of {@code source}. A file appears only when it is complete. */
    void saveExport(Export source, long expectedCount, Terminal terminal, boolean json) throws IOException {
        Export export = source.selectCreatedIn(times.getRange());
        boolean prefersJsonLines =
                outputPath == null ? json : outputPath.toString().endsWith(".jsonl");
        Export.Format selectedFormat =
                requireNonNullElse(format, prefersJsonLines ? Export.Format.JSONL : Export.Format.CSV);
        if (outputPath == null) {
            export.download(selectedFormat, System.out, _ -> {
                if (terminal.isOutputClosed()) {
                    throw new CommandException("Standard output was closed before the end of the export");
                }
            });
            return;
        }
        ExportSummary summary = downloadFile(export, selectedFormat, outputPath, expectedCount, terminal);
        if (json) {
            terminal.printJson(summary);
        } else {
            terminal.printTable(TotalsBuilder.createTable(summary.totals()));
            terminal.printLine("Wrote %s payouts to %s. SHA-256 of all lines but the last: %s"
                    .formatted(Text.formatCount(summary.count()), outputPath, summary.sha256()));
        }
    }

    /** Starts again if the stream breaks. The client itself retries until a stream begins. */
    static ExportSummary downloadFile(
            Export export, Export.Format format, Path path, long expectedCount, Terminal terminal) throws IOException {
        for (int attemptCount = 1; ; attemptCount++) {
            AtomicBoolean hasBegun = new AtomicBoolean();
            try (PendingFile file = new PendingFile(path);
                    Progress progress = terminal.startProgress("Exporting", expectedCount)) {
                ExportSummary summary = export.download(format, file.getOutput(), lineCount -> {
                    hasBegun.set(true);
                    progress.advance(lineCount);
                });
                file.commit();
                return summary;
            } catch (PayoutdbException error) {
                if (!hasBegun.get() || attemptCount == MAX_ATTEMPT_COUNT) {
                    throw error;
                }
                terminal.printNote("warning: %s. The export starts again.".formatted(error.getMessage()));
            }
        }
    }
}
