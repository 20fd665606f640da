package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.Tasks;
import dev.payoutdb.client.Listing;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.model.AccountKeys;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import dev.payoutdb.core.payout.PayRunKeys;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The checks of a row that need the stored payouts. A row that may not create a payout is valid only if it has one. And a new row is
 * invalid if its worker was paid under another spelling of its key, or by a cancelled run that the file corrects.
 * No row is submitted before it has passed. It is thread-safe once all rows are added.
 */
final class EarlierPayments {
    /** The first rows get every check. What they show decides how far the others are checked. */
    private static final int SAMPLE_ROW_COUNT = 1_000;

    /** An account's newest payouts that are compared with its rows, besides two for each row. */
    private static final int HISTORY_LENGTH = 24;

    /** The same for a plain key after the sample, in a file that repeats no stored key. */
    static final int SHORT_HISTORY_LENGTH = 4;

    /** The first rows are compared with a longer history, which finds a rewritten file of years ago. */
    private static final int LONG_HISTORY_ROW_COUNT = 100;

    private static final Duration RETRY_DELAY = Duration.ofMillis(500);
    private static final int LONG_HISTORY_LENGTH = 2_000;
    private static final int BATCH_SIZE = 1_000;
    private static final int CONCURRENT_BATCH_COUNT = 12;
    private static final String INVALID_ROW_CODE = "invalid_row";
    private static final Set<String> ROUTER_REFUSAL_CODES = Set.of("overloaded", "credentials_unavailable");

    /** {@code row} is refused if the payout of {@code key} may pay its worker, and {@code refusal} returns a problem for it. */
    private record Candidate(
            PayrollRow row, String key, boolean isRequired, Function<Payout, @Nullable Problem> refusal) {}

    private final @Nullable String payRun;
    private final boolean derivesKeys;
    private final boolean allowsSimilarKeys;
    private final boolean isDeclaredCorrection;
    private final CancelledRuns cancelledRuns;

    private final List<String> ignoredColumns;
    private final Set<Long> sampledRowNumbers = new HashSet<>();

    private final BitSet allRowNumbers = new BitSet();
    private final BitSet uncheckedRowNumbers = new BitSet();

    /** The number of related runs with which the passed rows were compared. */
    private int comparedRunCount;

    private volatile boolean hasSamplePassed;
    private volatile boolean hasRefusedRow;
    private volatile boolean hasStoredRow;

    EarlierPayments(PayrollOptions options, boolean derivesKeys, List<String> ignoredColumns) {
        payRun = options.payRun;
        allowsSimilarKeys = options.allowsSimilarKeys;
        isDeclaredCorrection = !options.correctedRunIds.isEmpty();
        cancelledRuns = new CancelledRuns(options);
        this.derivesKeys = derivesKeys;
        this.ignoredColumns = ignoredColumns;
    }

    CancelledRuns getCancelledRuns() {
        return cancelledRuns;
    }

    void addRow(PayrollRow row) {
        if (sampledRowNumbers.size() < SAMPLE_ROW_COUNT) {
            sampledRowNumbers.add(row.rowNumber());
        }
        allRowNumbers.set(Math.toIntExact(row.rowNumber()));
        uncheckedRowNumbers.set(Math.toIntExact(row.rowNumber()));
    }

    /** Every row counts as sampled until the whole sample has passed. */
    private boolean isSampled(PayrollRow row) {
        return !hasSamplePassed || sampledRowNumbers.contains(row.rowNumber());
    }

    /** A replacement needs no comparison, because a shard accepts only one, and only for a failed payout. */
    private static boolean needsHistory(PayrollRow row) {
        return row.request().replaces() == null;
    }

    private boolean needsFullComparison(PayrollRow row) {
        return isSampled(row)
                || hasStoredRow
                || !IdentifierSpelling.isPlain(row.request().idempotencyKey());
    }

    /** Returns the keys that the account's history cannot cover, because the account ID may be rewritten too. */
    private Set<String> listAlternativeKeys(PayoutRequest request) {
        return derivesKeys
                        || IdentifierSpelling.isPlain(request.idempotencyKey())
                        || IdentifierSpelling.isPlain(request.accountId())
                ? Set.of()
                : IdentifierSpelling.listAlternatives(request.idempotencyKey());
    }

    /**
     * Returns the keys that a formula would have built from other spellings of the account ID. A rewritten ID is normally a new
     * account, so the row of a known one waits for the shards of these keys only once a row has been refused.
     */
    private Set<String> listKeysOfRewrittenAccount(PayrollRow row) {
        String key = row.request().idempotencyKey();
        String accountId = row.request().accountId();
        int index = key.lastIndexOf(accountId);
        if (derivesKeys || index < 0 || !needsFullComparison(row) || IdentifierSpelling.isPlain(accountId)) {
            return Set.of();
        }
        return IdentifierSpelling.listAlternatives(accountId).stream()
                .map(spelling -> key.substring(0, index) + spelling + key.substring(index + accountId.length()))
                .collect(Collectors.toSet());
    }

    /**
     * Adds the invalid rows to {@code problems}. Without a {@code client}, it assumes that no payout is stored. A row whose shard does
     * not answer stays unchecked, so that it holds back no other shard's rows.
     *
     * @return null, or the error if no router has answered for {@code retryTimeout}. No row may then be submitted.
     */
    @Nullable
    Problem checkFile(
            @Nullable PayoutdbClient client,
            Payroll payroll,
            RowProblems problems,
            Duration retryTimeout,
            RouterDelay routerDelay)
            throws IOException, InterruptedException {
        if (client != null) {
            cancelledRuns.indexRows(payroll.streamRows().iterator(), uncheckedRowNumbers.cardinality());
        }
        AtomicReference<@Nullable Problem> stopCause = new AtomicReference<>();
        BitSet invalidRowNumbers = new BitSet();
        Tasks.BatchProcessor<PayrollRow> checker = rows -> {
            Map<Long, Problem> errors =
                    client == null ? Map.of() : checkRowsWithRetries(client, rows, retryTimeout, routerDelay);
            findRouterError(rows, errors).ifPresent(stopCause::set);
            for (PayrollRow row : rows) {
                Problem error = errors.get(row.rowNumber());
                String cause = client == null
                        ? row.creationRefusal()
                        : error != null && error.code().equals(INVALID_ROW_CODE) ? error.detail() : null;
                synchronized (invalidRowNumbers) {
                    if (cause != null && !invalidRowNumbers.get(Math.toIntExact(row.rowNumber()))) {
                        invalidRowNumbers.set(Math.toIntExact(row.rowNumber()));
                        problems.add(new RowProblems.RowProblem(
                                row.rowNumber(), row.request().idempotencyKey(), "invalid", cause));
                    }
                }
            }
        };
        int relatedRunCount;
        do {
            payroll.rewindRows();
            checker.processBatch(payroll.readRows(SAMPLE_ROW_COUNT));
            relatedRunCount = cancelledRuns.countRelatedRuns();
            Tasks.processBatches(
                    () -> stopCause.get() != null ? List.of() : payroll.readRows(BATCH_SIZE),
                    CONCURRENT_BATCH_COUNT,
                    checker);
        } while (stopCause.get() == null && relatedRunCount != cancelledRuns.countRelatedRuns());
        return stopCause.get();
    }

    /** Returns an error of {@code rows} if a request got no reply, or the router has refused the check of every row. */
    private static Optional<Problem> findRouterError(List<PayrollRow> rows, Map<Long, Problem> errors) {
        boolean isRefused = errors.size() == rows.size()
                && errors.values().stream().allMatch(error -> ROUTER_REFUSAL_CODES.contains(error.code()));
        return errors.values().stream()
                .filter(error -> isRefused || error.isUnanswered())
                .findAny();
    }

    /**
     * Repeats an unanswered check for {@code retryTimeout}. The first retry waits only for {@code routerDelay}, because the client then
     * prefers another router.
     */
    private Map<Long, Problem> checkRowsWithRetries(
            PayoutdbClient client, List<PayrollRow> rows, Duration retryTimeout, RouterDelay routerDelay)
            throws InterruptedException {
        Map<Long, Problem> errors = checkRows(client, rows);
        long startedAtNanos = System.nanoTime();
        for (int retryCount = 0; findRouterError(rows, errors).isPresent(); retryCount++) {
            Duration retryAfter = routerDelay.getRemainingDelay();
            if (retryCount > 0 || retryAfter.isPositive()) {
                if (System.nanoTime() + retryAfter.toNanos() - startedAtNanos >= retryTimeout.toNanos()) {
                    break;
                }
                Thread.sleep(Comparators.max(RETRY_DELAY, retryAfter));
            }
            errors = checkRows(client, rows);
        }
        return errors;
    }

    /** Checks those {@code rows} that have not passed yet. Returns, by row number, why a row is invalid or could not be checked. */
    Map<Long, Problem> checkRows(PayoutdbClient client, List<PayrollRow> rows) {
        while (true) {
            int relatedRunCount = cancelledRuns.countRelatedRuns();
            List<PayrollRow> uncheckedRows = selectUncheckedRows(rows, relatedRunCount);
            Map<Long, Problem> errors = compareRows(client, uncheckedRows);
            if (markPassedRows(uncheckedRows, errors.keySet(), relatedRunCount)) {
                return errors;
            }
        }
    }

    private Map<Long, Problem> compareRows(PayoutdbClient client, List<PayrollRow> uncheckedRows) {
        Map<Long, Problem> errors = new HashMap<>();
        List<PayrollRow> comparedRows =
                uncheckedRows.stream().filter(EarlierPayments::needsHistory).toList();
        Map<String, AccountKeys> keysByAccount = readHistories(client, comparedRows, errors);
        Map<String, List<String>> histories =
                Maps.transformValues(keysByAccount, keys -> requireNonNull(keys.idempotencyKeys()));
        List<PayrollRow> newRows = new ArrayList<>();
        for (PayrollRow row : comparedRows) {
            List<String> history = histories.get(row.request().accountId());
            if (history != null && history.contains(row.request().idempotencyKey())) {
                hasStoredRow = true;
            } else if (history != null) {
                newRows.add(row);
            }
        }
        cancelledRuns.checkRows(client, groupByAccount(newRows), keysByAccount, errors);
        Map<Long, Problem> spellingErrors = new HashMap<>();
        checkRespelledAccounts(client, newRows, keysByAccount, errors, spellingErrors);
        List<Candidate> candidates = listCandidatesOfOtherCase(client, newRows, histories, spellingErrors);
        newRows.forEach(row -> candidates.addAll(
                listCandidates(row, requireNonNull(histories.get(row.request().accountId())))));
        compareCandidates(client, candidates, errors, spellingErrors);
        addSpellingErrors(newRows, histories, spellingErrors, errors);
        uncheckedRows.stream()
                .filter(row -> row.creationRefusal() != null)
                .forEach(row -> errors.put(row.rowNumber(), createRefusal(requireNonNull(row.creationRefusal()))));
        acceptStoredRows(client, uncheckedRows, errors);
        findRunsOfOtherRows(client, uncheckedRows, newRows, keysByAccount)
                .ifPresent(error -> uncheckedRows.forEach(row -> errors.putIfAbsent(row.rowNumber(), error)));
        errors.replaceAll((_, error) -> error.withOutcome(Outcome.NOT_COMMITTED));
        return errors;
    }

    /**
     * Makes the row of a new account wait for its unanswered spellings. Only their shards can tell it from a retyped row.
     * Every row waits after a router's failure.
     */
    private static void addSpellingErrors(
            List<PayrollRow> rows,
            Map<String, List<String>> histories,
            Map<Long, Problem> spellingErrors,
            Map<Long, Problem> errors) {
        for (PayrollRow row : rows) {
            if (!requireNonNull(histories.get(row.request().accountId())).isEmpty()) {
                spellingErrors.computeIfPresent(row.rowNumber(), (_, error) -> isRouterFailure(error) ? error : null);
            }
        }
        spellingErrors.forEach(errors::putIfAbsent);
    }

    private static boolean isRouterFailure(Problem error) {
        return error.isUnanswered() || ROUTER_REFUSAL_CODES.contains(error.code());
    }

    /** Keeps the first error of {@code row}, except that a shard's error must not hide a router's failure. */
    private static void addLookupError(Map<Long, Problem> errors, PayrollRow row, Problem error) {
        errors.merge(
                row.rowNumber(),
                error,
                (first, _) -> isRouterFailure(error)
                                && !isRouterFailure(first)
                                && !first.code().equals(INVALID_ROW_CODE)
                        ? error
                        : first);
    }

    /** Removes the error of each row that has a payout, because its submission is a replay. */
    private static void acceptStoredRows(PayoutdbClient client, List<PayrollRow> rows, Map<Long, Problem> errors) {
        List<PayrollRow> failedRows =
                rows.stream().filter(row -> errors.containsKey(row.rowNumber())).toList();
        List<Result> results = PayoutLookup.lookUpPayouts(
                client,
                failedRows.stream().map(row -> row.request().idempotencyKey()).toList());
        for (int index = 0; index < results.size(); index++) {
            Problem error = results.get(index).error();
            if (error == null) {
                errors.remove(failedRows.get(index).rowNumber());
            } else if (!PayoutLookup.isAbsence(error)) {
                errors.put(failedRows.get(index).rowNumber(), error);
            }
        }
    }

    /** A further related run makes every row unchecked again, because it may have any row's account under another spelling. */
    private synchronized List<PayrollRow> selectUncheckedRows(List<PayrollRow> rows, int relatedRunCount) {
        if (relatedRunCount > comparedRunCount) {
            comparedRunCount = relatedRunCount;
            uncheckedRowNumbers.or(allRowNumbers);
        }
        return rows.stream()
                .filter(row -> uncheckedRowNumbers.get(Math.toIntExact(row.rowNumber())))
                .toList();
    }

    /** Returns false, and marks no row, if the check began with a {@code relatedRunCount} that is now outdated. */
    private synchronized boolean markPassedRows(
            List<PayrollRow> rows, Set<Long> failedRowNumbers, int relatedRunCount) {
        if (relatedRunCount != cancelledRuns.countRelatedRuns()) {
            return false;
        }
        rows.stream()
                .filter(row -> !failedRowNumbers.contains(row.rowNumber()))
                .forEach(row -> uncheckedRowNumbers.clear(Math.toIntExact(row.rowNumber())));
        int firstRowNumber = uncheckedRowNumbers.nextSetBit(0);
        hasSamplePassed = !sampledRowNumbers.contains((long) firstRowNumber);
        return true;
    }

    /** Returns the newest keys of each account of {@code rows}. The rows of an account that cannot be read get an error instead. */
    private Map<String, AccountKeys> readHistories(
            PayoutdbClient client, List<PayrollRow> rows, Map<Long, Problem> errors) {
        Map<String, AccountKeys> histories = new HashMap<>();
        groupByAccount(rows).values().stream()
                .collect(Collectors.groupingBy(this::selectHistoryLength))
                .forEach((length, accounts) -> {
                    List<String> accountIds = accounts.stream()
                            .map(accountRows -> accountRows.getFirst().request().accountId())
                            .toList();
                    List<AccountKeys> results = lookUpAccountKeys(client, accountIds, length);
                    for (int index = 0; index < results.size(); index++) {
                        Problem error = results.get(index).error();
                        if (error == null || PayoutLookup.isAbsence(error)) {
                            histories.put(
                                    accountIds.get(index),
                                    error == null ? results.get(index) : new AccountKeys(List.of(), List.of(), null));
                        } else {
                            accounts.get(index).forEach(row -> errors.put(row.rowNumber(), error));
                        }
                    }
                });
        return histories;
    }

    private static Map<String, List<PayrollRow>> groupByAccount(List<PayrollRow> rows) {
        return rows.stream().collect(Collectors.groupingBy(row -> row.request().accountId()));
    }

    /** Finds the related runs of the accounts that have only replays and replacements. Returns the error if a router has not answered. */
    private Optional<Problem> findRunsOfOtherRows(
            PayoutdbClient client,
            List<PayrollRow> rows,
            List<PayrollRow> newRows,
            Map<String, AccountKeys> keysByAccount) {
        Map<Long, Problem> historyErrors = new HashMap<>();
        Map<String, AccountKeys> otherKeys = readHistories(
                client, rows.stream().filter(row -> !needsHistory(row)).toList(), historyErrors);
        otherKeys.putAll(keysByAccount);
        newRows.forEach(row -> otherKeys.remove(row.request().accountId()));
        List<Problem> errors = new ArrayList<>(historyErrors.values());
        try {
            cancelledRuns.findRelatedRuns(client, otherKeys);
        } catch (PayoutdbException error) {
            errors.add(error.getProblem());
        }
        return errors.stream().filter(EarlierPayments::isRouterFailure).findFirst();
    }

    /**
     * Compares {@code rows} with the cancelled runs of other spellings of their account IDs. The spellings of a related run are read
     * from that run. Guessed ones serve to find a run that no account of the file shows.
     */
    private void checkRespelledAccounts(
            PayoutdbClient client,
            List<PayrollRow> rows,
            Map<String, AccountKeys> keysByAccount,
            Map<Long, Problem> errors,
            Map<Long, Problem> spellingErrors) {
        if (rows.isEmpty()) {
            return;
        }
        // A declared correction always waits for an unanswered spelling.
        Map<Long, Problem> lookupErrors = isDeclaredCorrection ? errors : spellingErrors;
        List<CancelledRuns.TooLateAccounts> tooLateAccounts;
        try {
            tooLateAccounts = cancelledRuns.readTooLateAccounts(
                    client, rows, (row, error) -> errors.putIfAbsent(row.rowNumber(), error));
        } catch (PayoutdbException error) {
            rows.forEach(row -> errors.putIfAbsent(row.rowNumber(), error.getProblem()));
            return;
        }
        Set<String> tooLateAccountIds = new HashSet<>();
        Map<String, List<PayrollRow>> rowsBySpelling = new HashMap<>();
        for (PayrollRow row : rows) {
            String accountId = row.request().accountId();
            boolean isNewAccount = List.of()
                    .equals(requireNonNull(keysByAccount.get(accountId)).idempotencyKeys());
            Set<String> spellings = new HashSet<>();
            tooLateAccounts.forEach(accounts -> spellings.addAll(accounts.findAccountIds(row.request())));
            tooLateAccountIds.addAll(spellings);
            spellings.addAll(guessAccountSpellings(row, isNewAccount));
            spellings.remove(accountId);
            spellings.forEach(spelling -> rowsBySpelling
                    .computeIfAbsent(spelling, _ -> new ArrayList<>())
                    .add(row));
        }
        List<String> spellings = List.copyOf(rowsBySpelling.keySet());
        Iterator<AccountKeys> results =
                lookUpAccountKeys(client, spellings, SHORT_HISTORY_LENGTH).iterator();
        Map<String, AccountKeys> keysBySpelling = new HashMap<>();
        for (String spelling : spellings) {
            AccountKeys keys = results.next();
            Problem error = keys.error();
            if (error == null) {
                keysBySpelling.put(spelling, keys);
            } else if (!PayoutLookup.isAbsence(error)) {
                requireNonNull(rowsBySpelling.get(spelling))
                        .forEach(row -> addLookupError(
                                tooLateAccountIds.contains(spelling) ? errors : lookupErrors, row, error));
            }
        }
        rowsBySpelling.keySet().retainAll(keysBySpelling.keySet());
        keysBySpelling.putAll(keysByAccount);
        cancelledRuns.checkRows(client, rowsBySpelling, keysBySpelling, errors);
    }

    private Set<String> guessAccountSpellings(PayrollRow row, boolean isNewAccount) {
        String accountId = row.request().accountId();
        Set<String> spellings = new HashSet<>();
        if ((isNewAccount || isSampled(row)) && !IdentifierSpelling.isPlain(accountId)) {
            spellings.addAll(IdentifierSpelling.listAlternatives(accountId));
        }
        if (isNewAccount || cancelledRuns.countRelatedRuns() > 0) {
            String lowerCaseId = accountId.toLowerCase(Locale.ROOT);
            spellings.add(lowerCaseId);
            spellings.add(accountId.toUpperCase(Locale.ROOT));
            spellings.add(Character.toTitleCase(lowerCaseId.charAt(0)) + lowerCaseId.substring(1));
        }
        return spellings;
    }

    private int selectHistoryLength(List<PayrollRow> accountRows) {
        int length = accountRows.getFirst().rowNumber() <= LONG_HISTORY_ROW_COUNT
                ? LONG_HISTORY_LENGTH
                : accountRows.stream().anyMatch(this::needsFullComparison) ? HISTORY_LENGTH : SHORT_HISTORY_LENGTH;
        return Math.min(length + 2 * accountRows.size(), Listing.MAX_PAGE_SIZE);
    }

    static List<AccountKeys> lookUpAccountKeys(PayoutdbClient client, List<String> accountIds, int limit) {
        try {
            return client.openSession().withMaxStaleness(Duration.ZERO).lookUpAccountKeys(accountIds, limit);
        } catch (PayoutdbException error) {
            return Collections.nCopies(accountIds.size(), new AccountKeys(null, List.of(), error.getProblem()));
        }
    }

    /** Returns the keys of the payouts that {@code row} may repeat. {@code history} has the newest keys of its account. */
    private List<Candidate> listCandidates(PayrollRow row, List<String> history) {
        PayoutRequest request = row.request();
        List<Candidate> candidates = new ArrayList<>();
        if (!allowsSimilarKeys) {
            Set<String> alternativeKeys = listAlternativeKeys(request);
            for (String key : Sets.union(alternativeKeys, listKeysOfRewrittenAccount(row))) {
                candidates.add(new Candidate(
                        row,
                        key,
                        alternativeKeys.contains(key),
                        payout -> hasSamePayee(request, payout) ? createRepetitionRefusal(row, payout) : null));
            }
            for (String key : selectSimilarKeys(request, history)) {
                candidates.add(new Candidate(row, key, true, payout -> createRepetitionRefusal(row, payout)));
            }
        }
        for (String key : row.ignoredCellHashes().isEmpty() ? List.<String>of() : history) {
            int columnIndex = row.ignoredCellHashes().indexOf(PayrollRow.hashCell(key));
            if (columnIndex >= 0) {
                String column = ignoredColumns.get(columnIndex);
                Problem refusal = createRefusal(
                        "the ignored column %s has %s, the key of a payout to this account, so a derived key would pay it again. Pass --column idempotency_key=%s, or for another wage --ignore-column %s."
                                .formatted(column, key, column, column));
                candidates.add(new Candidate(row, key, true, _ -> refusal));
            }
        }
        return candidates;
    }

    /** Returns the similar keys of the accounts whose IDs differ only in case from that of a row with a new account. */
    private List<Candidate> listCandidatesOfOtherCase(
            PayoutdbClient client,
            List<PayrollRow> rows,
            Map<String, List<String>> histories,
            Map<Long, Problem> errors) {
        List<PayrollRow> rowsByIndex = new ArrayList<>();
        List<String> accountIds = new ArrayList<>();
        for (PayrollRow row : rows) {
            String accountId = row.request().accountId();
            if (!allowsSimilarKeys && requireNonNull(histories.get(accountId)).isEmpty()) {
                for (String spelling :
                        List.of(accountId.toLowerCase(Locale.ROOT), accountId.toUpperCase(Locale.ROOT))) {
                    if (!spelling.equals(accountId)) {
                        rowsByIndex.add(row);
                        accountIds.add(spelling);
                    }
                }
            }
        }
        List<AccountKeys> results = lookUpAccountKeys(client, accountIds, HISTORY_LENGTH);
        List<Candidate> candidates = new ArrayList<>();
        for (int index = 0; index < results.size(); index++) {
            PayrollRow row = rowsByIndex.get(index);
            Problem error = results.get(index).error();
            if (error != null && !PayoutLookup.isAbsence(error)) {
                errors.putIfAbsent(row.rowNumber(), error);
            }
            List<String> history = requireNonNullElse(results.get(index).idempotencyKeys(), List.of());
            for (String key : selectSimilarKeys(row.request(), history)) {
                // IDs that differ in case may also be those of two workers.
                candidates.add(new Candidate(
                        row,
                        key,
                        true,
                        payout -> hasSameHolder(row.request(), payout) ? createRepetitionRefusal(row, payout) : null));
            }
        }
        return candidates;
    }

    private List<String> selectSimilarKeys(PayoutRequest request, List<String> history) {
        if (history.isEmpty()) {
            return history;
        }
        String derivedKey = payRun == null || request.idempotencyKey().startsWith(PayRunKeys.derivePrefix(payRun))
                ? null
                : PayRunKeys.deriveKey(payRun, request.accountId(), "");
        IdentifierSpelling spelling = new IdentifierSpelling(request.idempotencyKey());
        return history.stream()
                .filter(key -> key.equals(derivedKey) || spelling.isConfusableWith(new IdentifierSpelling(key)))
                .toList();
    }

    private void compareCandidates(
            PayoutdbClient client,
            List<Candidate> candidates,
            Map<Long, Problem> errors,
            Map<Long, Problem> spellingErrors) {
        List<Result> results = PayoutLookup.lookUpPayouts(
                client, candidates.stream().map(Candidate::key).toList());
        for (int index = 0; index < results.size(); index++) {
            Candidate candidate = candidates.get(index);
            Payout payout = results.get(index).payout();
            Problem refusal =
                    payout != null && mayPayWorker(payout) ? candidate.refusal().apply(payout) : null;
            try {
                if (refusal != null
                        && PayoutChain.readChain(client, requireNonNull(payout)).mayPayWorker()) {
                    errors.put(candidate.row().rowNumber(), refusal);
                    hasRefusedRow = true;
                }
            } catch (PayoutdbException error) {
                errors.putIfAbsent(candidate.row().rowNumber(), error.getProblem());
            }
        }
        for (int index = 0; index < results.size(); index++) {
            Candidate candidate = candidates.get(index);
            Problem error = results.get(index).error();
            if (error != null && !PayoutLookup.isAbsence(error)) {
                addLookupError(
                        candidate.isRequired() || hasRefusedRow ? errors : spellingErrors, candidate.row(), error);
            }
        }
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
                || hasSameHolder(request, payout);
    }

    static boolean hasSameHolder(PayoutRequest request, Payout payout) {
        return payout.destination() != null
                && payout.destination()
                        .holderName()
                        .equalsIgnoreCase(request.destination().holderName());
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

    static Problem createRefusal(String cause) {
        return new Problem(400, INVALID_ROW_CODE, cause, Outcome.NOT_COMMITTED, null, null);
    }
}
