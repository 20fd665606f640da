package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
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
import dev.payoutdb.client.model.Outcome;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import dev.payoutdb.client.model.Problem;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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

    private static final String SHARD_UNAVAILABLE_CODE = "shard_unavailable";

    private final PayrollOptions options;
    private final Map<String, Optional<PayRun>> summariesByRunId = new ConcurrentHashMap<>();

    /** The runs of {@link Relation#UNKNOWN} that have a stopped payout to an account of the file. */
    private final Set<String> stoppedRunIds = ConcurrentHashMap.newKeySet();

    /** The file's keys that pay an account's stopped wages of one amount, by the lowest key of those. */
    private final Map<String, Set<String>> fileKeysByStoppedKey = new ConcurrentHashMap<>();

    /** The sorted hashes of the file's keys, which take 8 bytes for each row. */
    private volatile long[] fileKeyHashes = new long[0];

    CancelledRuns(PayrollOptions options) {
        this.options = options;
    }

    /** Sets the file's {@code keyCount} keys, which identify the payouts of its earlier attempts. Call it before the first check. */
    void setFileKeys(Iterator<String> keys, int keyCount) {
        long[] hashes = new long[keyCount];
        Arrays.setAll(hashes, _ -> hashKey(keys.next()));
        Arrays.sort(hashes);
        fileKeyHashes = hashes;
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
                        .map(partial -> partial.cancellation() != null && !partial.mayOmitPayouts()
                                ? partial
                                : client.openSession().openPayRun(runId).getSummary())
                        .filter(summary -> summary.cancellation() != null)
                        .orElseThrow(() -> new CommandException(
                                ExitCodes.INVALID_INPUT,
                                "No cancelled pay run has the ID %s. Check the ID, or cancel that run first. Nothing was sent."
                                        .formatted(runId)));
                if (run.mayOmitPayouts() && options.correctedRunIds.contains(runId) && !options.allowsRepeatedWages) {
                    throw new CommandException(
                            ExitCodes.INVALID_INPUT,
                            "The pay run %s may omit paid rows, because of a restore, a forced failover or an upgrade. First pay its file again under that ID, which sends nothing."
                                    .formatted(runId));
                }
            }
        }
    }

    /** Adds an error for each of the new rows that may repeat a wage of a cancelled run, or whose check lacks an answer. */
    void checkRows(
            PayoutdbClient client,
            Collection<List<PayrollRow>> rowsByAccount,
            Map<String, AccountKeys> keysByAccount,
            Map<Long, Problem> errors) {
        Map<String, List<String>> comparedKeys = new HashMap<>();
        for (List<PayrollRow> rows : rowsByAccount) {
            String accountId = rows.getFirst().request().accountId();
            AccountKeys keys = requireNonNull(keysByAccount.get(accountId));
            // The newest payouts cover a run that release 0.4.0 cancelled, or whose cancellation has not finished on
            // this shard.
            Stream<String> newestKeys = requireNonNull(keys.idempotencyKeys()).stream()
                    .limit(EarlierPayments.SHORT_HISTORY_LENGTH + 2L * rows.size());
            comparedKeys.put(
                    accountId,
                    Stream.concat(newestKeys, keys.cancelledRunKeys().stream())
                            .distinct()
                            .toList());
        }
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
            for (List<PayrollRow> rows : rowsByAccount) {
                String accountId = rows.getFirst().request().accountId();
                try {
                    checkAccount(
                            client,
                            rows,
                            requireNonNull(histories.get(accountId)),
                            requireNonNull(keysByAccount.get(accountId)).cancelledRunKeys(),
                            errors);
                } catch (PayoutdbException error) {
                    if (!error.getProblem().code().equals(SHARD_UNAVAILABLE_CODE)) {
                        throw error;
                    }
                    rows.forEach(row -> errors.putIfAbsent(row.rowNumber(), error.getProblem()));
                }
            }
        } catch (PayoutdbException error) {
            Iterables.concat(rowsByAccount).forEach(row -> errors.putIfAbsent(row.rowNumber(), error.getProblem()));
        }
    }

    private void checkAccount(
            PayoutdbClient client,
            List<PayrollRow> rows,
            List<Payout> history,
            List<String> cancelledRunKeys,
            Map<Long, Problem> errors) {
        List<PayoutRequest> requests = rows.stream().map(PayrollRow::request).toList();
        List<PayoutChain> chains = PayoutChain.groupPayouts(history);
        List<String> runIds = chains.stream()
                .filter(chain -> chain.hasPayout(payout -> cancelledRunKeys.contains(payout.idempotencyKey())
                        || options.correctedRunIds.contains(payout.payRunId())
                        || requests.stream().anyMatch(request -> hasEqualAmount(payout, request))))
                .flatMap(chain -> chain.payouts().stream())
                .flatMap(payout -> Stream.ofNullable(payout.payRunId()))
                .filter(runId -> !runId.equals(options.payRun))
                .distinct()
                .toList();
        for (String runId : runIds) {
            Relation relation =
                    readRelation(client, runId, history.getFirst().commit().shard(), new HashSet<>());
            if (relation == Relation.UNRELATED) {
                continue;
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
            boolean matchesAnyAmount = rows.size()
                    > runChains.stream().filter(CancelledRuns::isChainStopped).count();
            for (PayrollRow row : rows) {
                List<PayoutChain> matchingChains = runChains.stream()
                        .filter(chain ->
                                matchesAnyAmount || chain.hasPayout(payout -> hasEqualAmount(payout, row.request())))
                        .toList();
                findTooLatePayout(runId, row.request(), requests, matchingChains, chains)
                        .ifPresent(payout ->
                                errors.putIfAbsent(row.rowNumber(), createRefusal(row, payout, runId, relation)));
            }
        }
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
            throw PayoutdbException.create(new Problem(
                    503,
                    SHARD_UNAVAILABLE_CODE,
                    "Shard %d has not answered whether the pay run %s is cancelled.".formatted(shard, runId),
                    Outcome.NOT_COMMITTED,
                    null,
                    null));
        }
        if (run.cancellation() == null) {
            return Relation.UNRELATED;
        }
        // The last closure decides. If its corrected file was cancelled in turn, the next correction is one of both
        // runs.
        Relation relation = Relation.UNKNOWN;
        for (PayRun.Closure closure : visitedRunIds.add(runId) ? run.closures() : List.<PayRun.Closure>of()) {
            relation = closure.correctedBy() == null
                    ? Relation.UNRELATED
                    : readRelation(client, closure.correctedBy(), shard, visitedRunIds);
            if (relation == Relation.CORRECTED_BY_FILE) {
                break;
            }
        }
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
                .findFirst();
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
                        : "%s That is a wage of the cancelled pay run %s, which this file corrects. Remove the row. If it is a further amount, pay it in another run.";
        return EarlierPayments.createRefusal(format.formatted(repetition, runId));
    }

    /** Records the operator's statements once every row is committed. A failure only makes the next file ask again. */
    void closeRuns(Supplier<PayoutdbClient> clientFactory, Payroll payroll, Terminal terminal) {
        for (String runId : Iterables.concat(options.correctedRunIds, options.closedRunIds, stoppedRunIds)) {
            try (PayoutdbClient client = clientFactory.get()) {
                PayRunClient run = client.openSession().openPayRun(runId);
                if (!stoppedRunIds.contains(runId) || hasExactlyStoppedWages(payroll, run)) {
                    run.closePayRun(options.closedRunIds.contains(runId) ? null : options.payRun);
                    terminal.printNote(
                            "note: The cancelled pay run %s is closed. Equal rows of later runs are paid as new wages."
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
        return (options.payRun != null && options.payRun.equals(payout.payRunId()))
                || Arrays.binarySearch(fileKeyHashes, hashKey(payout.idempotencyKey())) >= 0;
    }

    /** The cancellation of a run writes off those of its payouts that an operator has resolved as cancelled. */
    private static boolean isStopped(Payout payout) {
        return !EarlierPayments.mayPayWorker(payout) || payout.cancellationGroup() == CancellationGroup.STOPPED;
    }

    private static boolean isChainStopped(PayoutChain chain) {
        return chain.streamEffectivePayouts().allMatch(CancelledRuns::isStopped);
    }
}
