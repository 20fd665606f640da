package dev.payoutdb.cli.pay;

import com.google.common.collect.Iterators;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.PayoutdbClient;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Settles the two cases in which the reading of a row depends on whether a key has a payout. A dry run may have no {@code client}. */
record StoredKeys(@Nullable PayoutdbClient client, RequestRetrier retrier) {
    private static final int BATCH_SIZE = 1_000;

    /** Refuses each row that is valid only as a replay, and is none. */
    void checkReplayedRows(Payroll payroll, RowProblems problems) {
        if (!payroll.hasReplayOnlyRows()) {
            return;
        }
        Stream<PayrollRow> rows = payroll.streamRows().filter(row -> row.creationRefusal() != null);
        Iterators.partition(rows.iterator(), BATCH_SIZE).forEachRemaining(batch -> {
            Set<String> storedKeys = findStoredKeys(
                    batch.stream().map(row -> row.request().idempotencyKey()).toList());
            for (PayrollRow row : batch) {
                String key = row.request().idempotencyKey();
                if (!storedKeys.contains(key)) {
                    problems.add(new RowProblems.RowProblem(
                            row.rowNumber(), key, "invalid", Objects.requireNonNull(row.creationRefusal())));
                }
            }
        });
    }

    /** An export puts an apostrophe before some keys. It is removed from a {@code replaces}, unless a stored key has it too. */
    void resolveMarkedKeys(Payroll payroll) {
        if (!payroll.hasMarkedReplacedKeys()) {
            return;
        }
        Set<String> storedKeys = new HashSet<>();
        Stream<String> keys = payroll.streamRows()
                .filter(PayrollRow::hasMarkedReplacedKey)
                .map(row -> row.request().replaces());
        Iterators.partition(keys.iterator(), BATCH_SIZE)
                .forEachRemaining(batch -> storedKeys.addAll(findStoredKeys(batch)));
        payroll.setStoredMarkedKeys(storedKeys);
    }

    private Set<String> findStoredKeys(List<String> keys) {
        PayoutdbClient connectedClient = client;
        return connectedClient == null
                ? Set.of()
                : retrier.execute(() -> PayoutLookup.findPayouts(connectedClient, keys))
                        .keySet();
    }
}
