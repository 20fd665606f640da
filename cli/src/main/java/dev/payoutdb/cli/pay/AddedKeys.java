package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.base.CharMatcher;
import com.google.common.collect.Iterators;
import com.google.common.collect.Streams;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.ManifestStatus;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.Problem;
import java.time.Duration;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Selects the keys that {@code --add-rows} records. A run is never fully paid while a recorded key has no payout in it, so a key
 * that may never get one is left out or refused.
 */
final class AddedKeys {
    private static final int LOOKUP_BATCH_SIZE = 5_000;

    /** After this long without progress, the run's missing rows count as rejected or abandoned. */
    static final Duration IDLE_TIMEOUT = Duration.ofSeconds(15);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

    private AddedKeys() {}

    /** Counts the rows that have no payout, and are no replacement. It throws if one of their shards does not answer. */
    static long countUnsentRows(PayoutdbClient client, Payroll payroll) {
        Iterator<String> keys = payroll.streamRows()
                .filter(row -> row.request().replaces() == null)
                .map(row -> row.request().idempotencyKey())
                .iterator();
        return Streams.stream(Iterators.partition(keys, LOOKUP_BATCH_SIZE))
                .mapToLong(batch ->
                        batch.size() - PayoutLookup.findPayouts(client, batch).size())
                .sum();
    }

    /**
     * Waits while another file's rows are being submitted, because only stored rows can be compared. Returns the manifest's version.
     *
     * @param ownMissingCount how many of the run's keys without a payout are this file's
     */
    static long awaitOtherFiles(PayRunClient payRun, long ownMissingCount) throws InterruptedException {
        List<Long> lastCounts = List.of();
        long lastProgressAtNanos = 0;
        while (true) {
            ManifestStatus manifest = payRun.getManifestStatus();
            if (manifest.version() == 0) {
                return 0;
            }
            PayRun run = payRun.getSummary();
            List<Long> counts = List.of(manifest.version(), run.missingCount());
            if (!counts.equals(lastCounts)) {
                lastCounts = counts;
                lastProgressAtNanos = System.nanoTime();
            }
            if ((run.missingCount() <= ownMissingCount && !manifest.isReserved())
                    || System.nanoTime() - lastProgressAtNanos >= IDLE_TIMEOUT.toNanos()) {
                return manifest.version();
            }
            Thread.sleep(POLL_INTERVAL);
        }
    }

    /** Returns the keys to record, and adds each row that its key cannot pay in this run to {@code problems}. It needs every shard. */
    static Iterable<String> selectKeys(PayoutdbClient client, String payRun, Payroll payroll, RowProblems problems) {
        BitSet omittedRowNumbers = new BitSet();
        Iterators.partition(payroll.streamRows().iterator(), LOOKUP_BATCH_SIZE).forEachRemaining(rows -> {
            Map<String, Payout> payouts = PayoutLookup.findPayouts(client, listKeys(rows));
            for (PayrollRow row : rows) {
                PayoutRequest request = row.request();
                Payout stored = payouts.get(request.idempotencyKey());
                if (stored != null && !payRun.equals(stored.payRunId()) && !isSameWage(request, stored)) {
                    problems.add(new RowProblems.RowProblem(
                            row.rowNumber(),
                            request.idempotencyKey(),
                            "invalid",
                            "its key %s belongs to a payout outside this pay run, with another account or amount"
                                    .formatted(request.idempotencyKey())));
                } else if (stored != null && isOutsideRun(stored, payRun)) {
                    problems.add(new RowProblems.RowProblem(
                            row.rowNumber(), request.idempotencyKey(), "invalid", describeOutsideRun(stored)));
                } else if (request.replaces() != null && !isOwedOutsideRun(payouts.get(request.replaces()), payRun)) {
                    omittedRowNumbers.set(Math.toIntExact(row.rowNumber()));
                }
            }
        });
        return () -> payroll.streamRows()
                .filter(row -> !omittedRowNumbers.get(Math.toIntExact(row.rowNumber())))
                .map(row -> row.request().idempotencyKey())
                .iterator();
    }

    private static List<String> listKeys(List<PayrollRow> rows) {
        return rows.stream()
                .flatMap(row ->
                        Stream.of(row.request().idempotencyKey(), row.request().replaces()))
                .filter(Objects::nonNull)
                .toList();
    }

    /**
     * Returns whether {@code payout} is not in {@code payRun}, and a replay does not add it. A replay adds only a payout without a run
     * that was rebuilt after a loss, or is from release 0.3.0. Those have no {@code submittedBy}.
     */
    static boolean isOutsideRun(Payout payout, String payRun) {
        return payout.payRunId() == null ? payout.submittedBy() != null : !payRun.equals(payout.payRunId());
    }

    static String describeOutsideRun(Payout payout) {
        return "its key %s belongs to %s, where it is %s, so this run can neither pay nor cancel it. If a cancellation has stopped that wage, give the row a new key. Otherwise remove the row, also from any corrected file."
                .formatted(payout.idempotencyKey(), describeRun(payout), describeState(payout));
    }

    /**
     * Adds to the error of each conflicting or rejected row whether its key has a payout outside {@code payRun}. The row may have been
     * edited and paid there, which the error alone does not show.
     */
    static void annotateRefusedRows(PayoutdbClient client, String payRun, List<PayrollRow> rows, List<Result> results) {
        List<Integer> refusedIndexes = IntStream.range(0, rows.size())
                .filter(index -> {
                    Problem error = results.get(index).error();
                    return error != null && RowResults.isRefusal(error);
                })
                .boxed()
                .toList();
        Iterator<Result> lookups = PayoutLookup.lookUpPayouts(
                        client,
                        refusedIndexes.stream()
                                .map(index -> rows.get(index).request().idempotencyKey())
                                .toList())
                .iterator();
        for (int index : refusedIndexes) {
            String note = describeStoredPayout(lookups.next(), payRun);
            if (note != null) {
                Problem error = requireNonNull(results.get(index).error());
                String detail = CharMatcher.is('.').trimTrailingFrom(error.detail()) + ". " + note;
                results.set(
                        index,
                        new Result(
                                null,
                                new Problem(
                                        error.status(),
                                        error.code(),
                                        detail,
                                        error.outcome(),
                                        error.field(),
                                        error.ledgerId())));
            }
        }
    }

    /** Returns null if {@code lookup} shows that its key has no payout outside {@code payRun}. */
    private static @Nullable String describeStoredPayout(Result lookup, String payRun) {
        Problem error = lookup.error();
        if (error != null) {
            return PayoutLookup.isAbsence(error)
                    ? null
                    : "The lookup of its key failed (%s), so it may be paid outside this run. Run the same command again."
                            .formatted(error.code());
        }
        Payout payout = lookup.getOrThrow();
        return payRun.equals(payout.payRunId())
                ? null
                : "Its key %s belongs to %s, where it is %s, with account_id %s and amount_minor %d. If that is this row's wage, and no cancellation has stopped it, remove the row, also from any corrected file. Otherwise give the row a new key."
                        .formatted(
                                payout.idempotencyKey(),
                                describeRun(payout),
                                describeState(payout),
                                payout.accountId(),
                                payout.amountMinor());
    }

    private static String describeRun(Payout payout) {
        return payout.payRunId() == null ? "a payout in no pay run" : "the pay run " + payout.payRunId();
    }

    private static String describeState(Payout payout) {
        return payout.replacedBy() == null ? payout.state().toString() : "replaced by " + payout.replacedBy();
    }

    private static boolean isSameWage(PayoutRequest request, Payout payout) {
        return request.accountId().equals(payout.accountId())
                && request.amountMinor() == payout.amountMinor()
                && request.currency().equals(payout.currency());
    }

    /** A failed payout of the run itself stays owed until it is replaced, so its replacement needs no record. */
    private static boolean isOwedOutsideRun(@Nullable Payout original, String payRun) {
        return original != null && original.owed() && !payRun.equals(original.payRunId());
    }
}
