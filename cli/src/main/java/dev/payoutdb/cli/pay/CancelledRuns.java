package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.google.common.hash.Hashing;
import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.AccountKeys;
import dev.payoutdb.client.model.CancellationGroup;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a corrected file for which the cancellation of the earlier run was too late. They equal next month's wages, so
 * they are refused only while that run awaits its correction. It is thread-safe.
 */
final class CancelledRuns {
    /** It limits the check of a run whose cancellation stopped nothing, and is shorter than a weekly pay period. */
    private static final Duration CORRECTION_PERIOD = Duration.ofDays(5);

    private static final int STOPPED_SAMPLE_COUNT = 1_000;
    private static final int HISTORY_LENGTH = 8;

    private static final Duration UNDECIDED_RUN_TTL = Duration.ofSeconds(1);

    /**
     * A cancelled run that is not known to be corrected.
     *
     * @param isUndecided whether an unavailable shard may change the result, which is then cached only until {@code expiresAtNanos}
     */
    private record OpenRun(
            PayRun summary,
            boolean hasStoppedPayouts,
            boolean hasOnlyKeyCancellations,
            boolean isUndecided,
            long expiresAtNanos) {}

    /**
     * {@code payout} pays a wage of the cancelled run {@code runId}. A replacement may be outside that run.
     *
     * @param isRunUndecided whether an unavailable shard is needed to decide if the run is corrected
     */
    record TooLatePayout(Payout payout, String runId, boolean isRunUndecided) {}

    private final @Nullable String payRun;
    private final Map<String, Optional<OpenRun>> openRunsById = new ConcurrentHashMap<>();

    /** The uncorrected runs that have a cancelled payout to an account of the file. */
    private final Set<String> stoppedRunIds = ConcurrentHashMap.newKeySet();

    /** The file's keys that pay an account's stopped wages of one amount, by the key of the newest of those. */
    private final Map<String, Set<String>> fileKeysByStoppedKey = new ConcurrentHashMap<>();

    /** The sorted hashes of the file's keys, which take 8 bytes for each row. */
    private volatile long[] fileKeyHashes = new long[0];

    /** {@code payRun} is the run of the file, if it has one. */
    CancelledRuns(@Nullable String payRun) {
        this.payRun = payRun;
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

    /**
     * Returns the payout that {@code request} would repeat, or null. It throws if the payout's run cannot be read.
     *
     * @param newRequests the batch's new requests for the account, which include {@code request}
     * @param history the account's newest payouts, newest first
     */
    @Nullable
    TooLatePayout findRepeatedPayout(
            PayoutdbClient client, PayoutRequest request, List<PayoutRequest> newRequests, List<Payout> history) {
        List<PayoutChain> equalChains = PayoutChain.groupPayouts(history).stream()
                .filter(chain -> chain.hasPayout(payout -> hasEqualAmount(payout, request)))
                .toList();
        Set<String> checkedRunIds = new HashSet<>();
        for (PayoutChain chain : equalChains) {
            boolean awaitsCorrection = false;
            for (Payout payout : chain.payouts()) {
                String runId = payout.payRunId();
                Optional<OpenRun> run = runId == null || runId.equals(payRun)
                        ? Optional.empty()
                        : openRunsById.computeIfAbsent(runId, _ -> readOpenRun(client, runId));
                if (run.isPresent()) {
                    TooLatePayout tooLate = checkedRunIds.add(runId)
                            ? findTooLatePayout(run.get(), request, newRequests, equalChains)
                            : null;
                    if (tooLate != null) {
                        return tooLate;
                    }
                    awaitsCorrection |= run.get().hasStoppedPayouts();
                }
            }
            // A wage of a later period ends the search. A chain whose original is not in history may be of any period.
            Payout first = chain.payouts().getFirst();
            if (!awaitsCorrection && first.replaces() == null && !isInFile(first) && chain.mayPayWorker()) {
                return null;
            }
        }
        return null;
    }

    /** Returns a payout that {@code run} has not stopped, if the file has more wages equal to {@code request} than it has stopped. */
    private @Nullable TooLatePayout findTooLatePayout(
            OpenRun run, PayoutRequest request, List<PayoutRequest> newRequests, List<PayoutChain> equalChains) {
        String runId = run.summary().payRunId();
        List<PayoutChain> runChains = equalChains.stream()
                .filter(chain -> chain.hasPayout(payout -> runId.equals(payout.payRunId())))
                .toList();
        // The stopped replacement of an earlier run's wage is repeated with replaces, so it accounts for no new row.
        List<Payout> stoppedPayouts = runChains.stream()
                .filter(chain -> chain.streamEffectivePayouts().allMatch(CancelledRuns::isStopped))
                // A chain accounts for one row, so its replaced amounts do not count.
                .filter(chain -> hasEqualAmount(chain.payouts().getLast(), request))
                .map(chain -> chain.payouts().getFirst())
                .filter(payout -> runId.equals(payout.payRunId()))
                .toList();
        if (stoppedPayouts.size() == runChains.size()) {
            return null;
        }
        if (!stoppedPayouts.isEmpty()) {
            // The equal wages may be spread over batches and attempts.
            Set<String> fileKeys = fileKeysByStoppedKey.computeIfAbsent(
                    stoppedPayouts.getFirst().idempotencyKey(), _ -> ConcurrentHashMap.newKeySet());
            newRequests.stream()
                    .filter(other -> other.amountMinor() == request.amountMinor()
                            && other.currency().equals(request.currency()))
                    .forEach(other -> fileKeys.add(other.idempotencyKey()));
            equalChains.stream()
                    .filter(chain -> !runChains.contains(chain) && chain.mayPayWorker())
                    .map(chain -> chain.payouts().getFirst())
                    .filter(payout -> payout.replaces() == null && isInFile(payout))
                    .forEach(payout -> fileKeys.add(payout.idempotencyKey()));
            if (fileKeys.size() <= stoppedPayouts.size()) {
                return null;
            }
        }
        // A row that was cancelled by key may be that of a worker who has left, and is never paid again.
        boolean hasNoTimeLimit =
                run.hasStoppedPayouts() && (!run.hasOnlyKeyCancellations() || stoppedRunIds.contains(runId));
        return runChains.stream()
                .flatMap(PayoutChain::streamEffectivePayouts)
                .filter(payout -> !isStopped(payout))
                .filter(payout -> hasNoTimeLimit || isRecent(payout))
                .findFirst()
                .map(payout -> new TooLatePayout(payout, runId, run.isUndecided() && !isRecent(payout)))
                .orElse(null);
    }

    private static boolean isRecent(Payout payout) {
        return payout.createdAt().plus(CORRECTION_PERIOD).isAfter(Instant.now());
    }

    private static boolean hasEqualAmount(Payout payout, PayoutRequest request) {
        return payout.amountMinor() == request.amountMinor()
                && payout.currency().equals(request.currency());
    }

    /** Records the uncorrected runs that have a cancelled payout in {@code history}. It throws if such a run cannot be read. */
    void recordStoppedRuns(PayoutdbClient client, List<Payout> history) {
        for (Payout payout : history) {
            String runId = payout.payRunId();
            if (payout.state() == PayoutState.CANCELLED
                    && runId != null
                    && !runId.equals(payRun)
                    && openRunsById
                            .computeIfAbsent(runId, _ -> readOpenRun(client, runId))
                            .filter(OpenRun::hasStoppedPayouts)
                            .isPresent()) {
                stoppedRunIds.add(runId);
            }
        }
    }

    /** Makes the next check read again the runs that an unavailable shard has left undecided. */
    void evictUndecidedRuns() {
        long nowNanos = System.nanoTime();
        openRunsById
                .values()
                .removeIf(run -> run.isPresent()
                        && run.get().isUndecided()
                        && nowNanos - run.get().expiresAtNanos() > 0);
    }

    boolean hasStoppedRun() {
        return !stoppedRunIds.isEmpty();
    }

    /** Returns each account's payouts in the order of its keys. It needs only the accounts' shards, and throws without one. */
    static Map<String, List<Payout>> readPayouts(PayoutdbClient client, Map<String, List<String>> keysByAccount) {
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
        return (payRun != null && payRun.equals(payout.payRunId()))
                || Arrays.binarySearch(fileKeyHashes, hashKey(payout.idempotencyKey())) >= 0;
    }

    /** The cancellation of a run writes off those of its payouts that an operator has resolved as cancelled. */
    private static boolean isStopped(Payout payout) {
        return !EarlierPayments.mayPayWorker(payout) || payout.cancellationGroup() == CancellationGroup.STOPPED;
    }

    /** A run counts as corrected once most of its stopped accounts have a payout after the cancellation. That needs every shard. */
    private Optional<OpenRun> readOpenRun(PayoutdbClient client, String runId) {
        long startedAtNanos = System.nanoTime();
        PayRunClient runClient = client.openSession().openPayRun(runId);
        PayRun summary = runClient.getPartialSummary();
        if (summary.cancellation() == null) {
            return Optional.empty();
        }
        AtomicBoolean isSamplePartial = new AtomicBoolean();
        IntConsumer onSkippedShard = _ -> isSamplePartial.set(true);
        Map<String, Long> stoppedSample = sampleStoppedAccounts(runClient, CancellationGroup.STOPPED, onSkippedShard);
        // Rows that were cancelled by key can prolong the check. They cannot end it, because they may be repaid singly.
        Map<String, Long> stoppedVersionsByAccount = stoppedSample.isEmpty()
                ? sampleStoppedAccounts(runClient, CancellationGroup.CANCELLED_EARLIER, onSkippedShard)
                : stoppedSample;
        List<String> accountIds = List.copyOf(stoppedVersionsByAccount.keySet());
        List<AccountKeys> results =
                client.openSession().withMaxStaleness(Duration.ZERO).lookUpAccountKeys(accountIds, HISTORY_LENGTH);
        Map<String, List<String>> keysByAccount = new LinkedHashMap<>();
        for (int index = 0; index < results.size(); index++) {
            if (results.get(index).error() != null) {
                isSamplePartial.set(true);
            }
            keysByAccount.put(
                    accountIds.get(index), requireNonNullElse(results.get(index).idempotencyKeys(), List.of()));
        }
        // The file's own payouts are no evidence of a correction, and may hide one.
        List<List<Payout>> histories = readPayouts(client, keysByAccount).values().stream()
                .map(history -> history.stream()
                        .filter(payout -> runId.equals(payout.payRunId()) || !isInFile(payout))
                        .toList())
                .filter(history -> !history.isEmpty())
                .toList();
        long repaidCount = histories.stream()
                .filter(history -> history.stream()
                        .takeWhile(payout -> !runId.equals(payout.payRunId()))
                        .filter(payout -> payout.commit().position()
                                > requireNonNull(stoppedVersionsByAccount.get(payout.accountId())))
                        .anyMatch(payout -> payout.state() == PayoutState.PAID
                                || (payout.replacedBy() == null && EarlierPayments.mayPayWorker(payout))))
                .count();
        boolean isMajorityRepaid = 2 * repaidCount > histories.size();
        // Stopped payouts concentrate on an unhealthy shard, so the other shards' accounts are no representative
        // sample.
        boolean isUndecided = isSamplePartial.get() && (isMajorityRepaid || stoppedSample.isEmpty());
        if (isMajorityRepaid && !isUndecided && !stoppedSample.isEmpty()) {
            return Optional.empty();
        }
        // The TTL grows by the duration of this read, so that repeated reads take at most half of the time.
        long nowNanos = System.nanoTime();
        long expiresAtNanos = nowNanos + (nowNanos - startedAtNanos) + UNDECIDED_RUN_TTL.toNanos();
        boolean hasUnpaidAccounts = !accountIds.isEmpty() && !isMajorityRepaid;
        return Optional.of(new OpenRun(
                summary,
                isUndecided || hasUnpaidAccounts,
                stoppedSample.isEmpty() && !isUndecided,
                isUndecided,
                expiresAtNanos));
    }

    /**
     * Returns the stopped accounts with the lowest hashes, each with the version of its first stopped payout. That sample is repeatable,
     * and independent of the order of the rows.
     */
    private static Map<String, Long> sampleStoppedAccounts(
            PayRunClient runClient, CancellationGroup group, IntConsumer onSkippedShard) {
        TreeMap<Long, Payout> payoutsByAccountHash = new TreeMap<>();
        runClient.listPayouts(PayoutState.CANCELLED).skipUnavailableShards(onSkippedShard).stream()
                .filter(payout -> payout.cancellationGroup() == group)
                .forEach(payout -> {
                    payoutsByAccountHash.putIfAbsent(hashKey(payout.accountId()), payout);
                    if (payoutsByAccountHash.size() > STOPPED_SAMPLE_COUNT) {
                        payoutsByAccountHash.pollLastEntry();
                    }
                });
        // A promotion raises the version of each ledger entry, possibly beyond the correction's position.
        return payoutsByAccountHash.values().stream()
                .collect(Collectors.toMap(
                        Payout::accountId,
                        payout -> payout.gap() == null
                                ? payout.version()
                                : payout.commit().position()));
    }
}
