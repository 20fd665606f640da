package dev.payoutdb.cli.pay;

import dev.payoutdb.cli.support.Progress;
import dev.payoutdb.cli.support.SpillFile;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Problem;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Submits a payroll in concurrent batches. It attempts every row once, and then makes further passes over the rows that failed
 * transiently, so that an unavailable shard holds back no other shard's rows. It keeps no checkpoint, because the keys make a second
 * run safe.
 */
final class PayrollSender {
    private static final Duration RETRY_DELAY = Duration.ofMillis(500);

    /** After this many consecutive refusals, the first pass concludes that no shard accepts writes. */
    private static final int MAX_CONSECUTIVE_REFUSALS = 10_000;

    /** {@code mayBeCommitted} says that an earlier attempt had an unknown outcome. */
    private record OpenRow(PayrollRow row, boolean mayBeCommitted) {}

    private final Tasks.Task<List<PayrollRow>, List<Result>> attempt;
    private final RowResults results;
    private final Duration retryTimeout;
    private final ReceiptLogWait receiptLogWait;
    private final RouterDelay routerDelay;
    private final Progress progress;

    private long lastProgressAtNanos = System.nanoTime();
    private long consecutiveFailureCount;
    private long deferredCount;
    private @Nullable Problem lastTransientError;

    /** The error that ended the job. */
    private volatile @Nullable Problem stopCause;

    /** {@code attempt} makes no retries. The job ends when no row has got a final result for {@code retryTimeout}. */
    PayrollSender(
            Tasks.Task<List<PayrollRow>, List<Result>> attempt,
            RowResults results,
            Duration retryTimeout,
            ReceiptLogWait receiptLogWait,
            RouterDelay routerDelay,
            Progress progress) {
        this.attempt = attempt;
        this.results = results;
        this.retryTimeout = retryTimeout;
        this.receiptLogWait = receiptLogWait;
        this.routerDelay = routerDelay;
        this.progress = progress;
    }

    /** Returns the error that left rows unsent or unknown, or null if there is none. */
    @Nullable
    Problem sendPayroll(Payroll payroll, int batchSize, int concurrency) throws IOException, InterruptedException {
        SpillFile<OpenRow> deferredRows = sendPass(
                () -> payroll.readRows(batchSize).stream()
                        .map(row -> new OpenRow(row, false))
                        .toList(),
                concurrency);
        while (beginNextPass()) {
            if (stopCause == null) {
                Thread.sleep(routerDelay.getRemainingDelay());
            }
            try (SpillFile<OpenRow> rows = deferredRows) {
                deferredRows = sendPass(() -> rows.readNext(batchSize), concurrency);
            }
        }
        deferredRows.close();
        return stopCause;
    }

    private synchronized boolean beginNextPass() {
        boolean hasOpenRows = deferredCount > 0;
        deferredCount = 0;
        if (hasOpenRows && stopCause == null && isTimedOut()) {
            stopCause = lastTransientError;
        }
        return hasOpenRows;
    }

    /** Returns the rows that need another pass. */
    private SpillFile<OpenRow> sendPass(Tasks.BatchSource<OpenRow> source, int concurrency)
            throws IOException, InterruptedException {
        SpillFile<OpenRow> deferredRows = new SpillFile<>(new OpenRowCodec());
        Tasks.processBatches(source, concurrency, batch -> {
            Problem cause = stopCause;
            List<Result> batchResults = cause == null
                    ? attempt.run(batch.stream().map(OpenRow::row).toList())
                    : Collections.nCopies(batch.size(), new Result(null, cause.withOutcome(Outcome.NOT_COMMITTED)));
            if (recordResults(batch, batchResults, deferredRows) == 0) {
                Thread.sleep(RETRY_DELAY);
            }
        });
        return deferredRows;
    }

    /** Returns the number of rows whose result is final. */
    private synchronized int recordResults(
            List<OpenRow> batch, List<Result> batchResults, SpillFile<OpenRow> deferredRows) {
        int finalCount = 0;
        for (int index = 0; index < batch.size(); index++) {
            OpenRow open = batch.get(index);
            Result result = batchResults.get(index);
            Problem error = result.error();
            if (error != null && open.mayBeCommitted()) {
                error = error.withEarlierUnknownAttempt();
            }
            if (error != null && receiptLogWait.extendsTimeout(error)) {
                lastProgressAtNanos = System.nanoTime();
            }
            if (error != null && stopCause == null && endsJob(error)) {
                stopCause = error;
            }
            if (error != null && stopCause == null && error.isTransient()) {
                deferredRows.append(new OpenRow(open.row(), error.outcome() == Outcome.UNKNOWN));
                deferredCount++;
                consecutiveFailureCount++;
                lastTransientError = error;
            } else {
                results.add(open.row(), new Result(result.payout(), error));
                finalCount++;
                consecutiveFailureCount = 0;
                lastProgressAtNanos = System.nanoTime();
            }
        }
        progress.advance(finalCount);
        return finalCount;
    }

    private boolean endsJob(Problem error) {
        return RowResults.isAuthorizationError(error)
                || (error.isTransient() && consecutiveFailureCount >= MAX_CONSECUTIVE_REFUSALS && isTimedOut());
    }

    /** Returns whether the next pass could not begin within the retry timeout. */
    private boolean isTimedOut() {
        return System.nanoTime() + routerDelay.getRemainingDelay().toNanos() - lastProgressAtNanos
                >= retryTimeout.toNanos();
    }

    private static final class OpenRowCodec implements SpillFile.Codec<OpenRow> {
        @Override
        public void write(DataOutput output, OpenRow open) throws IOException {

            PayrollRow.CODEC.write(output, open.row());
            output.writeBoolean(open.mayBeCommitted());
        }

        @Override
        public OpenRow read(DataInput input) throws IOException {
            return new OpenRow(PayrollRow.CODEC.read(input), input.readBoolean());
        }
    }
}
