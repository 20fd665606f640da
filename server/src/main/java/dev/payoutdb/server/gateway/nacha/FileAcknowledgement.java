package dev.payoutdb.server.gateway.nacha;

import com.google.common.base.Ascii;
import com.google.common.primitives.Ints;
import dev.payoutdb.core.proto.RailFile;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReportStatement;
import dev.payoutdb.server.gateway.BankProvider;
import dev.payoutdb.server.gateway.nacha.AcknowledgementLine.Scope;
import dev.payoutdb.server.gateway.nacha.AcknowledgementLine.Status;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Checks the lines of a report against the archived copy of one file, and finds what they change in the results of its entries. A line
 * that repeats an earlier statement changes nothing. See journal/bank-reports.md.
 */
final class FileAcknowledgement {
    /** The search for the rejected entries that a line omits tries every subset of at most this many groups. */
    private static final int MAX_REJECTION_GROUPS = 16;

    /** The shard ignores a conflict whose ID it has, so each distinct statement has its own {@code idSuffix}. */
    private record Conflict(String idSuffix, String reason) {}

    private static final Conflict PREMATURE_REJECTION = new Conflict(
            "-DOUBTFUL",
            "a report rejects it, but one had named its file before the bank got it, so the bank may still pay it");
    private static final Conflict REJECTED_DUPLICATE = new Conflict(
            "-DUPLICATE", "the bank has rejected it, and has also called it a duplicate, whose first copy may be paid");

    private final RailLog log;
    private final RailFile file;
    private final FileStatements statements;
    private final boolean wasReportedPrematurely;

    /** These arrays and sets are indexed by an entry's offset from the file's first ordinal. */
    private final long[] amountsMinor;

    private final long[] traceNumbers;
    private final @Nullable AcknowledgementLine[] results;
    private final BitSet declinedOffsets;
    private final Map<Conflict, BitSet> offsetsByConflict = new LinkedHashMap<>();

    /** The offsets in the order of the file, which lacks the withdrawn entries, and the index in it at which each batch ends. */
    private final int[] offsets;

    private final List<Integer> batchEndIndexes = new ArrayList<>();

    FileAcknowledgement(Rail rail, RailFile file, List<AcknowledgementLine> lines) throws IOException, ReportException {
        log = rail.log();
        this.file = file;
        int entryCount = Math.toIntExact(file.getEndOrdinal() - file.getFirstOrdinal());
        amountsMinor = new long[entryCount];
        traceNumbers = new long[entryCount];
        results = new AcknowledgementLine[entryCount];
        offsets = new int[entryCount];
        statements = new FileStatements(
                file.getNumber(), entryCount, log.getIndex().getReports().listStatements(file.getNumber()));
        declinedOffsets = log.getIndex().listRejectedEntries(file);
        wasReportedPrematurely = log.getIndex().wasReportedPrematurely(file.getNumber());
        try (InputStream input = rail.archive()
                .openObject(file.getName())
                .orElseThrow(() -> new ReportException("the archive has lost " + file.getName()))) {
            Optional<String> mismatch = NachaReader.readEntries(rail.lease().renewWhileReading(input), this::addEntry);
            if (mismatch.isPresent()) {
                throw new ReportException(
                        "the archive's copy of %s is damaged: %s".formatted(file.getName(), mismatch.get()));
            }
        }
        for (AcknowledgementLine line : lines.stream()
                .sorted(Comparator.comparing(AcknowledgementLine::status).thenComparing(AcknowledgementLine::getScope))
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
                ? Arrays.copyOf(offsets, batchEndIndexes.getLast())
                : Arrays.copyOfRange(
                        offsets, number == 1 ? 0 : batchEndIndexes.get(number - 2), batchEndIndexes.get(number - 1));
    }

    private boolean isRejected(int offset) {
        return declinedOffsets.get(offset) || statements.hasStatus(offset, Status.REJECTED);
    }

    /** Returns the entries of {@code scope} that the totals of {@code line} may include. They may omit only rejected ones. */
    private int[] matchTotals(AcknowledgementLine line, int[] scope) throws ReportException {
        long omittedCount = scope.length - line.entryCount();
        long omittedMinor = sumAmounts(scope) - line.creditMinor();
        if (omittedCount == 0 && omittedMinor == 0) {
            return scope;
        }
        int[] rejected = IntStream.of(scope).filter(this::isRejected).toArray();
        BitSet omitted = findOmittedEntries(rejected, omittedCount, omittedMinor)
                .orElseThrow(() -> new ReportException(
                        line.lineNumber(),
                        "it states entry_count=%d and credit_total=%s, but %s has %d entries of %s there that are not rejected"
                                .formatted(
                                        line.entryCount(),
                                        BigDecimal.valueOf(line.creditMinor(), 2),
                                        file.getName(),
                                        scope.length - rejected.length,
                                        BigDecimal.valueOf(sumAmounts(scope) - sumAmounts(rejected), 2))));
        return IntStream.of(scope).filter(offset -> !omitted.get(offset)).toArray();
    }

    /**
     * Returns the entries that are in every subset of {@code rejected} with the given totals, or nothing without such a subset. A line
     * may be older than some rejections, and then omits only the others.
     */
    private Optional<BitSet> findOmittedEntries(int[] rejected, long omittedCount, long omittedMinor) {
        List<int[]> groups = groupRejections(rejected, omittedCount);
        long[] groupsMinor = groups.stream().mapToLong(this::sumAmounts).toArray();
        int commonMask = -1;
        for (int mask = 1; mask < 1 << groups.size(); mask++) {
            long count = 0;
            long sumMinor = 0;
            for (int index = 0; index < groups.size(); index++) {
                if ((mask >> index & 1) == 1) {
                    count += groups.get(index).length;
                    sumMinor += groupsMinor[index];
                }
            }
            if (count == omittedCount && sumMinor == omittedMinor) {
                commonMask &= mask;
            }
        }
        if (commonMask == -1) {
            return Optional.empty();
        }
        BitSet omitted = new BitSet();
        for (int index = 0; index < groups.size(); index++) {
            if ((commonMask >> index & 1) == 1) {
                IntStream.of(groups.get(index)).forEach(omitted::set);
            }
        }
        return Optional.of(omitted);
    }

    /** Returns the finest groups that can be searched: single entries, each report's rejections, or all together. */
    private List<int[]> groupRejections(int[] rejected, long omittedCount) {
        if (rejected.length == omittedCount) {
            return List.of(rejected);
        }
        List<int[]> groups = IntStream.of(rejected)
                .boxed()
                .collect(Collectors.groupingBy(offset ->
                        rejected.length <= MAX_REJECTION_GROUPS ? offset : statements.getRejectingReportNumber(offset)))
                .values()
                .stream()
                .map(Ints::toArray)
                .toList();
        return groups.size() <= MAX_REJECTION_GROUPS ? groups : List.of(rejected);
    }

    private long sumAmounts(int[] selected) {
        long sumMinor = 0;
        for (int offset : selected) {
            sumMinor += amountsMinor[offset];
        }
        return sumMinor;
    }

    private void applyLine(AcknowledgementLine line) throws ReportException {
        int[] scope = selectOffsets(line);
        int[] included = matchTotals(line, scope);
        FileStatements.Key key = new FileStatements.Key(line.status(), line.getScope(), line.settlementDate());
        boolean isNew = false;
        for (int offset : included) {
            boolean hadStatus = statements.hasStatus(offset, line.status());
            if (statements.addEntry(key, offset)) {
                isNew = true;
                applyStatement(line, offset, hadStatus);
            }
        }
        // A file may be accepted although some of its entries are rejected. If all are, a new acceptance may be that of
        // a repair.
        if (isNew
                && (line.status() == Status.ACCEPTED || line.status() == Status.PENDED)
                && IntStream.of(scope).allMatch(declinedOffsets::get)) {
            Conflict contradiction = createContradiction(line);
            IntStream.of(included).forEach(offset -> addConflict(contradiction, offset));
        }
    }

    /** {@code hadStatus} is whether another line has given the entry the same status. */
    private void applyStatement(AcknowledgementLine line, int offset, boolean hadStatus) {
        boolean isDeclined = declinedOffsets.get(offset);
        if (line.status() == Status.SETTLED && isDeclined) {
            addConflict(createContradiction(line), offset);
        }
        if (hadStatus) {
            return;
        }
        if (line.status() == Status.SETTLED && !isDeclined) {
            results[offset] = line;
        } else if (line.status() == Status.DUPLICATE && isDeclined) {
            addConflict(REJECTED_DUPLICATE, offset);
        } else if (line.status() == Status.REJECTED && wasReportedPrematurely) {
            addConflict(PREMATURE_REJECTION, offset);
        } else if (line.status() == Status.REJECTED && !isDeclined) {
            results[offset] = line;
            declinedOffsets.set(offset);
            if (statements.hasStatus(offset, Status.DUPLICATE)) {
                addConflict(REJECTED_DUPLICATE, offset);
            }
        }
    }

    private static Conflict createContradiction(AcknowledgementLine line) {
        return new Conflict(
                "-" + line.status()
                        + (line.getScope() == Scope.FILE ? "" : "-" + line.getScope())
                        + (line.settlementDate().isEmpty() ? "" : "-" + line.settlementDate()),
                "the bank has rejected it, and has also reported it as "
                        + Ascii.toLowerCase(line.status().name()));
    }

    private void addConflict(Conflict conflict, int offset) {
        offsetsByConflict.computeIfAbsent(conflict, _ -> new BitSet()).set(offset);
    }

    List<ReportStatement> listStatements() {
        return statements.listNewStatements();
    }

    /**
     * Returns what an operator must know of the file's entries without a result, or an empty string. It returns nothing while the file
     * only waits for further acknowledgements, so that its timeout goes on.
     */
    Optional<String> findProblem() {
        long duplicateCount = countOpenEntries(offset -> statements.hasStatus(offset, Status.DUPLICATE));
        if (duplicateCount > 0) {
            return Optional.of("the bank calls it a duplicate, and may have paid the first copy (entry_count=%d)"
                    .formatted(duplicateCount));
        }
        long heldCount = countOpenEntries(statements::isHeld);
        if (heldCount > 0) {
            return Optional.of("the bank holds it, and may still accept it (entry_count=%d)".formatted(heldCount));
        }
        long unacknowledgedCount = countOpenEntries(offset -> !statements.hasStatus(offset, Status.ACCEPTED));
        return unacknowledgedCount == 0
                ? Optional.of("")
                : Optional.of("no acknowledgement has arrived for entry_count=%d".formatted(unacknowledgedCount))
                        .filter(_ -> log.getIndex().hasProblem(file));
    }

    private long countOpenEntries(IntPredicate filter) {
        return IntStream.range(0, offsets.length)
                .filter(offset -> !statements.hasStatus(offset, Status.SETTLED) && !isRejected(offset))
                .filter(filter)
                .count();
    }

    void createReceipts(ParsedReport.ReceiptSink sink) throws IOException {
        BitSet changedOffsets = new BitSet();
        IntStream.range(0, results.length)
                .filter(offset -> results[offset] != null)
                .forEach(changedOffsets::set);
        offsetsByConflict.values().forEach(changedOffsets::or);
        log.visitEntries(
                changedOffsets.stream().mapToLong(offset -> file.getFirstOrdinal() + offset), (ordinal, acceptance) -> {
                    sink.addReceipts(createEntryReceipts((int) (ordinal - file.getFirstOrdinal()), acceptance));
                    return true;
                });
    }

    private List<Receipt> createEntryReceipts(int offset, Receipt acceptance) {
        List<Receipt> receipts = new ArrayList<>(1);
        AcknowledgementLine line = results[offset];
        if (line != null) {
            Receipt.Builder result = acceptance.toBuilder().clearSubmitted();
            receipts.add(
                    line.status() == Status.REJECTED
                            ? result.setDeclined(true).setCode(line.code()).build()
                            : BankProvider.addTrace(
                                    result.build(),
                                    NachaFields.formatNumber(traceNumbers[offset], 15),
                                    line.settlementDate()));
        }
        offsetsByConflict.forEach((conflict, conflictOffsets) -> {
            if (conflictOffsets.get(offset)) {
                receipts.add(BankProvider.createInvalidReceipt(
                        acceptance.getIdempotencyKey(),
                        acceptance.getReceiptId() + conflict.idSuffix(),
                        false,
                        conflict.reason()));
            }
        });
        return receipts;
    }
}
