package dev.payoutdb.cli.pay;

import static java.util.Objects.requireNonNullElse;

import dev.payoutdb.cli.support.PayoutLookup;
import dev.payoutdb.client.PayRunClient;
import dev.payoutdb.client.PayoutdbClient;
import dev.payoutdb.client.Result;
import dev.payoutdb.client.Session;
import dev.payoutdb.client.model.AccountKeys;
import dev.payoutdb.client.model.PayRun;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutRequest;
import dev.payoutdb.client.model.PayoutState;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows of a corrected file for which the cancellation of the earlier run was too late. They equal next month's wages, so
 * they are refused only while that run awaits its correction. It is thread-safe.
 */
final class CancelledRuns {
    /** It limits the check of a run whose cancellation stopped nothing, and is shorter than a weekly pay period. */
    private static final Duration CORRECTION_PERIOD = Duration.ofDays(5);

    private static final int STOPPED_SAMPLE_COUNT = 100;
    private static final int HISTORY_LENGTH = 8;

    /** A cancelled run that no later run has corrected. */
    private record OpenRun(PayRun summary, boolean hasStoppedPayouts) {}

    private final @Nullable String payRun;
    private final Map<String, Optional<OpenRun>> openRunsById = new ConcurrentHashMap<>();
    private volatile boolean hasOpenRun;

    /** {@code payRun} is the run of the file, if it has one. */
    CancelledRuns(@Nullable String payRun) {
        this.payRun = payRun;
    }

    /** Returns whether a row so far has had the amount of a payout of a cancelled run that awaits its correction. */
    boolean hasOpenRun() {
        return hasOpenRun;
    }

    /**
     * Returns the payout that {@code request} would repeat, or null. It throws if the payout's run cannot be read.
     *
     * @param newRequests the file's new requests for the account, which include {@code request}
     * @param history the account's newest payouts, newest first
     */
    @Nullable
    Payout findRepeatedPayout(
            PayoutdbClient client, PayoutRequest request, List<PayoutRequest> newRequests, List<Payout> history) {
        List<Payout> equalPayouts = history.stream()
                .filter(payout -> payout.amountMinor() == request.amountMinor()
                        && payout.currency().equals(request.currency())
                        && payout.replaces() == null
                        && !isInFileRun(payout))
                .toList();
        String runId = equalPayouts.isEmpty() ? null : equalPayouts.getFirst().payRunId();
        OpenRun run = runId == null
                ? null
                : openRunsById
                        .computeIfAbsent(runId, _ -> readOpenRun(client, runId))
                        .orElse(null);
        if (run == null) {
            return null;
        }
        hasOpenRun = true;
        List<Payout> runPayouts = equalPayouts.stream()
                .filter(payout -> Objects.equals(payout.payRunId(), runId))
                .toList();
        long stoppedCount = runPayouts.stream()
                .filter(payout -> isStopped(payout, run.summary()))
                .count();
        long requestCount = newRequests.stream()
                .filter(other -> other.amountMinor() == request.amountMinor()
                        && other.currency().equals(request.currency()))
                .count();
        return runPayouts.stream()
                .filter(payout -> requestCount > stoppedCount && !isStopped(payout, run.summary()))
                .filter(payout -> run.hasStoppedPayouts()
                        || payout.createdAt().plus(CORRECTION_PERIOD).isAfter(Instant.now()))
                .findFirst()
                .orElse(null);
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

    private boolean isInFileRun(Payout payout) {
        return payRun != null && payRun.equals(payout.payRunId());
    }

    /** The cancellation of a run writes off those of its payouts that an operator has resolved as cancelled. */
    private static boolean isStopped(Payout payout, PayRun run) {
        return !EarlierPayments.mayPayWorker(payout)
                || (payout.state() == PayoutState.CANCELLED && Objects.equals(payout.writeOff(), run.cancellation()));
    }

    /** A run counts as corrected once most of its stopped accounts have a later payout. The available shards decide that. */
    private Optional<OpenRun> readOpenRun(PayoutdbClient client, String runId) {
        PayRunClient runClient = client.openSession().openPayRun(runId);
        PayRun summary = runClient.getPartialSummary();
        if (summary.cancellation() == null) {
            return Optional.empty();
        }
        List<String> accountIds = runClient.listPayouts(PayoutState.CANCELLED).skipUnavailableShards(_ -> {}).stream()
                .filter(payout -> isStopped(payout, summary))
                .map(Payout::accountId)
                .distinct()
                .limit(STOPPED_SAMPLE_COUNT)
                .toList();
        List<AccountKeys> results =
                client.openSession().withMaxStaleness(Duration.ZERO).lookUpAccountKeys(accountIds, HISTORY_LENGTH);
        Map<String, List<String>> keysByAccount = new LinkedHashMap<>();
        for (int index = 0; index < results.size(); index++) {
            keysByAccount.put(
                    accountIds.get(index), requireNonNullElse(results.get(index).idempotencyKeys(), List.of()));
        }
        // The file's own payouts may hide the correction.
        List<Payout> newestPayouts = readPayouts(client, keysByAccount).values().stream()
                .flatMap(history ->
                        history.stream().filter(payout -> !isInFileRun(payout)).limit(1))
                .toList();
        long repaidCount = newestPayouts.stream()
                .filter(payout -> !runId.equals(payout.payRunId()) && EarlierPayments.mayPayWorker(payout))
                .count();
        return 2 * repaidCount > newestPayouts.size()
                ? Optional.empty()
                : Optional.of(new OpenRun(summary, !accountIds.isEmpty()));
    }
}
