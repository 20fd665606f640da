package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.RailReport;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A CSV file in which the bank accepts, holds, rejects or settles files. Each line must state the count and the total of its entries. */
final class AcknowledgementReport implements ParsedReport {
    private static final Pattern FILE_NAME = Pattern.compile("[0-9A-Z]{3}-([0-9]{8})\\.ach");

    private final Rail rail;
    private final Map<RailFile, List<AcknowledgementLine>> linesByFile = new LinkedHashMap<>();
    private String warning = "";

    AcknowledgementReport(List<AcknowledgementLine> lines, Rail rail) throws IOException, ReportException {
        this.rail = rail;
        Map<String, RailFile> filesByName = new HashMap<>();
        for (AcknowledgementLine line : lines) {
            if (!filesByName.containsKey(line.fileName())) {
                filesByName.put(line.fileName(), findFile(line));
            }
            linesByFile
                    .computeIfAbsent(filesByName.get(line.fileName()), _ -> new ArrayList<>())
                    .add(line);
        }
        RailFile openFile = rail.log().getIndex().getState().getOpenFile();
        if (linesByFile.containsKey(openFile) && rail.bank().hasStagedFile(openFile.getName())) {
            linesByFile.remove(openFile);
            warning = "its lines about %s are ignored, because that file had not been sent yet, and still will be"
                    .formatted(openFile.getName());
        }
        // Each file is read again for its receipts, so that only one is in memory.
        for (Map.Entry<RailFile, List<AcknowledgementLine>> entry : linesByFile.entrySet()) {
            FileAcknowledgement _ = new FileAcknowledgement(rail, entry.getKey(), entry.getValue());
        }
    }

    private RailFile findFile(AcknowledgementLine line) throws ReportException {
        return Optional.of(FILE_NAME.matcher(line.fileName()))
                .filter(Matcher::matches)
                .flatMap(name -> rail.log().getIndex().findStagedFile(Long.parseLong(name.group(1))))
                .filter(file -> file.getName().equals(line.fileName()))
                .orElseThrow(() ->
                        new ReportException(line.lineNumber(), "it names a file that was not sent from this archive"));
    }

    @Override
    public RailReport.Builder createReceipts(ReceiptSink sink) throws IOException {
        RailReport.Builder report = RailReport.newBuilder().setWarning(warning);
        for (Map.Entry<RailFile, List<AcknowledgementLine>> entry : linesByFile.entrySet()) {
            rail.lease().renewIfDue();
            try {
                FileAcknowledgement acknowledgement = new FileAcknowledgement(rail, entry.getKey(), entry.getValue());
                acknowledgement.createReceipts(sink);
                report.putFileProblems(entry.getKey().getNumber(), acknowledgement.getProblem());
            } catch (ReportException e) {
                throw new IOException("Another report was imported since this one was checked", e);
            }
        }
        return report;
    }
}
