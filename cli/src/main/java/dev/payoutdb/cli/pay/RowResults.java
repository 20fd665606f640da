package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.Problem;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Counts and sums the final results of a payroll's rows. It is thread-safe. */
final class RowResults implements Closeable {
    private static final int READ_BATCH_SIZE = 1_000;

    private enum RowResult {
        NEW,
        REPLAYED,
        CONFLICTING,
        REJECTED,
        /** The cluster did not answer, and the row may be committed. */
        UNKNOWN,
        /** The cluster did not answer, and this run did not commit the row. */
        UNSENT;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** What is unusual about a committed row's payout. */
    enum Remark {
        RECOVERED(false, "Rows that are in a gap ledger, and that will now be paid"),
        REPLACED(false, "Rows that already have a replacement, and must not be paid under new keys"),
        UNREAD(true, "Rows whose replacement could not be read, and may have failed"),
        UNCERTAIN(true, "Rows that are uncertain, and wait for a receipt or an operator"),
        WITHDRAWN(true, "Rows that were cancelled on request or written off, and will not be paid"),
        UNPAID(true, "Rows that are declined or cancelled, and are owed (see 'payoutdb reissue')");

        final boolean needsAttention;
        final String description;

        Remark(boolean needsAttention, String description) {
            this.needsAttention = needsAttention;
            this.description = description;
        }
    }

    private final RowProblems problems;
    private final @Nullable String payRun;
    private final Map<RowResult, Map<String, Sum>> totals = new EnumMap<>(RowResult.class);
    private final Map<Remark, Long> remarkCounts = new EnumMap<>(Remark.class);

    /** A row whose payout was replaced by that of {@code key}. */
    private record ReplacedRow(long rowNumber, String key) {}

    private final List<ReplacedRow> replacedRows = new ArrayList<>();

    /** The committed rows whose remark needs attention. */
    private final SpillFile<RowProblems.RowProblem> unpaidRows = new SpillFile<>(RowProblems.CODEC);

    RowResults(RowProblems problems, @Nullable String payRun) throws IOException {
        this.problems = problems;
        this.payRun = payRun;
    }

    synchronized void add(PayrollRow row, Result result) {
        Problem error = result.error();
        RowResult rowResult;
        if (error == null) {
            Payout payout = result.getOrThrow();
            rowResult = payout.replayed() ? RowResult.REPLAYED : RowResult.NEW;
            Remark remark = findRemark(payout);
            if (payout.replayed() && payRun != null && isOutsideRun(payout, payRun)) {
                problems.add(new RowProblems.RowProblem(
                        row.rowNumber(),
                        payout.idempotencyKey(),
                        payout.state().toString(),
                        describeOutsideRun(payout)));
            } else if (remark == Remark.REPLACED) {
                replacedRows.add(new ReplacedRow(row.rowNumber(), requireNonNull(payout.replacedBy())));
            } else if (remark != null) {
                addRemark(row.rowNumber(), payout.idempotencyKey(), remark, result);
            }
        } else {
            rowResult = classifyError(error);
            problems.add(new RowProblems.RowProblem(
                    row.rowNumber(), row.request().idempotencyKey(), rowResult.toString(), error.detail()));
        }
        totals.computeIfAbsent(rowResult, _ -> new TreeMap<>())
                .computeIfAbsent(row.request().currency(), _ -> new Sum())
                .add(row.request().amountMinor());
    }

    /** Gives each replaced row the remark of the payout that ends its chain. {@code lookup} reads payouts by key. */
    synchronized void followReplacements(Function<List<String>, List<Result>> lookup) {
        while (!replacedRows.isEmpty()) {
            List<ReplacedRow> rows = List.copyOf(replacedRows);
            replacedRows.clear();
            List<Result> replacements =
                    lookup.apply(rows.stream().map(ReplacedRow::key).toList());
            for (int index = 0; index < rows.size(); index++) {
                ReplacedRow row = rows.get(index);
                Result result = replacements.get(index);
                Remark remark = result.error() == null ? findRemark(result.getOrThrow()) : Remark.UNREAD;
                if (remark == Remark.REPLACED) {
                    replacedRows.add(new ReplacedRow(
                            row.rowNumber(), requireNonNull(result.getOrThrow().replacedBy())));
                } else {
                    addRemark(
                            row.rowNumber(),
                            row.key(),
                            remark != null && remark.needsAttention ? remark : Remark.REPLACED,
                            result);
                }
            }
        }
    }

    private void addRemark(long rowNumber, String key, Remark remark, Result result) {
        remarkCounts.merge(remark, 1L, Long::sum);
        if (remark.needsAttention) {
            Payout payout = result.payout();
            unpaidRows.append(
                    payout == null
                            ? new RowProblems.RowProblem(
                                    rowNumber,
                                    key,
                                    RowResult.UNKNOWN.toString(),
                                    requireNonNull(result.error()).detail())
                            : new RowProblems.RowProblem(
                                    rowNumber, key, payout.state().toString(), SettlementWaiter.describeCause(payout)));
        }
    }

    /** Adds the committed rows that need attention to the problems. {@link SettlementWaiter} does that by itself. */
    synchronized void reportUnpaidRows() throws IOException {
        for (List<RowProblems.RowProblem> rows = unpaidRows.readNext(READ_BATCH_SIZE);
                !rows.isEmpty();
                rows = unpaidRows.readNext(READ_BATCH_SIZE)) {
            rows.forEach(problems::add);
        }
    }

    private static @Nullable Remark findRemark(Payout payout) {
        return switch (payout.wageStatus()) {
            case SUBMITTED, PAID, PAID_EARLIER -> null;
            case PENDING -> payout.gap() == null ? null : Remark.RECOVERED;
            case REPLACED -> Remark.REPLACED;
            case FAILED, DISPUTED -> Remark.UNPAID;
            case CANCELLED, CANCELLED_DISPUTED, WRITTEN_OFF -> Remark.WITHDRAWN;
            case UNCERTAIN, UNKNOWN -> Remark.UNCERTAIN;
        };
    }

    private static RowResult classifyError(Problem error) {
        if (error.outcome() == Outcome.UNKNOWN) {
            return RowResult.UNKNOWN;
        }
        if (error.code().equals("idempotency_conflict")) {
            return RowResult.CONFLICTING;
        }
        return error.isTransient() || isAuthorizationError(error) ? RowResult.UNSENT : RowResult.REJECTED;
    }

    /**
     * Returns whether {@code payout} is not in {@code payRun}, and a replay does not add it. A replay adds only a payout without a run
     * that was rebuilt after a loss, or is from release 0.3.0. Those have no {@code submittedBy}.
     */
    private static boolean isOutsideRun(Payout payout, String payRun) {
        return payout.payRunId() == null ? payout.submittedBy() != null : !payRun.equals(payout.payRunId());
    }

    private static String describeOutsideRun(Payout payout) {
        return "its key belongs to %s, so this run can neither pay nor cancel it. If a cancellation has stopped that wage, give the row a new key. Otherwise remove the row, also from any corrected file."
                .formatted(payout.payRunId() == null ? "a payout in no pay run" : "the pay run " + payout.payRunId());
    }

    static boolean isAuthorizationError(Problem error) {
        return error.code().equals("unauthenticated") || error.code().equals("forbidden");
    }

    /** Returns the sums by the result's name, and then by currency. */
    synchronized Map<String, Map<String, Sum>> getTotals() {
        return nameTotals(totals);
    }

    /** Returns the sums of a file of which no row was submitted, as {@link #getTotals} would. */
    static Map<String, Map<String, Sum>> createUnsentTotals(Map<String, Sum> sums) {
        return nameTotals(Map.of(RowResult.UNSENT, sums));
    }

    private static Map<String, Map<String, Sum>> nameTotals(Map<RowResult, Map<String, Sum>> totals) {
        Map<String, Map<String, Sum>> totalsByName = new LinkedHashMap<>();
        for (RowResult result : RowResult.values()) {
            totalsByName.put(result.toString(), totals.getOrDefault(result, Map.of()));
        }
        return totalsByName;
    }

    synchronized long countRows() {
        return totals.values().stream()
                .flatMap(sums -> sums.values().stream())
                .mapToLong(Sum::getCount)
                .sum();
    }

    synchronized Map<Remark, Long> getRemarkCounts() {
        return remarkCounts;
    }

    @Override
    public void close() throws IOException {
        unpaidRows.close();
    }
}
