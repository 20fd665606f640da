package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailReport;
import dev.payoutdb.core.proto.ReportStatement;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** A CSV file in which the bank accepts, holds, rejects or settles files. Each line must state the count and the total of its entries. */
final class AcknowledgementReport implements ParsedReport {
    private static final Pattern FILE_NAME = Pattern.compile("([0-9A-Z]{3})-([0-9]{8})\\.ach");

    private final Rail rail;
    private final Map<RailFile, List<AcknowledgementLine>> linesByFile = new LinkedHashMap<>();
    private final List<String> prematureNames = new ArrayList<>();
    private final List<ReportStatement> statements = new ArrayList<>();

    /** The bank had no file from the number {@code firstUnsentFile} on when {@code lines} were written. */
    AcknowledgementReport(List<AcknowledgementLine> lines, long firstUnsentFile, Rail rail)
            throws IOException, ReportException {
        this.rail = rail;
        for (List<AcknowledgementLine> fileLines : lines.stream()
                .collect(Collectors.groupingBy(AcknowledgementLine::fileName, LinkedHashMap::new, Collectors.toList()))
                .values()) {
            AcknowledgementLine line = fileLines.getFirst();
            long number = parseFileNumber(line);
            if (number >= firstUnsentFile) {
                prematureNames.add(line.fileName());
                continue;
            }
            RailFile file =
                    rail.log().getIndex().findStagedFile(number).orElseThrow(() -> createUnknownFileError(line));
            linesByFile.put(file, fileLines);
            // Each file is read again for its receipts, so that only one is in memory.
            statements.addAll(new FileAcknowledgement(rail, file, fileLines).listStatements());
        }
    }

    private long parseFileNumber(AcknowledgementLine line) throws ReportException {
        Matcher name = FILE_NAME.matcher(line.fileName());
        if (!name.matches() || !name.group(1).equals(rail.log().getReferences().getPrefix())) {
            throw createUnknownFileError(line);
        }
        return Long.parseLong(name.group(2));
    }

    private static ReportException createUnknownFileError(AcknowledgementLine line) {
        return new ReportException(
                line.lineNumber(),
                "it names the file '%s', which was not sent from this archive".formatted(line.fileName()));
    }

    /** Returns what it states beyond the acknowledgements that the log had at its check. */
    List<ReportStatement> getStatements() {
        return statements;
    }

    @Override
    public boolean hasPrematureLines() {
        return !prematureNames.isEmpty();
    }

    @Override
    public RailReport.Builder createReceipts(ReceiptSink sink) throws IOException {
        RailReport.Builder report = RailReport.newBuilder();
        if (hasPrematureLines()) {
            report.setWarning(
                    "its lines about %s%s are ignored, because the report was written before the file was sent"
                            .formatted(prematureNames.getFirst(), prematureNames.size() > 1 ? " and later files" : ""));
        }
        for (Map.Entry<RailFile, List<AcknowledgementLine>> entry : linesByFile.entrySet()) {
            rail.lease().renewIfDue();
            try {
                FileAcknowledgement acknowledgement = new FileAcknowledgement(rail, entry.getKey(), entry.getValue());
                acknowledgement.createReceipts(sink);
                report.addAllStatements(acknowledgement.listStatements());
                acknowledgement
                        .findProblem()
                        .ifPresent(
                                problem -> report.putFileProblems(entry.getKey().getNumber(), problem));
            } catch (ReportException e) {
                throw new IOException("Another report was imported since this one was checked", e);
            }
        }
        return report;
    }
}
