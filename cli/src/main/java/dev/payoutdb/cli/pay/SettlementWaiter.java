package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Sum;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutState;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Waits until each row's payout, or its last replacement, has a final state. It reads the rows by key, because a pay run's sums
 * omit a row that was first submitted outside the run.
 */
final class SettlementWaiter {
    private static final int BATCH_SIZE = 2_000;
    private static final int CONCURRENCY = 4;
    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    /** A stall is the timeout, divided by this number, without a result for any of the polled rows. */
    private static final int STALLS_PER_TIMEOUT = 10;

    /** {@code key} is the row's own, or that of a replacement. */
    private record OpenRow(PayrollRow row, String key) {}

    private final PayoutdbClient client;
    private final RowProblems problems;
    private final Duration timeout;
    private final Map<String, Map<String, Sum>> sumsByResult = new TreeMap<>();
    private volatile long lastProgressAtNanos = System.nanoTime();
    private volatile boolean isTimedOut;

    /** The wait ends early when no row has settled for {@code timeout}. The time during which a row is held does not count. */
    SettlementWaiter(PayoutdbClient client, RowProblems problems, Duration timeout) {
        this.client = client;
        this.problems = problems;
        this.timeout = timeout;
    }

    /** Adds each row that is not paid to the problems, and returns the sums by result and currency. */
    Map<String, Map<String, Sum>> awaitSettlement(Payroll payroll, Progress progress)
            throws IOException, InterruptedException {
        payroll.rewindRows();
        SpillFile<OpenRow> openRows = pollPass(
                () -> payroll.readRows(BATCH_SIZE).stream()
                        .map(row -> new OpenRow(row, row.request().idempotencyKey()))
                        .toList(),
                progress);
        while (!openRows.readNext(1).isEmpty()) {
            isTimedOut = System.nanoTime() - lastProgressAtNanos >= timeout.toNanos();
            try (SpillFile<OpenRow> rows = openRows) {
                rows.rewind();
                openRows = pollPass(() -> rows.readNext(BATCH_SIZE), progress);
            }
        }
        openRows.close();
        return sumsByResult;
    }

    /**
     * Polls each batch until it is settled. After a stall it reads each remaining batch once, because later rows may have settled.
     * Returns the rows that are still open, of which there are none after the timeout.
     */
    private SpillFile<OpenRow> pollPass(Tasks.BatchSource<OpenRow> source, Progress progress)
            throws IOException, InterruptedException {
        SpillFile<OpenRow> deferredRows = new SpillFile<>(new OpenRowCodec());
        long startedAtNanos = System.nanoTime();
        AtomicBoolean isStalled = new AtomicBoolean();
        Tasks.processBatches(source, CONCURRENCY, batch -> {
            List<OpenRow> openRows = pollRows(batch);
            while (!openRows.isEmpty() && (isTimedOut || !isStalled.get())) {
                Thread.sleep(POLL_INTERVAL);
                openRows = pollRows(openRows);
                long nowNanos = System.nanoTime();
                if (Math.min(nowNanos - startedAtNanos, nowNanos - lastProgressAtNanos)
                        >= timeout.toNanos() / STALLS_PER_TIMEOUT) {
                    isStalled.set(true);
                }
            }
            openRows.forEach(deferredRows::append);
            progress.advance(batch.size() - openRows.size());
        });
        return deferredRows;
    }

    /** Returns the rows that are still open. */
    private List<OpenRow> pollRows(List<OpenRow> rows) {
        Map<String, Payout> payouts =
                PayoutLookup.findPayouts(client, rows.stream().map(OpenRow::key).toList());
        List<OpenRow> openRows = new ArrayList<>();
        for (OpenRow open : rows) {
            Payout payout = payouts.get(open.key());
            if (payout != null && payout.holdReason() != null) {
                lastProgressAtNanos = System.nanoTime();
                openRows.add(open);
            } else if (payout != null
                    && payout.state() != PayoutState.PAID
                    && !payout.conflict()
                    && payout.replacedBy() != null) {
                openRows.add(new OpenRow(open.row(), payout.replacedBy()));
            } else if (payout != null
                    && !isTimedOut
                    && (payout.state() == PayoutState.PENDING
                            || payout.state() == PayoutState.SUBMITTED
                            || payout.state() == PayoutState.UNCERTAIN)) {
                openRows.add(open);
            } else {
                recordResult(open, payout);
            }
        }
        return openRows;
    }

    private synchronized void recordResult(OpenRow open, @Nullable Payout payout) {
        lastProgressAtNanos = System.nanoTime();
        String result = payout == null ? "lost" : payout.state().toString();
        sumsByResult
                .computeIfAbsent(result, _ -> new TreeMap<>())
                .computeIfAbsent(payout == null ? open.row().request().currency() : payout.currency(), _ -> new Sum())
                .add(payout == null ? open.row().request().amountMinor() : payout.amountMinor());
        if (payout == null || payout.state() != PayoutState.PAID || payout.conflict()) {
            problems.add(new RowProblems.RowProblem(open.row().rowNumber(), open.key(), result, describeCause(payout)));
        }
    }

    static String describeCause(@Nullable Payout payout) {
        if (payout == null) {
            return "a restore or a forced failover has lost the payout. Run the file again.";
        }
        if (payout.conflict()) {
            return "a receipt conflicts with the payout";
        }
        String code = payout.bankReturn() == null
                ? payout.declineCode()
                : payout.bankReturn().code();
        return switch (payout.state()) {
            case DECLINED ->
                "the bank %s it%s"
                        .formatted(
                                payout.bankReturn() == null ? "declined" : "returned",
                                code == null ? "" : " with the code " + code);
            case SUBMITTED -> "the bank has accepted it, and has not settled it within --wait-timeout";
            case CANCELLED -> "it was cancelled";
            case UNCERTAIN -> "it may have reached the bank, and waits for a receipt or an operator";
            default -> "it did not settle within --wait-timeout";
        };
    }

    private static final class OpenRowCodec implements SpillFile.Codec<OpenRow> {
        @Override
        public void write(DataOutput output, OpenRow open) throws IOException {
            PayrollRow.CODEC.write(output, open.row());
            output.writeUTF(open.key());
        }

        @Override
        public OpenRow read(DataInput input) throws IOException {
            return new OpenRow(PayrollRow.CODEC.read(input), input.readUTF());
        }
    }
}
