package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import com.google.common.hash.Hashing;
import dev.payoutdb.cli.support.CommandException;
import dev.payoutdb.cli.support.ExitCodes;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.cli.support.Terminal;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.PayoutdbException;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.AccountKeys;
import dev.payoutdb.client.model.CancellationGroup;
import dev.payoutdb.client.model.Destination;
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import it.unimi.dsi.fastutil.objects.ObjectOpenHashSet;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Refuses the rows of a corrected file for which the cancellation of the earlier run was too late. They equal the next period's wages,
 * so the operator states which of the two a file is, and the run's closure records that. It is thread-safe.
 */
final class CancelledRuns {
    /** What a pay run is to the file. */
    private enum Relation {
        /** The run is not cancelled, or is closed. */
        UNRELATED,
        /** The run is cancelled, and nobody has stated whether the file corrects it. */
        UNKNOWN,
        CORRECTED_BY_FILE
    }

    /** The accounts of a run's payouts that were not stopped. With {@code skippedShards}, it is read again at {@code expiresAtNanos}. */
    record TooLateAccounts(
            Set<String> accountIds,
            AccountIdIndex index,
            PayeeIndex payees,
            List<Integer> skippedShards,
            long expiresAtNanos) {
        /** Returns the accounts that may belong to the worker of {@code request}, by their ID or their destination. */
        Set<String> findAccountIds(PayoutRequest request) {
            Set<String> matches = new HashSet<>(index.findSpellings(request.accountId()));
            matches.addAll(Sets.intersection(payees.findOtherAccountIds(request), accountIds));
            return matches;
        }

        boolean isExpired() {
            return !skippedShards.isEmpty() && System.nanoTime() - expiresAtNanos >= 0;
        }
    }

    private static final String SHARD_UNAVAILABLE_CODE = "shard_unavailable";

    private static final String REMOVAL_ADVICE =
            "Remove the row only if it is that wage. If it is another worker's wage or a further amount, it is unpaid, so move it to another run, and pay that with --allow-repeated-wages and without --corrects.";

    /** An account keeps this many keys of cancelled runs, so a list of this length may be incomplete. */
    private static final int MAX_CANCELLED_RUN_KEYS = 16;

    private static final int NO_SHARD = -1;
    private static final int LOOKUP_BATCH_SIZE = 1_000;

    private final PayrollOptions options;
    private final Map<String, Optional<PayRun>> summariesByRunId = new ConcurrentHashMap<>();

    /** The runs of {@link Relation#UNKNOWN} that have a stopped payout to an account of the file. */
    private final Set<String> stoppedRunIds = ConcurrentHashMap.newKeySet();

    /** The file's keys that pay an account's stopped wages of one amount, by the lowest key of those. */
    private final Map<String, Set<String>> fileKeysByStoppedKey = new ConcurrentHashMap<>();

    /** The sorted hashes of the file's keys, which take 8 bytes for each row. */
    private volatile long[] fileKeyHashes = new long[0];

    /** The sorted hashes of the account ID of each row. */
    private volatile long[] fileAccountHashes = new long[0];

    /** The accounts whose whole history was read, and has only runs of {@link Relation#UNRELATED}. */
    private final Set<String> unrelatedAccountIds = ConcurrentHashMap.newKeySet();

    /** The runs that the file may correct: those that it names, and the open ones that share an account with the file or with a related run. */
    private final Set<String> relatedRunIds = ConcurrentHashMap.newKeySet();

    private final Map<String, TooLateAccounts> tooLateAccountsByRunId = new ConcurrentHashMap<>();
    private final Map<String, TooLateAccounts> paidAccountsByCorrectionId = new ConcurrentHashMap<>();

    /** The rows that have the account ID and the amount of a stopped wage of each run. Guarded by {@code this}. */
    private final Map<String, BitSet> stoppedRowNumbersByRunId = new HashMap<>();

    /** The file's other spellings of a stored account ID, from all batches. */
    private final Map<String, Set<String>> fileSpellingsByAccountId = new ConcurrentHashMap<>();

    CancelledRuns(PayrollOptions options) {
        this.options = options;
        relatedRunIds.addAll(options.correctedRunIds);
    }

    /** Indexes the keys and accounts of the file's {@code rowCount} rows. Call it before the first check. */
    void indexRows(Iterator<PayrollRow> rows, int rowCount) {
        long[] keyHashes = new long[rowCount];
        long[] accountHashes = new long[rowCount];
        for (int index = 0; index < rowCount; index++) {
            PayoutRequest request = rows.next().request();
            keyHashes[index] = hashKey(request.idempotencyKey());
            accountHashes[index] = hashKey(request.accountId());
        }
        Arrays.sort(keyHashes);
        Arrays.sort(accountHashes);
        fileKeyHashes = keyHashes;
        fileAccountHashes = accountHashes;
    }

    /** Returns how many runs the file may correct, as far as it has been checked. The count never decreases. */
    int countRelatedRuns() {
        return relatedRunIds.size();
    }

    /**
     * Returns the too-late accounts of each related run, and the paid accounts of each earlier correction. {@code onSkippedShard} gets each of {@code rows} that an omitted shard may have
     * paid under another account ID. Without {@code --corrects}, a row that repeats a stopped wage is exempt.
     */
    List<TooLateAccounts> readTooLateAccounts(
            PayoutdbClient client, List<PayrollRow> rows, BiConsumer<PayrollRow, Problem> onSkippedShard) {
        List<TooLateAccounts> indexes = new ArrayList<>();
        for (String runId : relatedRunIds) {
            TooLateAccounts accounts = tooLateAccountsByRunId.compute(
                    runId,
                    (_, cached) -> cached == null || cached.isExpired() ? listTooLateAccounts(client, runId) : cached);
            for (int shard : accounts.skippedShards()) {
                Problem error = createShardError(
                        "Shard %d has not listed its payouts of the cancelled pay run %s.".formatted(shard, runId));
                rows.stream()
                        .filter(row -> !options.correctedRunIds.isEmpty() || !isStoppedRow(runId, row))
                        .forEach(row -> onSkippedShard.accept(row, error));
            }
            indexes.add(accounts);
        }
        Set<String> correctionIds = new HashSet<>();
        options.correctedRunIds.forEach(runId -> collectCorrectionIds(client, runId, correctionIds));
        // A restore may have lost a correction's run.
        correctionIds.removeIf(runId -> runId.equals(options.payRun)
                || relatedRunIds.contains(runId)
                || findSummary(client, runId).isEmpty());
        for (String runId : correctionIds) {
            indexes.add(paidAccountsByCorrectionId.computeIfAbsent(runId, _ -> listPaidAccounts(client, runId)));
        }
        return indexes;
    }

    /** Indexes a correction only by account ID. It lacks the workers of the other corrections, who could match its names. */
    private static TooLateAccounts listPaidAccounts(PayoutdbClient client, String correctionId) {
        Set<String> accountIds = new ObjectOpenHashSet<>();
        client.openSession().openPayRun(correctionId).listPayouts(null).stream()
                .filter(payout -> !isStopped(payout))
                .forEach(payout -> accountIds.add(payout.accountId()));
        return new TooLateAccounts(
                accountIds, new AccountIdIndex(List.copyOf(accountIds)), new PayeeIndex(), List.of(), 0);
    }

    private synchronized void markStoppedRow(String runId, PayrollRow row) {
        stoppedRowNumbersByRunId.computeIfAbsent(runId, _ -> new BitSet()).set(Math.toIntExact(row.rowNumber()));
    }

    private synchronized boolean isStoppedRow(String runId, PayrollRow row) {
        BitSet rowNumbers = stoppedRowNumbersByRunId.get(runId);
        return rowNumbers != null && rowNumbers.get(Math.toIntExact(row.rowNumber()));
    }

    private TooLateAccounts listTooLateAccounts(PayoutdbClient client, String runId) {
        long startedAtNanos = System.nanoTime();
        List<Integer> skippedShards = new ArrayList<>();
        Set<String> accountIds = new ObjectOpenHashSet<>();
        PayeeIndex payees = new PayeeIndex();
        client.openSession().openPayRun(runId).listPayouts(null).skipUnavailableShards(skippedShards::add).stream()
                .forEach(payout -> {
                    payees.addPayout(payout.accountId(), payout.destination(), payout.amountMinor(), payout.currency());
                    if (!isStopped(payout)) {
                        accountIds.add(payout.accountId());
                    }
                });
        Iterables.partition(payees.getAccountIds(), LOOKUP_BATCH_SIZE)
                .forEach(batch -> findRunsOfAccounts(client, batch));
        AccountIdIndex index = new AccountIdIndex(List.copyOf(accountIds));
        // While a shard is unavailable, at most half of the time goes to listing the run again.
        long finishedAtNanos = System.nanoTime();
        return new TooLateAccounts(
                accountIds, index, payees, skippedShards, finishedAtNanos + (finishedAtNanos - startedAtNanos));
    }

    /** A run does not name the runs that it corrects, so only its {@code accountIds} lead to them. It throws if a lookup fails. */
    private void findRunsOfAccounts(PayoutdbClient client, List<String> accountIds) {
        Iterator<AccountKeys> results =
                EarlierPayments.lookUpAccountKeys(client, accountIds, 1).iterator();
        Map<String, AccountKeys> keysByAccount = new HashMap<>();
        for (String accountId : accountIds) {
            AccountKeys keys = results.next();
            Problem error = keys.error();
            if (error != null && !PayoutLookup.isAbsence(error)) {
                throw PayoutdbException.create(error);
            }
            if (error == null) {
                keysByAccount.put(accountId, keys);
            }
        }
        findRelatedRuns(client, keysByAccount);
    }

    /** Adds the runs that the accounts of {@code keysByAccount} show to be related, for rows that need no check themselves. */
    void findRelatedRuns(PayoutdbClient client, Map<String, AccountKeys> keysByAccount) {
        for (Payout payout :
                Iterables.concat(readPayouts(client, Maps.transformValues(keysByAccount, AccountKeys::cancelledRunKeys))
                        .values())) {
            String runId = payout.payRunId();
            if (runId != null
                    && !runId.equals(options.payRun)
                    && needsComparison(readRelation(client, runId, NO_SHARD, new HashSet<>()))) {
                relatedRunIds.add(runId);
            }
        }
    }

    private boolean needsComparison(Relation relation) {
        return relation == Relation.CORRECTED_BY_FILE || (relation == Relation.UNKNOWN && !options.allowsRepeatedWages);
    }

    private static Problem createShardError(String detail) {
        return new Problem(503, SHARD_UNAVAILABLE_CODE, detail, Outcome.NOT_COMMITTED, null, null);
    }

    private static long hashKey(String key) {
        return Hashing.farmHashFingerprint64().hashUnencodedChars(key).asLong();
    }

    /** Throws unless each run of {@code --corrects} and {@code --close-run} is cancelled, and has the payouts that the check needs. */
    void verifyNamedRuns(Supplier<PayoutdbClient> clientFactory) {
        for (String runId : Iterables.concat(options.correctedRunIds, options.closedRunIds)) {
            try (PayoutdbClient client = clientFactory.get()) {
                // Only a summary of all shards proves that the cancellation or a payout is missing.
                PayRun run = findSummary(client, runId)
                        .map(partial -> partial.cancellation() != null
                                        && !partial.mayOmitPayouts()
                                        && (partial.unavailableShards().isEmpty()
                                                || !options.correctedRunIds.contains(runId))
                                ? partial
                                : client.openSession().openPayRun(runId).getSummary())
                        .filter(summary -> summary.cancellation() != null)
                        .orElseThrow(() -> new CommandException(
                                ExitCodes.INVALID_INPUT,
                                "No cancelled pay run has the ID %s. Check the ID, or cancel that run first. Nothing was sent."
                                        .formatted(runId)));
                if (run.unavailableShards().isEmpty() && !run.cancelled()) {
                    throw new CommandException(
                            ExitCodes.INVALID_INPUT,
                            "The cancellation of the pay run %1$s has not reached every shard, so its rows can still be paid. Repeat pay-run cancel %1$s first. Nothing was sent."
                                    .formatted(runId));
                }
                boolean needsAllRows = options.correctedRunIds.contains(runId) && !options.allowsMissingRows;
                if (run.mayOmitPayouts() && needsAllRows) {
                    throw new CommandException(
                            ExitCodes.INVALID_INPUT,
                            "The pay run %s may omit paid rows, because of a restore, a forced failover or an upgrade. First pay its file again under that ID, which sends nothing. If you have, keep --corrects and add --allow-missing-rows."
                                    .formatted(runId));
                }
                if (run.missingCount() > 0 && needsAllRows) {
                    throw new CommandException(
                            ExitCodes.INVALID_INPUT,
                            "At least %d rows of the pay run %s have no payout in it, and may be paid outside it. First pay its files again under that ID, which sends nothing. Remove from this file the rows that are then reported in another run or in none. Any other rejected row is unpaid, so keep it. If this error stays, keep --corrects and add --allow-missing-rows. Nothing was sent."
                                    .formatted(run.missingCount(), runId));
                }
            }
        }
    }

    /**
     * Adds an error for each of the new rows that may repeat a wage of a cancelled run, or whose check lacks an answer.
     *
     * @param rowsByAccount the rows to compare with each account, whose ID they may spell differently
     */
    void checkRows(
            PayoutdbClient client,
            Map<String, List<PayrollRow>> rowsByAccount,
            Map<String, AccountKeys> keysByAccount,
            Map<Long, Problem> errors) {
        Map<String, List<String>> comparedKeys = new HashMap<>();
        Map<String, Integer> rowCountsByAccount = new HashMap<>();
        rowsByAccount.forEach((accountId, rows) -> listAccountIds(accountId, rows)
                .forEach(spelling -> rowCountsByAccount.merge(spelling, rows.size(), Math::max)));
        rowCountsByAccount.forEach((accountId, rowCount) -> {
            AccountKeys keys = requireNonNull(keysByAccount.get(accountId));
            // The newest payouts cover a run that release 0.4.0 cancelled, or whose cancellation has not finished on
            // this shard.
            Stream<String> newestKeys = requireNonNull(keys.idempotencyKeys()).stream()
                    .limit(EarlierPayments.SHORT_HISTORY_LENGTH + 2L * rowCount);
            comparedKeys.put(
                    accountId,
                    Stream.concat(newestKeys, keys.cancelledRunKeys().stream())
                            .distinct()
                            .toList());
        });
        try {
            Map<String, List<Payout>> histories = readPayouts(client, comparedKeys);
            Set<Integer> answeringShards = histories.values().stream()
                    .flatMap(List::stream)
                    .filter(payout -> payout.payRunId() != null)
                    .map(payout -> payout.commit().shard())
                    .collect(Collectors.toSet());
            summariesByRunId
                    .values()
                    .removeIf(summary -> summary.isPresent()
                            && !Collections.disjoint(summary.get().unavailableShards(), answeringShards));
            rowsByAccount.forEach((accountId, candidateRows) -> {
                List<Payout> history = requireNonNull(histories.get(accountId));
                List<PayrollRow> rows = selectRowsOfWorker(candidateRows, history, keysByAccount);
                if (rows.isEmpty()) {
                    return;
                }
                // The worker's other wages of the run or of the file may be stored under the file's spellings.
                List<Payout> respelledHistory = listAccountIds(accountId, rows).stream()
                        .skip(1)
                        .flatMap(spelling -> requireNonNull(histories.get(spelling)).stream())
                        // A row may have taken the ID of another worker, whose stopped wage does not account for it.
                        .filter(payout -> !isStopped(payout)
                                || rows.stream().anyMatch(row -> PayeeIndex.hasSameDestination(row.request(), payout)))
                        .toList();
                try {
                    List<String> cancelledRunKeys =
                            requireNonNull(keysByAccount.get(accountId)).cancelledRunKeys();
                    if (cancelledRunKeys.size() < MAX_CANCELLED_RUN_KEYS) {
                        checkAccount(
                                client,
                                rows,
                                history,
                                respelledHistory,
                                payout -> cancelledRunKeys.contains(payout.idempotencyKey()),
                                errors);
                    } else if (!unrelatedAccountIds.contains(accountId)
                            && !checkAccount(
                                    client,
                                    rows,
                                    readWholeHistory(client, accountId),
                                    respelledHistory,
                                    _ -> true,
                                    errors)) {
                        unrelatedAccountIds.add(accountId);
                    }
                } catch (PayoutdbException error) {
                    if (!error.getProblem().code().equals(SHARD_UNAVAILABLE_CODE)) {
                        throw error;
                    }
                    rows.forEach(row -> errors.putIfAbsent(row.rowNumber(), error.getProblem()));
                }
            });
        } catch (PayoutdbException error) {
            Iterables.concat(rowsByAccount.values())
                    .forEach(row -> errors.putIfAbsent(row.rowNumber(), error.getProblem()));
        }
    }

    /** Returns {@code accountId}, and then its other spellings in {@code rows}. */
    private static List<String> listAccountIds(String accountId, List<PayrollRow> rows) {
        return Stream.concat(
                        Stream.of(accountId),
                        rows.stream().map(row -> row.request().accountId()))
                .distinct()
                .toList();
    }

    private static List<Payout> readWholeHistory(PayoutdbClient client, String accountId) {
        return client.openSession().withMaxStaleness(Duration.ZERO).listAccountPayouts(accountId).stream()
                .toList();
    }

    /** Returns whether {@code history} has a run that the file may correct. */
    private boolean checkAccount(
            PayoutdbClient client,
            List<PayrollRow> rows,
            List<Payout> history,
            List<Payout> respelledHistory,
            Predicate<Payout> mayBeInCancelledRun,
            Map<Long, Problem> errors) {
        List<PayoutRequest> requests = rows.stream().map(PayrollRow::request).toList();
        List<PayoutChain> chains = PayoutChain.groupPayouts(
                Stream.concat(history.stream(), respelledHistory.stream()).toList());
        List<String> runIds = chains.stream()
                .filter(chain -> chain.hasPayout(payout -> mayBeInCancelledRun.test(payout)
                        || options.correctedRunIds.contains(payout.payRunId())
                        || requests.stream().anyMatch(request -> hasEqualAmount(payout, request))))
                .flatMap(chain -> chain.payouts().stream())
                .flatMap(payout -> Stream.ofNullable(payout.payRunId()))
                .filter(runId -> !runId.equals(options.payRun))
                .distinct()
                .toList();
        boolean isRelated = false;
        Set<String> correctedRunIds = new LinkedHashSet<>(options.correctedRunIds);
        for (String runId : runIds) {
            Relation relation =
                    readRelation(client, runId, history.getFirst().commit().shard(), new HashSet<>());
            if (!needsComparison(relation)) {
                continue;
            }
            isRelated = true;
            relatedRunIds.add(runId);
            if (relation == Relation.CORRECTED_BY_FILE) {
                correctedRunIds.add(runId);
            }
            List<PayoutChain> runChains = chains.stream()
                    .filter(chain -> chain.hasPayout(payout -> runId.equals(payout.payRunId())))
                    .map(chain -> chain.payouts().getLast().replacedBy() == null
                            ? chain
                            : PayoutChain.readChain(client, chain.payouts().getFirst()))
                    .toList();
            if (relation == Relation.UNKNOWN && runChains.stream().anyMatch(CancelledRuns::isChainStopped)) {
                stoppedRunIds.add(runId);
            }
            // A correction may change the amounts. If the account has more rows than stopped wages, one was too late.
            boolean matchesAnyAmount = countNewWages(
                            runId, recordSpellings(history.getFirst().accountId(), rows), chains)
                    > runChains.stream().filter(CancelledRuns::isChainStopped).count();
            for (PayrollRow row : rows) {
                List<PayoutChain> matchingChains = runChains.stream()
                        .filter(chain ->
                                matchesAnyAmount || chain.hasPayout(payout -> hasEqualAmount(payout, row.request())))
                        .toList();
                if (!matchesAnyAmount && matchingChains.stream().anyMatch(CancelledRuns::isChainStopped)) {
                    markStoppedRow(runId, row);
                }
                findTooLatePayout(runId, row.request(), requests, matchingChains, chains)
                        // A definite refusal takes precedence over a question about another run.
                        .filter(_ -> relation == Relation.CORRECTED_BY_FILE || !errors.containsKey(row.rowNumber()))
                        .ifPresent(payout -> errors.put(row.rowNumber(), createRefusal(row, payout, runId, relation)));
            }
        }
        for (String runId : history.isEmpty() ? Set.<String>of() : correctedRunIds) {
            isRelated |= checkOtherCorrections(client, runId, history.getFirst().accountId(), rows, chains, errors);
        }
        return isRelated;
    }

    /**
     * Refuses the {@code rows} that may repeat a wage of another correction of {@code runId}, because a stopped wage accounts for one
     * row of all corrections together. Returns whether {@code chains} have such a wage.
     */
    private boolean checkOtherCorrections(
            PayoutdbClient client,
            String runId,
            String accountId,
            List<PayrollRow> rows,
            List<PayoutChain> chains,
            Map<Long, Problem> errors) {
        Set<String> correctionIds = new HashSet<>();
        collectCorrectionIds(client, runId, correctionIds);
        List<Payout> correctionPayouts = new ArrayList<>();
        List<Payout> stoppedPayouts = new ArrayList<>();
        for (PayoutChain chain : chains) {
            if (chain.hasPayout(payout -> runId.equals(payout.payRunId()))) {
                if (isChainStopped(chain)) {
                    stoppedPayouts.add(chain.payouts().getLast());
                }
            } else if (correctionIds.contains(chain.payouts().getFirst().payRunId())
                    && !chain.hasPayout(this::isInFile)) {
                chain.streamEffectivePayouts()
                        .filter(payout -> !isStopped(payout))
                        .findFirst()
                        .ifPresent(correctionPayouts::add);
            }
        }
        if (correctionPayouts.isEmpty()) {
            return false;
        }
        Set<Long> repeatedRowNumbers = new HashSet<>();
        for (PayrollRow row : rows) {
            PayoutRequest request = row.request();
            long paidCount = countEqualAmounts(correctionPayouts, request);
            long rowCount = rows.stream()
                    .map(PayrollRow::request)
                    .filter(other -> other.amountMinor() == request.amountMinor()
                            && other.currency().equals(request.currency()))
                    .count();
            if (paidCount > 0 && paidCount + rowCount > countEqualAmounts(stoppedPayouts, request)) {
                repeatedRowNumbers.add(row.rowNumber());
            }
        }
        boolean matchesAnyAmount = countNewWages(runId, recordSpellings(accountId, rows), chains)
                        - repeatedRowNumbers.size()
                        + correctionPayouts.size()
                > stoppedPayouts.size();
        for (PayrollRow row : rows) {
            if (matchesAnyAmount || repeatedRowNumbers.contains(row.rowNumber())) {
                Payout payout = Collections.min(
                        correctionPayouts, Comparator.comparing(other -> !hasEqualAmount(other, row.request())));
                errors.putIfAbsent(
                        row.rowNumber(),
                        EarlierPayments.createRefusal("%s That is a wage of another correction of the pay run %s. %s%s"
                                .formatted(
                                        EarlierPayments.describeRepetition(
                                                row.request().idempotencyKey(),
                                                payout.idempotencyKey(),
                                                EarlierPayments.hasFailed(payout)),
                                        runId,
                                        REMOVAL_ADVICE,
                                        describeOtherPayee(row, payout))));
            }
        }
        return true;
    }

    /** Adds the runs that the closures of {@code runId} name to {@code correctionIds}, and then their own corrections. */
    private void collectCorrectionIds(PayoutdbClient client, String runId, Set<String> correctionIds) {
        for (PayRun.Closure closure :
                findSummary(client, runId).map(PayRun::closures).orElse(List.of())) {
            String correctionId = closure.correctedBy();
            if (correctionId != null && correctionIds.add(correctionId)) {
                collectCorrectionIds(client, correctionId, correctionIds);
            }
        }
    }

    private static long countEqualAmounts(List<Payout> payouts, PayoutRequest request) {
        return payouts.stream()
                .filter(payout -> hasEqualAmount(payout, request))
                .count();
    }

    /** Drops each row that spells the account ID of {@code history} differently, has payouts under its own spelling, and has another holder and other bank numbers. */
    private static List<PayrollRow> selectRowsOfWorker(
            List<PayrollRow> rows, List<Payout> history, Map<String, AccountKeys> keysByAccount) {
        return rows.stream()
                .filter(row -> List.of()
                                .equals(requireNonNull(
                                                keysByAccount.get(row.request().accountId()))
                                        .idempotencyKeys())
                        || history.stream()
                                .anyMatch(payout ->
                                        payout.accountId().equals(row.request().accountId())
                                                || EarlierPayments.hasSameHolder(row.request(), payout)
                                                || PayeeIndex.hasSameBankNumbers(row.request(), payout)))
                .toList();
    }

    /** Returns {@code accountId} and its spellings in {@code rows} and in the batches before. */
    private Set<String> recordSpellings(String accountId, List<PayrollRow> rows) {
        Set<String> spellings = Set.copyOf(listAccountIds(accountId, rows));
        return spellings.size() == 1
                ? spellings
                : fileSpellingsByAccountId.merge(
                        accountId, spellings, (earlier, added) -> Set.copyOf(Sets.union(earlier, added)));
    }

    /** Counts the wages besides those of {@code runId} that the file and its run pay to {@code accountIds}, in any batch or attempt. */
    private long countNewWages(String runId, Set<String> accountIds, List<PayoutChain> chains) {
        long wageCount = accountIds.stream().mapToLong(this::countFileRows).sum();
        for (PayoutChain chain : chains) {
            // A row with a payout counts through its chain.
            wageCount -= chain.payouts().stream().filter(this::hasFileKey).count();
            if (chain.mayPayWorker()
                    && chain.hasPayout(this::isInFile)
                    && !chain.hasPayout(payout -> runId.equals(payout.payRunId()))) {
                wageCount++;
            }
        }
        return wageCount;
    }

    private int countFileRows(String accountId) {
        long[] hashes = fileAccountHashes;
        long hash = hashKey(accountId);
        int startIndex = Arrays.binarySearch(hashes, hash);
        if (startIndex < 0) {
            return 0;
        }
        int endIndex = startIndex + 1;
        while (startIndex > 0 && hashes[startIndex - 1] == hash) {
            startIndex--;
        }
        while (endIndex < hashes.length && hashes[endIndex] == hash) {
            endIndex++;
        }
        return endIndex - startIndex;
    }

    /** Throws unless {@code shard}, which has the account, has answered for the run. Any other shard may be unavailable. */
    private Relation readRelation(PayoutdbClient client, String runId, int shard, Set<String> visitedRunIds) {
        if (options.correctedRunIds.contains(runId) || runId.equals(options.payRun)) {
            return Relation.CORRECTED_BY_FILE;
        }
        if (options.closedRunIds.contains(runId)) {
            return Relation.UNRELATED;
        }
        PayRun run = findSummary(client, runId).orElse(null);
        if (run == null) {
            return Relation.UNKNOWN;
        }
        if (run.unavailableShards().contains(shard)) {
            throw PayoutdbException.create(createShardError(
                    "Shard %d has not answered whether the pay run %s is cancelled.".formatted(shard, runId)));
        }
        if (run.cancellation() == null) {
            return Relation.UNRELATED;
        }
        if (!visitedRunIds.add(runId)) {
            return Relation.UNKNOWN;
        }
        // A cancelled file of the correction keeps the run open, until that file's run is closed or a closure names no
        // run.
        Relation relation = run.closures().isEmpty() ? Relation.UNKNOWN : Relation.UNRELATED;
        for (PayRun.Closure closure : run.closures()) {
            Relation closureRelation = closure.correctedBy() == null
                    ? Relation.UNRELATED
                    : readRelation(client, closure.correctedBy(), shard, visitedRunIds);
            if (closure.correctedBy() == null || closureRelation != Relation.UNRELATED) {
                relation = closureRelation;
            }
            if (relation == Relation.CORRECTED_BY_FILE) {
                break;
            }
        }
        visitedRunIds.remove(runId);
        return relation;
    }

    private Optional<PayRun> findSummary(PayoutdbClient client, String runId) {
        return summariesByRunId.computeIfAbsent(runId, _ -> {
            try {
                return Optional.of(client.openSession().openPayRun(runId).getPartialSummary());
            } catch (PayoutdbException.NotFoundException _) {
                return Optional.empty();
            }
        });
    }

    /**
     * Returns a payout of {@code runChains} that was not stopped, if the file has more wages equal to {@code request} than were stopped.
     *
     * @param newRequests the batch's new requests for the account, which include {@code request}
     */
    private Optional<Payout> findTooLatePayout(
            String runId,
            PayoutRequest request,
            List<PayoutRequest> newRequests,
            List<PayoutChain> runChains,
            List<PayoutChain> accountChains) {
        Optional<Payout> tooLatePayout = runChains.stream()
                .flatMap(PayoutChain::streamEffectivePayouts)
                .filter(payout -> !isStopped(payout))
                .min(Comparator.comparing(payout -> !hasEqualAmount(payout, request)));
        // The stopped replacement of an earlier run's wage is repeated with replaces, so it accounts for no new row.
        List<String> stoppedKeys = runChains.stream()
                .filter(CancelledRuns::isChainStopped)
                // A chain accounts for one row, so its replaced amounts do not count.
                .filter(chain -> hasEqualAmount(chain.payouts().getLast(), request))
                .map(chain -> chain.payouts().getFirst())
                .filter(payout -> runId.equals(payout.payRunId()))
                .map(Payout::idempotencyKey)
                .toList();
        if (tooLatePayout.isEmpty() || stoppedKeys.isEmpty()) {
            return tooLatePayout;
        }
        // The equal wages may be spread over batches and attempts.
        Set<String> fileKeys =
                fileKeysByStoppedKey.computeIfAbsent(Collections.min(stoppedKeys), _ -> ConcurrentHashMap.newKeySet());
        newRequests.stream()
                .filter(other -> other.amountMinor() == request.amountMinor()
                        && other.currency().equals(request.currency()))
                .forEach(other -> fileKeys.add(other.idempotencyKey()));
        accountChains.stream()
                .filter(chain -> chain.mayPayWorker() && !chain.hasPayout(payout -> runId.equals(payout.payRunId())))
                .map(chain -> chain.payouts().getFirst())
                .filter(payout -> payout.replaces() == null && hasEqualAmount(payout, request) && isInFile(payout))
                .forEach(payout -> fileKeys.add(payout.idempotencyKey()));
        return tooLatePayout.filter(_ -> fileKeys.size() > stoppedKeys.size());
    }

    private static Problem createRefusal(PayrollRow row, Payout payout, String runId, Relation relation) {
        String repetition = EarlierPayments.describeRepetition(
                row.request().idempotencyKey(), payout.idempotencyKey(), EarlierPayments.hasFailed(payout));
        boolean isUndecided = runId.equals(payout.payRunId())
                && (payout.state() == PayoutState.PENDING || payout.state() == PayoutState.UNCERTAIN);
        String format = relation == Relation.UNKNOWN
                ? "does this file correct the cancelled pay run %2$s? If so, %1$s Then leave such rows out, and pass --corrects %2$s. If they are new wages, pass --close-run %2$s, or --allow-repeated-wages if that run's corrected file is still to come."
                : isUndecided
                        ? "its wage in the cancelled pay run %2$s may still be paid, or be stopped. Repeat pay-run cancel %2$s until no row is undecided."
                        : "%s That is a wage of the cancelled pay run %s, which this file corrects. " + REMOVAL_ADVICE;
        return EarlierPayments.createRefusal(format.formatted(repetition, runId) + describeOtherPayee(row, payout));
    }

    /** Returns an empty string if {@code row} has the account ID and the destination of {@code payout}. */
    private static String describeOtherPayee(PayrollRow row, Payout payout) {
        Destination destination = payout.destination();
        return payout.accountId().equals(row.request().accountId())
                        && PayeeIndex.hasSameDestination(row.request(), payout)
                ? ""
                : " That payout has the account %s and %s, so first check that the worker is the same."
                        .formatted(
                                payout.accountId(),
                                destination == null ? "an unknown holder" : "the holder " + destination.holderName());
    }

    /** Records the operator's statements once every row is committed. A failure only makes the next file ask again. */
    void closeRuns(Supplier<PayoutdbClient> clientFactory, Payroll payroll, Terminal terminal) {
        // Equal stopped wages identify the corrected run only if the file can belong to no other.
        boolean mayInferRun =
                stoppedRunIds.size() == 1 && options.correctedRunIds.isEmpty() && options.closedRunIds.isEmpty();
        for (String runId : Iterables.concat(options.correctedRunIds, options.closedRunIds, stoppedRunIds)) {
            try (PayoutdbClient client = clientFactory.get()) {
                PayRunClient run = client.openSession().openPayRun(runId);
                if (!stoppedRunIds.contains(runId) || (mayInferRun && hasExactlyStoppedWages(payroll, run))) {
                    String correctedBy = options.closedRunIds.contains(runId) ? null : options.payRun;
                    run.closePayRun(correctedBy);
                    Optional<String> openRunId =
                            correctedBy == null ? Optional.empty() : findOpenCorrection(client, runId);
                    terminal.printNote(
                            openRunId.isPresent()
                                    ? "note: The correction %2$s of the pay run %1$s is cancelled too, so pay may ask about both again. If this file takes its place, repeat the command with --corrects %2$s."
                                            .formatted(runId, openRunId.get())
                                    : "note: The cancelled pay run %s is closed. Equal rows of later runs are paid as new wages."
                                            .formatted(runId));
                } else if (run.getPartialSummary().countTooLate() > 0) {
                    terminal.printNote(
                            "note: If this file completes the correction of the cancelled pay run %1$s, repeat the command with --corrects %1$s. Otherwise pay asks when a file equals what that run has paid."
                                    .formatted(runId));
                }
            } catch (PayoutdbException error) {
                terminal.printNote(
                        "warning: The cancelled pay run %s may not be closed, so pay may ask about it again (%s)."
                                .formatted(runId, error.getProblem().code()));
            }
        }
    }

    /** Returns the ID of a run that corrected {@code runId}, and is itself cancelled and open. */
    private Optional<String> findOpenCorrection(PayoutdbClient client, String runId) {
        return findSummary(client, runId).stream()
                .flatMap(run -> run.closures().stream())
                .flatMap(closure -> Stream.ofNullable(closure.correctedBy()))
                .filter(correctionId ->
                        readRelation(client, correctionId, NO_SHARD, new HashSet<>()) == Relation.UNKNOWN)
                .findFirst();
    }

    /** Returns whether the file's run pays every unpaid row of {@code run} with its amount, and nothing else. That needs no statement. */
    private boolean hasExactlyStoppedWages(Payroll payroll, PayRunClient run) {
        PayRun summary = run.getPartialSummary();
        if (options.payRun == null
                || !summary.cancelled()
                || summary.stoppedCount() != payroll.getRowCount()
                || summary.cancelledEarlierCount() + summary.undecidedCount() + summary.missingCount() > 0) {
            return false;
        }
        long stoppedHashSum = run.listPayouts(PayoutState.CANCELLED).stream()
                .filter(payout -> payout.cancellationGroup() == CancellationGroup.STOPPED)
                .mapToLong(payout -> hashWage(payout.accountId(), payout.amountMinor(), payout.currency()))
                .sum();
        return stoppedHashSum
                == payroll.streamRows()
                        .map(PayrollRow::request)
                        .mapToLong(request -> hashWage(request.accountId(), request.amountMinor(), request.currency()))
                        .sum();
    }

    private static long hashWage(String accountId, long amountMinor, String currency) {
        return hashKey(amountMinor + " " + currency + " " + accountId);
    }

    private static boolean hasEqualAmount(Payout payout, PayoutRequest request) {
        return payout.amountMinor() == request.amountMinor()
                && payout.currency().equals(request.currency());
    }

    /** Returns each account's payouts in the order of its keys. It needs only the accounts' shards, and throws without one. */
    private static Map<String, List<Payout>> readPayouts(
            PayoutdbClient client, Map<String, List<String>> keysByAccount) {
        List<String> keys =
                keysByAccount.values().stream().flatMap(List::stream).toList();
        Iterator<Result> results = PayoutLookup.lookUpPayouts(client, keys).iterator();
        Session session = client.openSession().withMaxStaleness(Duration.ZERO);
        Map<String, List<Payout>> payoutsByAccount = new HashMap<>();
        keysByAccount.forEach((accountId, accountKeys) -> {
            List<Payout> payouts = new ArrayList<>();
            for (String key : accountKeys) {
                // A bulk lookup also needs the shard of the key's claim.
                Optional.ofNullable(results.next().payout())
                        .or(() -> session.findPayout(key, accountId))
                        .ifPresent(payouts::add);
            }
            payoutsByAccount.put(accountId, payouts);
        });
        return payoutsByAccount;
    }

    /** Returns whether {@code payout} has the file's run or one of its keys. */
    private boolean isInFile(Payout payout) {
        return (options.payRun != null && options.payRun.equals(payout.payRunId())) || hasFileKey(payout);
    }

    private boolean hasFileKey(Payout payout) {
        return Arrays.binarySearch(fileKeyHashes, hashKey(payout.idempotencyKey())) >= 0;
    }

    /** The cancellation of a run writes off those of its payouts that an operator has resolved as cancelled. */
    private static boolean isStopped(Payout payout) {
        return !EarlierPayments.mayPayWorker(payout) || payout.cancellationGroup() == CancellationGroup.STOPPED;
    }

    private static boolean isChainStopped(PayoutChain chain) {
        return chain.streamEffectivePayouts().allMatch(CancelledRuns::isStopped);
    }
}
