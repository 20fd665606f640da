package dev.payoutdb.client;

import dev.payoutdb.client.model.Account;
import dev.payoutdb.client.model.AccountKeys;
import dev.payoutdb.client.model.ChangePage;
import dev.payoutdb.client.model.Hold;
import dev.payoutdb.client.model.PayFile;
import dev.payoutdb.client.model.PayFileRequest;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.PayoutEvent;
import dev.payoutdb.client.model.PayoutRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A sequence of requests that sees its own writes, and never sees state go backwards. It is thread-safe: a request is ordered
 * after every request of the session that returned before it began. Methods throw {@link PayoutdbException}.
 */
public final class Session {
    /** A quarter of what a cookie holds. */
    private static final int MAX_UNMERGED_TOKEN_LENGTH = 1_024;

    private final RequestExecutor executor;
    private final SessionTokens tokens;
    private final @Nullable Long maxStalenessMs;

    Session(RequestExecutor executor, SessionTokens tokens, @Nullable Long maxStalenessMs) {
        this.executor = executor;
        this.tokens = tokens;
        this.maxStalenessMs = maxStalenessMs;
    }

    /**
     * Returns a view of this session whose reads also reflect everything committed {@code maxStaleness} before they arrive.
     * Without a budget, a read is as new as the token on the shards that the token covers, and current on the others.
     */
    public Session withMaxStaleness(Duration maxStaleness) {
        if (maxStaleness.isNegative()) {
            throw new IllegalArgumentException("maxStaleness must be >= 0, was " + maxStaleness);
        }
        return new Session(executor, tokens, maxStaleness.toMillis());
    }

    /**
     * Returns the text that continues this session elsewhere. It is empty before the first reply. After many concurrent requests,
     * this asks a router to merge their tokens.
     */
    public String getToken() {
        List<String> parts = tokens.getAll();
        if (parts.size() > 1 && String.join(",", parts).length() > MAX_UNMERGED_TOKEN_LENGTH) {
            executor.mergeTokens(tokens);
        }
        return String.join(",", tokens.getAll());
    }

    /** Makes this session see all that the session of {@code token} has seen. */
    public void mergeToken(String token) {
        if (!token.matches("[ -~]*")) {
            throw new IllegalArgumentException("token must be printable ASCII");
        }
        Arrays.stream(token.split(","))
                .map(String::strip)
                .filter(part -> !part.isEmpty())
                .forEach(part -> tokens.replace(List.of(), part));
    }

    /** Commits a payout, or returns the one that the same request has committed before. */
    public Payout submitPayout(PayoutRequest request) {
        return executor.execute(
                new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        "/v1/payouts",
                        request,
                        (reply, isAuthentic) -> isCommitOf(request, (Payout) reply)),
                tokens,
                Payout.class);
    }

    /**
     * Submits any number of payouts, not atomically, and retries those that fail transiently. Returns their results in order. The
     * payouts of one pay run are checked as one file. If it has findings, each gets a problem with the {@code payFileId}.
     */
    public List<Result> submitPayouts(List<PayoutRequest> requests) {
        return executor.executeBulk(
                requests,
                batch -> new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        "/v1/payout-batches",
                        Map.of("payouts", batch),
                        (reply, isAuthentic) ->
                                ((BatchResults) reply).answersItems(batch, Session::isCommitOf, isAuthentic)),
                new RunAdmission(this, requests),
                tokens);
    }

    /** Only a router can name the commit of this very payout, so such a reply needs no further proof of its origin. */
    private static boolean isCommitOf(PayoutRequest request, Payout payout) {
        return request.idempotencyKey().equals(payout.idempotencyKey())
                && Objects.equals(request.accountId(), payout.accountId())
                && request.amountMinor() == payout.amountMinor()
                && Objects.equals(request.currency(), payout.currency())
                && payout.commit() != null
                && payout.commit().position() > 0;
    }

    public Optional<Payout> findPayout(String idempotencyKey) {
        return findPayout(idempotencyKey, null);
    }

    /** Reads a payout. Its {@code accountId} saves the key lookup; with another account the result is empty. */
    public Optional<Payout> findPayout(String idempotencyKey, @Nullable String accountId) {
        return find(
                ApiRequest.addParameter("/v1/payouts/" + ApiRequest.encode(idempotencyKey), "account_id", accountId),
                Payout.class);
    }

    /** Returns what has happened to a payout, oldest first. It fails with {@code not_found} for an unknown key. */
    public List<PayoutEvent> getPayoutHistory(String idempotencyKey) {
        String target = "/v1/payouts/" + ApiRequest.encode(idempotencyKey) + "/history";
        return executor.execute(new ApiRequest(ApiRequest.Kind.READ, target, null), tokens, PayoutHistory.class)
                .events();
    }

    private record PayoutHistory(List<PayoutEvent> events) {}

    /** Reads any number of payouts. Returns their results in order, with the error {@code not_found} for an unknown key. */
    public List<Result> lookUpPayouts(List<String> idempotencyKeys) {
        String target = addStaleness("/v1/payout-lookups");
        return executor.executeBulk(
                idempotencyKeys,
                batch -> new ApiRequest(ApiRequest.Kind.READ, target, Map.of("idempotency_keys", batch)),
                tokens);
    }

    /** Stops a payout that is not sent yet. It fails with {@code precondition_failed} if it is too late. */
    public Payout cancelPayout(String idempotencyKey, String reason) {
        return cancelPayouts(List.of(idempotencyKey), reason).get(0).getOrThrow();
    }

    /** As {@link #cancelPayout}, for any number of payouts, not atomically. Returns their results in order. */
    public List<Result> cancelPayouts(List<String> idempotencyKeys, String reason) {
        return executor.executeBulk(
                idempotencyKeys,
                batch -> new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE,
                        "/v1/payout-cancellations",
                        Map.of("idempotency_keys", batch, "reason", reason)),
                tokens);
    }

    /**
     * Pays a cancelled, declined or returned payout again from its stored request, and returns the replacement. Its key is derived
     * from {@code idempotencyKey}, so a repeated call returns the same one.
     */
    public Payout reissuePayout(String idempotencyKey) {
        return reissuePayouts(List.of(idempotencyKey)).get(0).getOrThrow();
    }

    /** As {@link #reissuePayout}, for any number of payouts, not atomically. Returns their results in order. */
    public List<Result> reissuePayouts(List<String> idempotencyKeys) {
        return executor.executeBulk(
                idempotencyKeys,
                batch -> new ApiRequest(
                        ApiRequest.Kind.IDEMPOTENT_WRITE, "/v1/payout-reissues", Map.of("idempotency_keys", batch)),
                tokens);
    }

    /** A dry run of {@link #reissuePayouts}. Each result is the payout that would be reissued, or the refusal. */
    public List<Result> checkReissues(List<String> idempotencyKeys) {
        return executor.executeBulk(
                idempotencyKeys,
                batch -> new ApiRequest(
                        ApiRequest.Kind.READ,
                        "/v1/payout-reissues",
                        Map.of("idempotency_keys", batch, "dry_run", true)),
                tokens);
    }

    /** Declares a payroll file, which is admitted or refused as a whole before any of its rows is paid. */
    public PayFileClient declarePayFile(PayFileRequest request) {
        return openPayFile(executor.execute(
                        new ApiRequest(ApiRequest.Kind.IDEMPOTENT_WRITE, "/v1/pay-files", request),
                        tokens,
                        PayFile.class)
                .payFileId());
    }

    /** Returns the operations on a declared file, such as the one that a problem's {@code payFileId} names. */
    public PayFileClient openPayFile(String payFileId) {
        return new PayFileClient(executor, tokens, payFileId);
    }

    /** Returns the operations on the pay run {@code payRunId}, which need not exist yet. */
    public PayRunClient openPayRun(String payRunId) {
        return new PayRunClient(executor, tokens, payRunId);
    }

    /** Lists the pay runs that await an approval or their release time, by ID. */
    public Listing<Hold> listHeldPayRuns() {
        return executor.list("/v1/held-pay-runs", tokens, Hold.class);
    }

    /** Lists the pay runs that await an approval, by ID. */
    public Listing<Hold> listUnapprovedPayRuns() {
        return executor.list("/v1/held-pay-runs?awaiting_approval=true", tokens, Hold.class);
    }

    /** Returns a cursor of the change feed that skips every change up to now. */
    public String getCurrentChangeCursor() {
        return getCurrentChangeCursor(null);
    }

    /** As {@link #getCurrentChangeCursor()}, for the changes of one {@code shard}, or of all if it is null. */
    public String getCurrentChangeCursor(@Nullable Integer shard) {
        return executor.execute(
                        new ApiRequest(
                                ApiRequest.Kind.READ,
                                ApiRequest.addParameter("/v1/payout-changes?start=now", "shard", shard),
                                null),
                        tokens,
                        ChangePage.class)
                .nextCursor();
    }

    /** Returns up to {@code limit} payouts that were created or have changed after {@code cursor}, or since the beginning if it is null. */
    public ChangePage readChanges(@Nullable String cursor, int limit) {
        return readChanges(cursor, limit, null);
    }

    /** As {@link #readChanges(String, int)}, for one {@code shard}, or for all if it is null. A cursor belongs to that choice. */
    public ChangePage readChanges(@Nullable String cursor, int limit, @Nullable Integer shard) {
        String target = ApiRequest.addParameter(
                ApiRequest.addParameter("/v1/payout-changes?limit=" + limit, "shard", shard), "cursor", cursor);
        return executor.execute(new ApiRequest(ApiRequest.Kind.READ, target, null), tokens, ChangePage.class);
    }

    public Optional<Account> findAccount(String accountId) {
        return find("/v1/accounts/" + ApiRequest.encode(accountId), Account.class);
    }

    /** Lists an account's payouts, newest first. */
    public Listing<Payout> listAccountPayouts(String accountId) {
        return executor.list(
                addStaleness("/v1/accounts/" + ApiRequest.encode(accountId) + "/payouts"), tokens, Payout.class);
    }

    /**
     * Reads the keys of the {@code limit} newest payouts of any number of accounts. Returns their results in order, with the error
     * {@code not_found} for an unknown account. It retries a failed request, but not a failed item.
     */
    public List<AccountKeys> lookUpAccountKeys(List<String> accountIds, int limit) {
        if (limit < 1 || limit > Listing.MAX_PAGE_SIZE) {
            throw new IllegalArgumentException("limit must be from 1 to " + Listing.MAX_PAGE_SIZE + ", was " + limit);
        }
        String target = addStaleness("/v1/account-key-lookups?limit=" + limit);
        List<AccountKeys> results = new ArrayList<>();
        while (results.size() < accountIds.size()) {
            List<String> batch = accountIds.subList(
                    results.size(), Math.min(accountIds.size(), results.size() + Listing.MAX_PAGE_SIZE / limit));
            ApiRequest request = new ApiRequest(
                    ApiRequest.Kind.READ,
                    target,
                    Map.of("account_ids", batch),
                    (reply, isAuthentic) -> isAuthentic && ((AccountResults) reply).hasResultCount(batch.size()));
            results.addAll(Objects.requireNonNull(
                    executor.execute(request, tokens, AccountResults.class).results()));
        }
        return results;
    }

    record AccountResults(@Nullable List<AccountKeys> results) {
        boolean hasResultCount(int expectedCount) {
            return results != null && results.size() == expectedCount;
        }
    }

    private <T> Optional<T> find(String target, Class<T> type) {
        try {
            return Optional.of(
                    executor.execute(new ApiRequest(ApiRequest.Kind.READ, addStaleness(target), null), tokens, type));
        } catch (PayoutdbException.NotFoundException error) {
            return Optional.empty();
        }
    }

    private String addStaleness(String target) {
        return ApiRequest.addParameter(target, "max_staleness_ms", maxStalenessMs);
    }
}
