package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.core.text.CsvCells;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows that were not paid. It keeps the first ones for display, and writes all to an optional report. It is thread-safe. */
final class RowProblems {
    private static final int MAX_KEPT_COUNT = 20;

    /** {@code result} is {@code invalid}, the kind of a finding, a result of {@link RowResults}, or the state of a payout. */
    record RowProblem(long row, String idempotencyKey, String result, String cause) {}

    static final SpillFile.Codec<RowProblem> CODEC = new SpillFile.Codec<>() {
        @Override
        public void write(DataOutput output, RowProblem problem) throws IOException {
            output.writeLong(problem.row());
            output.writeUTF(problem.idempotencyKey());
            output.writeUTF(problem.result());
            output.writeUTF(problem.cause());
        }

        @Override
        public RowProblem read(DataInput input) throws IOException {
            return new RowProblem(input.readLong(), input.readUTF(), input.readUTF(), input.readUTF());
        }
    };

    private final @Nullable OutputStream report;
    private final List<RowProblem> firstProblems = new ArrayList<>();
    private long count;

    RowProblems(@Nullable OutputStream report) {
        this.report = report;
        writeReport(CsvCells.BYTE_ORDER_MARK + CsvCells.formatRow("row", "idempotency_key", "result", "cause"));
    }

    synchronized void add(RowProblem problem) {
        count++;
        if (firstProblems.size() < MAX_KEPT_COUNT
                || problem.row() < firstProblems.getLast().row()) {
            firstProblems.add(problem);
            firstProblems.sort(Comparator.comparingLong(RowProblem::row));
            if (firstProblems.size() > MAX_KEPT_COUNT) {
                firstProblems.removeLast();
            }
        }
        if (report != null) {
            writeReport(CsvCells.formatRow(
                    Long.toString(problem.row()),
                    CsvCells.quoteText(problem.idempotencyKey()),
                    problem.result(),
                    CsvCells.quoteText(problem.cause())));
        }
    }

    /** Counts problems that were not read, because nothing would show them. */
    synchronized void addUnlisted(long unlistedCount) {
        count += unlistedCount;
    }

    boolean hasReport() {
        return report != null;
    }

    synchronized long getCount() {
        return count;
    }

    synchronized List<RowProblem> getFirstProblems() {
        return List.copyOf(firstProblems);
    }

    private void writeReport(String line) {
        try {
            if (report != null) {
                report.write(line.getBytes(StandardCharsets.UTF_8));
            }
        } catch (IOException error) {
            throw new UncheckedIOException("Cannot write the file of --report", error);
        }
    }
}
