package dev.payoutdb.cli.operator;

import static java.util.Objects.requireNonNullElse;

import com.google.common.io.Closer;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.PendingFile;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.cli.support.Text;
import dev.payoutdb.cli.support.TotalsBuilder;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.model.Payout;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The destination and the format of an export. */
final class ExportOptions {
    private static final int THREAD_COUNT = 16;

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
            throws IOException, InterruptedException {
        boolean prefersJsonLines =
                outputPath == null ? json : outputPath.toString().endsWith(".jsonl");
        PayoutExport.Format selectedFormat =
                requireNonNullElse(format, prefersJsonLines ? PayoutExport.Format.JSONL : PayoutExport.Format.CSV);
        if (outputPath == null) {
            Runnable checkOutput = () -> {
                if (terminal.isOutputClosed()) {
                    throw new CommandException("Standard output was closed before the end of the export");
                }
            };
            PayoutExport export = new PayoutExport(System.out, selectedFormat);
            copyListings(listings, export, _ -> checkOutput.run());
            export.finish(notes);
            checkOutput.run();
            return;
        }
        PayoutExport.Summary summary;
        try (PendingFile file = new PendingFile(outputPath);
                Progress progress = terminal.startProgress("Exporting", expectedCount)) {
            PayoutExport export = new PayoutExport(file.getOutput(), selectedFormat);
            copyListings(listings, export, progress::advance);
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

    /** Reads the listings in parallel. The first streams to the output, and the others wait in temporary files, to keep the order. */
    private static void copyListings(List<Listing<Payout>> listings, PayoutExport export, IntConsumer pageListener)
            throws IOException, InterruptedException {
        try (Closer closer = Closer.create()) {
            List<SpillFile<String>> laterLines = new ArrayList<>();
            while (laterLines.size() < listings.size() - 1) {
                laterLines.add(closer.register(new SpillFile<>(new LineCodec())));
            }
            Tasks.runAll(IntStream.range(0, listings.size()).boxed().toList(), THREAD_COUNT, index -> {
                listings.get(index).forEachPage(Listing.PAYOUT_PAGE_SIZE, page -> {
                    List<String> lines = export.formatPayouts(page);
                    if (index == 0) {
                        export.writeLines(lines);
                    } else {
                        lines.forEach(laterLines.get(index - 1)::append);
                    }
                    pageListener.accept(page.size());
                });
                return index;
            });
            for (SpillFile<String> file : laterLines) {
                for (List<String> lines = file.readNext(Listing.PAYOUT_PAGE_SIZE);
                        !lines.isEmpty();
                        lines = file.readNext(Listing.PAYOUT_PAGE_SIZE)) {
                    export.writeLines(lines);
                }
            }
        }
    }

    private static final class LineCodec implements SpillFile.Codec<String> {
        @Override
        public void write(DataOutput output, String line) throws IOException {
            byte[] bytes = line.getBytes(StandardCharsets.UTF_8);
            output.writeInt(bytes.length);
            output.write(bytes);
        }

        @Override
        public String read(DataInput input) throws IOException {
            byte[] bytes = new byte[input.readInt()];
            input.readFully(bytes);
            return new String(bytes, StandardCharsets.UTF_8);
        }
    }
}
