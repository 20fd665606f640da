package dev.payoutdb.cli.pay;

import com.google.common.collect.Sets;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Page;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.payout.PayRunKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a row that need the stored payouts. A row that may not create a payout is valid only if it has one. And a new row is
 * invalid if its worker was paid under another spelling of its key, which matters where no manifest lists the earlier file's keys.
 * No row is submitted before it has passed. It is thread-safe once all rows are added.
 */
final class EarlierPayments {
    /** A change to plain or derived keys affects a whole column, and one match refuses the file, so a sample of them is enough. */
    private static final int SAMPLE_ROW_COUNT = 1_000;

    /** An account's newest payouts that are compared with its rows, besides two for each row. */
    private static final int HISTORY_LENGTH = 24;

    /** The first rows are compared with a longer history, which finds a rewritten file of years ago. */
    private static final int LONG_HISTORY_ROW_COUNT = 100;

    private static final int LONG_HISTORY_LENGTH = 2_000;
    private static final int HISTORY_PAGE_SIZE = 200;
    private static final int BATCH_SIZE = 1_000;
    private static final int CONCURRENT_BATCH_COUNT = 4;
    private static final int CONCURRENT_READ_COUNT = 16;
    private static final String INVALID_ROW_CODE = "invalid_row";

    private record StoredPayout(Payout payout, IdentifierSpelling key) {
        StoredPayout(Payout payout) {
            this(payout, new IdentifierSpelling(payout.idempotencyKey()));
        }
    }

    private final @Nullable String payRun;
    private final boolean derivesKeys;
    private final boolean allowsSimilarKeys;

    /** The cells of each sampled row that {@code pay} does not read, by column. */
    private final Map<Long, Map<String, String>> sampledRows = new HashMap<>();

    private final BitSet uncheckedRowNumbers = new BitSet();

    EarlierPayments(PayrollOptions options, boolean derivesKeys) {
        payRun = options.payRun;
        allowsSimilarKeys = options.allowsSimilarKeys;
        this.derivesKeys = derivesKeys;
    }

    void addRow(PayrollRow row, Supplier<Map<String, String>> ignoredCells) {
        if (sampledRows.size() < SAMPLE_ROW_COUNT) {
            sampledRows.put(row.rowNumber(), derivesKeys ? ignoredCells.get() : Map.of());
        }
        if (row.creationRefusal() != null
                || needsHistory(row)
                || !listAlternativeKeys(row).isEmpty()) {
            uncheckedRowNumbers.set(Math.toIntExact(row.rowNumber()));
        }
    }

    /** A replacement needs no comparison, because a shard accepts only one, and only for a failed payout. */
    private boolean needsHistory(PayrollRow row) {
        return row.request().replaces() == null
                && (sampledRows.containsKey(row.rowNumber())
                        || (!derivesKeys
                                && !IdentifierSpelling.isPlain(row.request().idempotencyKey())));
    }

    /** Returns the keys that the account's history cannot cover, because the account ID may be rewritten too or it is not read. */
    private Set<String> listAlternativeKeys(PayrollRow row) {
        String key = row.request().idempotencyKey();
        if (derivesKeys || row.request().replaces() != null) {
            return Set.of();
        }
        if (IdentifierSpelling.isPlain(key)) {
            return needsHistory(row) || Character.isLetter(key.charAt(0)) ? Set.of() : Set.of("'" + key);
        }
        return IdentifierSpelling.isPlain(row.request().accountId())
                ? Set.of()
                : IdentifierSpelling.listAlternatives(key);
    }

    /**
     * Returns the keys that a formula would have built from other spellings of the account ID. A rewritten column shows in any sampled
     * row, so these keys decide nothing while their shard is unavailable.
     */
    private Set<String> listKeysOfRewrittenAccount(PayrollRow row) {
        String key = row.request().idempotencyKey();
        String accountId = row.request().accountId();
        int index = key.lastIndexOf(accountId);
        if (derivesKeys || index < 0 || !needsHistory(row) || IdentifierSpelling.isPlain(accountId)) {
            return Set.of();
        }
        return IdentifierSpelling.listAlternatives(accountId).stream()
                .map(spelling -> key.substring(0, index) + spelling + key.substring(index + accountId.length()))
                .collect(Collectors.toSet());
    }

    /**
     * Adds the invalid rows to {@code problems}. Without a {@code client}, it assumes that no payout is stored. A row whose shard does
     * not answer stays unchecked, so that it holds back no other shard's rows.
     */
    void checkFile(@Nullable PayoutdbClient client, Payroll payroll, RowProblems problems)
            throws IOException, InterruptedException {
        payroll.rewindRows();
        AtomicBoolean isUnreachable = new AtomicBoolean();
        Tasks.processBatches(
                () -> isUnreachable.get() ? List.of() : payroll.readRows(BATCH_SIZE), CONCURRENT_BATCH_COUNT, rows -> {
                    Map<Long, Problem> errors = client == null ? Map.of() : checkRows(client, rows);
                    if (client != null && errors.values().stream().anyMatch(Problem::isUnanswered)) {
                        // The client now prefers another router.
                        errors = checkRows(client, rows);
                        if (errors.values().stream().anyMatch(Problem::isUnanswered)) {
                            isUnreachable.set(true);
                        }
                    }
                    for (PayrollRow row : rows) {
                        Problem error = errors.get(row.rowNumber());
                        String cause = client == null
                                ? row.creationRefusal()
                                : error != null && error.code().equals(INVALID_ROW_CODE) ? error.detail() : null;
                        if (cause != null) {
                            problems.add(new RowProblems.RowProblem(
                                    row.rowNumber(), row.request().idempotencyKey(), "invalid", cause));
                        }
                    }
                });
    }

    /** Checks those {@code rows} that have not passed yet. Returns, by row number, why a row is invalid or could not be checked. */
    Map<Long, Problem> checkRows(PayoutdbClient client, List<PayrollRow> rows)
            throws IOException, InterruptedException {
        Map<Long, Problem> errors = new ConcurrentHashMap<>();
        List<PayrollRow> uncheckedRows = selectUncheckedRows(rows);
        List<Result> results = PayoutLookup.lookUpPayouts(
                client,
                uncheckedRows.stream()
                        .map(row -> row.request().idempotencyKey())
                        .toList());
        List<PayrollRow> newRows = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            PayrollRow row = uncheckedRows.get(index);
            Problem error = results.get(index).error();
            if (error == null) {
                continue;
            }
            if (!PayoutLookup.isAbsence(error)) {
                errors.put(row.rowNumber(), error);
            } else if (row.creationRefusal() != null) {
                errors.put(row.rowNumber(), createRefusal(row.creationRefusal()));
            } else {
                newRows.add(row);
            }
        }
        if (!allowsSimilarKeys) {
            compareAlternativeKeys(client, newRows, errors);
        }
        Map<String, List<PayrollRow>> rowsByAccount = newRows.stream()
                .filter(this::needsHistory)
                .collect(Collectors.groupingBy(row -> row.request().accountId()));
        Tasks.runAll(List.copyOf(rowsByAccount.values()), CONCURRENT_READ_COUNT, accountRows -> {
            compareHistory(client, accountRows, errors);
            return accountRows;
        });
        markPassedRows(uncheckedRows, errors.keySet());
        errors.replaceAll((_, error) -> error.withOutcome(Outcome.NOT_COMMITTED));
        return errors;
    }

    private synchronized List<PayrollRow> selectUncheckedRows(List<PayrollRow> rows) {
        return rows.stream()
                .filter(row -> uncheckedRowNumbers.get(Math.toIntExact(row.rowNumber())))
                .toList();
    }

    private synchronized void markPassedRows(List<PayrollRow> rows, Set<Long> failedRowNumbers) {
        rows.stream()
                .filter(row -> !failedRowNumbers.contains(row.rowNumber()))
                .forEach(row -> uncheckedRowNumbers.clear(Math.toIntExact(row.rowNumber())));
    }

    private void compareAlternativeKeys(PayoutdbClient client, List<PayrollRow> rows, Map<Long, Problem> errors) {
        List<PayrollRow> rowsByIndex = new ArrayList<>();
        List<String> keys = new ArrayList<>();
        for (PayrollRow row : rows) {
            for (String key : Sets.union(listAlternativeKeys(row), listKeysOfRewrittenAccount(row))) {
                rowsByIndex.add(row);
                keys.add(key);
            }
        }
        List<Result> results = PayoutLookup.lookUpPayouts(client, keys);
        for (int index = 0; index < results.size(); index++) {
            PayrollRow row = rowsByIndex.get(index);
            Problem error = results.get(index).error();
            if (error == null) {
                Payout payout = results.get(index).getOrThrow();
                if (mayPayWorker(payout) && hasSamePayee(row.request(), payout)) {
                    errors.put(row.rowNumber(), createRepetitionRefusal(row, payout));
                }
            } else if (!PayoutLookup.isAbsence(error)
                    && listAlternativeKeys(row).contains(keys.get(index))) {
                errors.putIfAbsent(row.rowNumber(), error);
            }
        }
    }

    private void compareHistory(PayoutdbClient client, List<PayrollRow> rows, Map<Long, Problem> errors) {
        List<StoredPayout> history;
        try {
            history = readHistory(
                    client,
                    rows.getFirst().request().accountId(),
                    (rows.getFirst().rowNumber() <= LONG_HISTORY_ROW_COUNT ? LONG_HISTORY_LENGTH : HISTORY_LENGTH)
                            + 2 * rows.size());
        } catch (PayoutdbException.NotFoundException _) {
            return;
        } catch (PayoutdbException error) {
            rows.forEach(row -> errors.putIfAbsent(row.rowNumber(), error.getProblem()));
            return;
        }
        for (PayrollRow row : rows) {
            IdentifierSpelling key = new IdentifierSpelling(row.request().idempotencyKey());
            for (StoredPayout stored : history) {
                Problem refusal = findRepetition(row, key, stored);
                if (refusal != null) {
                    errors.put(row.rowNumber(), refusal);
                }
            }
        }
    }

    private @Nullable Problem findRepetition(PayrollRow row, IdentifierSpelling key, StoredPayout stored) {
        PayoutRequest request = row.request();
        String storedKey = stored.payout().idempotencyKey();
        if (storedKey.equals(request.idempotencyKey())) {
            return null;
        }
        boolean hasDerivedKey = payRun != null
                && !request.idempotencyKey().startsWith(PayRunKeys.derivePrefix(payRun))
                && storedKey.equals(PayRunKeys.deriveKey(payRun, request.accountId(), ""));
        if (!allowsSimilarKeys && (hasDerivedKey || key.isConfusableWith(stored.key()))) {
            return createRepetitionRefusal(row, stored.payout());
        }
        for (Map.Entry<String, String> cell :
                sampledRows.getOrDefault(row.rowNumber(), Map.of()).entrySet()) {
            if (cell.getValue().equals(storedKey)) {
                return createRefusal(
                        "the ignored column %s has %s, the key of a payout to this account, so a derived key would pay it again. Pass --column idempotency_key=%s, or for another wage --ignore-column %s."
                                .formatted(cell.getKey(), storedKey, cell.getKey(), cell.getKey()));
            }
        }
        return null;
    }

    private static List<StoredPayout> readHistory(PayoutdbClient client, String accountId, int maxCount) {
        Listing<Payout> listing =
                client.openSession().withMaxStaleness(Duration.ZERO).listAccountPayouts(accountId);
        List<Payout> payouts = new ArrayList<>();
        String cursor = null;
        do {
            Page<Payout> page = listing.getPage(cursor, Math.min(maxCount - payouts.size(), HISTORY_PAGE_SIZE));
            payouts.addAll(page.data());
            cursor = page.nextCursor();
        } while (cursor != null && payouts.size() < maxCount);
        return payouts.stream()
                .filter(EarlierPayments::mayPayWorker)
                .map(StoredPayout::new)
                .toList();
    }

    /** Only a payout that was stopped on request moves no money: any other is paid, owed, replaced or settled in another way. */
    static boolean mayPayWorker(Payout payout) {
        return payout.state() != PayoutState.CANCELLED
                || payout.cancellation() == null
                || payout.replacedBy() != null
                || payout.writeOff() != null
                || (payout.conflictingReceipts() != null
                        && !payout.conflictingReceipts().isEmpty());
    }

    private static boolean hasSamePayee(PayoutRequest request, Payout payout) {
        return new IdentifierSpelling(request.accountId()).isConfusableWith(new IdentifierSpelling(payout.accountId()))
                || (payout.destination() != null
                        && payout.destination()
                                .holderName()
                                .equals(request.destination().holderName()));
    }

    private static Problem createRepetitionRefusal(PayrollRow row, Payout payout) {
        return createRefusal(
                describeRepetition(row.request().idempotencyKey(), payout.idempotencyKey(), hasFailed(payout))
                        + " Restore the earlier key, or remove the row. If it is another wage, pass --allow-similar-keys.");
    }

    static boolean hasFailed(Payout payout) {
        return (payout.state() == PayoutState.DECLINED || payout.state() == PayoutState.CANCELLED)
                && payout.replacedBy() == null
                && payout.writeOff() == null;
    }

    static String describeRepetition(String key, String earlierKey, boolean hasEarlierFailed) {
        return hasEarlierFailed
                ? "its key %s would repeat the failed payout %s. To replace that, name it in the column replaces."
                        .formatted(key, earlierKey)
                : "its key %s would pay again what the key %s has paid.".formatted(key, earlierKey);
    }

    private static Problem createRefusal(String cause) {
        return new Problem(400, INVALID_ROW_CODE, cause, Outcome.NOT_COMMITTED, null, null);
    }
}
