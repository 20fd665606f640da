package dev.payoutdb.server.gateway.nacha;

import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.nacha.AcknowledgementLine.Status;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Checks the lines of a report against the archived copy of one file, and gives each of its entries its result. */
final class FileAcknowledgement {
    private final RailLog log;
    private final RailFile file;

    /** These arrays are indexed by an entry's offset from the file's first ordinal. */
    private final long[] amountsMinor;

    private final long[] traceNumbers;
    private final @Nullable AcknowledgementLine[] results;
    private final BitSet rejectedOffsets;

    /** The rejected entries that a line shows as paid, or as still open. */
    private final BitSet contradictedOffsets = new BitSet();

    /** The entries whose rejection may have been written before the bank got the file. */
    private final BitSet doubtfulOffsets = new BitSet();

    /** The offsets in the order of the file, and the index in it at which each batch ends. */
    private final int[] offsets;

    private final List<Integer> batchEndIndexes = new ArrayList<>();
    private String problem = "";

    FileAcknowledgement(Rail rail, RailFile file, List<AcknowledgementLine> lines) throws IOException, ReportException {
        log = rail.log();
        this.file = file;
        int entryCount = Math.toIntExact(file.getEndOrdinal() - file.getFirstOrdinal());
        amountsMinor = new long[entryCount];
        traceNumbers = new long[entryCount];
        results = new AcknowledgementLine[entryCount];
        offsets = new int[entryCount];
        rejectedOffsets = log.getIndex().listRejectedEntries(file);
        try (InputStream input = rail.archive()
                .openObject(file.getName())
                .orElseThrow(() -> new IOException("The archive has lost " + file.getName()))) {
            NachaReader.readEntries(input, this::addEntry);
        }
        for (AcknowledgementLine line : lines.stream()
                .sorted(Comparator.comparing(AcknowledgementLine::status))
                .toList()) {
            applyLine(line);
        }
    }

    private void addEntry(NachaReader.Entry entry) {
        int index = batchEndIndexes.isEmpty() ? 0 : batchEndIndexes.getLast();
        if (entry.batchNumber() > batchEndIndexes.size()) {
            batchEndIndexes.add(index);
        }
        batchEndIndexes.set(entry.batchNumber() - 1, index + 1);
        int offset = Math.toIntExact(
                log.getReferences().parseOrdinal(entry.getReference()).orElseThrow() - file.getFirstOrdinal());
        offsets[index] = offset;
        amountsMinor[offset] = entry.getAmountMinor();
        traceNumbers[offset] = Long.parseLong(entry.getTraceNumber());
    }

    private int[] selectOffsets(AcknowledgementLine line) throws ReportException {
        if (!line.reference().isEmpty()) {
            long ordinal = log.getReferences().parseOrdinal(line.reference()).orElse(-1);
            if (ordinal < file.getFirstOrdinal() || ordinal >= file.getEndOrdinal()) {
                throw new ReportException(
                        line.lineNumber(), "%s has no entry with that reference".formatted(file.getName()));
            }
            return new int[] {(int) (ordinal - file.getFirstOrdinal())};
        }
        int number = line.batchNumber();
        if (number > batchEndIndexes.size()) {
            throw new ReportException(line.lineNumber(), "%s has no batch %d".formatted(file.getName(), number));
        }
        return number == 0
                ? offsets
                : Arrays.copyOfRange(
                        offsets, number == 1 ? 0 : batchEndIndexes.get(number - 2), batchEndIndexes.get(number - 1));
    }

    private void applyLine(AcknowledgementLine line) throws ReportException {
        int[] all = selectOffsets(line);
        int[] unrejected =
                IntStream.of(all).filter(offset -> !rejectedOffsets.get(offset)).toArray();
        int[] selected = hasTotals(line, all) ? all : unrejected;
        if (!hasTotals(line, selected)) {
            throw new ReportException(
                    line.lineNumber(),
                    "it states entry_count=%d and credit_total=%s, but %s has %d entries of %s there that are not rejected"
                            .formatted(
                                    line.entryCount(),
                                    BigDecimal.valueOf(line.creditMinor(), 2),
                                    file.getName(),
                                    selected.length,
                                    BigDecimal.valueOf(sumAmounts(selected), 2)));
        }
        // A file may be accepted although one of its entries is rejected.
        if (line.status() == Status.SETTLED || (line.status() != Status.REJECTED && unrejected.length == 0)) {
            IntStream.of(selected).filter(rejectedOffsets::get).forEach(contradictedOffsets::set);
        }
        switch (line.status()) {
            case REJECTED -> {
                if (log.getIndex().wasReportedPrematurely(file)) {
                    IntStream.of(unrejected).forEach(doubtfulOffsets::set);
                } else {
                    IntStream.of(unrejected).forEach(offset -> results[offset] = line);
                    IntStream.of(unrejected).forEach(rejectedOffsets::set);
                }
            }
            case SETTLED -> IntStream.of(unrejected).forEach(offset -> results[offset] = line);
            case ACCEPTED -> {}
            case PENDED -> problem = "the bank holds it, and may still accept it";
            case DUPLICATE -> problem = "the bank calls it a duplicate, and may have paid the first copy";
        }
    }

    private boolean hasTotals(AcknowledgementLine line, int[] selected) {
        return line.entryCount() == selected.length && line.creditMinor() == sumAmounts(selected);
    }

    private long sumAmounts(int[] selected) {
        return IntStream.of(selected).mapToLong(offset -> amountsMinor[offset]).sum();
    }

    /** Returns what an operator must know of the file, or an empty string. */
    String getProblem() {
        return problem;
    }

    void createReceipts(ParsedReport.ReceiptSink sink) throws IOException {
        int firstOffset = IntStream.range(0, results.length)
                .filter(offset ->
                        results[offset] != null || contradictedOffsets.get(offset) || doubtfulOffsets.get(offset))
                .findFirst()
                .orElse(results.length);
        log.visitEntries(file.getFirstOrdinal() + firstOffset, file.getEndOrdinal(), (ordinal, acceptance) -> {
            int offset = (int) (ordinal - file.getFirstOrdinal());
            AcknowledgementLine line = results[offset];
            if (line != null) {
                Receipt.Builder result = acceptance.toBuilder().clearSubmitted();
                sink.addReceipt(
                        line.status() == Status.REJECTED
                                ? result.setDeclined(true).setCode(line.code()).build()
                                : BankProvider.addTrace(
                                        result.build(),
                                        NachaFields.formatNumber(traceNumbers[offset], 15),
                                        line.settlementDate()));
            }
            if (contradictedOffsets.get(offset)) {
                sink.addReceipt(BankProvider.createInvalidReceipt(
                        acceptance.getIdempotencyKey(),
                        acceptance.getReceiptId() + "-CONTRADICTED",
                        false,
                        "the bank has rejected it, and has also reported it as accepted or settled"));
            }
            if (doubtfulOffsets.get(offset)) {
                sink.addReceipt(
                        BankProvider.createInvalidReceipt(
                                acceptance.getIdempotencyKey(),
                                acceptance.getReceiptId() + "-DOUBTFUL",
                                false,
                                "a report rejects it, but one had named its file before the bank got it, so the bank may still pay it"));
            }
            return true;
        });
    }
}
