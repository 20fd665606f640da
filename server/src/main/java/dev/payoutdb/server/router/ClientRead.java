package dev.payoutdb.server.router;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.ReadQuery;
import dev.payoutdb.core.proto.ReadResult;
import dev.payoutdb.core.proto.StoredAccount;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.core.topology.ShardMap;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns one client request into shard reads, and applies the rules of tokens and staleness budgets to each. */
final class ClientRead {
    private final ReadDispatcher dispatcher;
    private final ShardMap shardMap;
    private final ShardHints hints;
    private final boolean usesHints;
    private final ReadOptions options;
    private final long arrivalNanos;
    private final double throttleDraw;
    private SessionToken replyToken;
    private String servedBy = "";
    private @Nullable WholeTokenCheck lostClaimCheck;
    private @Nullable WholeTokenCheck unknownEntryCheck;
    private @Nullable Boolean hasUnknownEntry;

    ClientRead(Environment environment, ReadDispatcher dispatcher, ShardHints hints, ReadOptions options) {
        this.hints = hints;
        this.usesHints = environment.getSetting(Setting.READ_CACHE_ENABLED) != 0;
        this.dispatcher = dispatcher;
        this.shardMap = environment.getTopology().getShardMap();
        this.options = options;
        this.arrivalNanos = environment.loop().nanoTime();
        this.throttleDraw = environment.random().nextDouble();
        this.replyToken = options.token();
    }

    <T> Response<T> createResponse(Result<T> result) {
        boolean refused =
                result instanceof Result.Failure<T> failure && failure.error().retryAfterMs() > 0;
        return new Response<>(result, replyToken, refused ? "" : servedBy);
    }

    <T> BatchResponse<T> createBatchResponse(List<Result<T>> results) {
        return new BatchResponse<>(results, replyToken, servedBy);
    }

    void readPayout(String key, @Nullable String accountId, Consumer<Result<EncodedPayout>> callback) {
        if (accountId != null) {
            readPayoutOfAccount(key, accountId, ShardRead.UNLIMITED, callback);
            return;
        }
        int hintedShard = usesHints ? hints.findShard(key) : ShardHints.NO_SHARD;
        if (hintedShard == ShardHints.NO_SHARD) {
            readPayoutThroughClaim(key, callback);
        } else {
            readPayoutAtHint(key, hintedShard, callback);
        }
    }

    /** A hint may be wrong. So an absence on its shard proves nothing, and the retry of a failed read does without it. */
    private void readPayoutAtHint(String key, int shard, Consumer<Result<EncodedPayout>> callback) {
        Consumer<Result<EncodedPayout>> onFailure = failure -> {
            hints.removeShard(key);
            callback.accept(failure);
        };
        dispatcher.submit(createRead(shard, ReadQuery.Kind.PAYOUT, key, "", onFailure, (result, rows) -> {
            if (result.getStatus() == ReadResult.Status.FOUND) {
                callback.accept(new Result.Success<>(rows.getFirst()));
            } else {
                readPayoutThroughClaim(key, callback);
            }
        }));
    }

    private void readPayoutThroughClaim(String key, Consumer<Result<EncodedPayout>> callback) {
        readPayoutThroughClaim(key, null, callback);
    }

    /**
     * A claim is first read at any staleness, and may be one that a forced failover has lost. If this router cannot tell, and the
     * claim's account lacks the payout, the claim is read again, as fresh as that absence.
     *
     * @param absentAccountId the account of the first claim, in the second read
     */
    private void readPayoutThroughClaim(
            String key, @Nullable String absentAccountId, Consumer<Result<EncodedPayout>> callback) {
        // Without the account, a caller cannot tell whether its token covers the claim's shard or the payout's.
        long absenceMaxStalenessMs =
                options.hasToken() ? 0 : options.maxStalenessMs().orElse(0);
        ShardRead read =
                createRead(shardMap.getClaimShard(key), ReadQuery.Kind.CLAIM, key, "", callback, (result, _) -> {
                    if (result.getStatus() == ReadResult.Status.FOUND) {
                        String accountId = result.getClaimAccountId();
                        hints.putShard(key, shardMap.getAccountShard(accountId));
                        if (accountId.equals(absentAccountId)) {
                            callback.accept(createNotFound("No payout has this idempotency key."));
                            return;
                        }
                        boolean mayBeLost =
                                absentAccountId == null && !dispatcher.detectsForks(shardMap.getClaimShard(key));
                        readPayoutOfAccount(key, accountId, absenceMaxStalenessMs, payout -> {
                            if (mayBeLost && isNotFound(payout)) {
                                readPayoutThroughClaim(key, accountId, callback);
                            } else {
                                callback.accept(payout);
                            }
                        });
                    } else if (result.getMayBeLost() || hasUnknownEntry()) {
                        checkWholeToken(
                                result.getMayBeLost(),
                                error -> callback.accept(error.<Result<EncodedPayout>>map(Result.Failure::new)
                                        .orElseGet(() -> createNotFound("No payout has this idempotency key."))));
                    } else {
                        callback.accept(createNotFound("No payout has this idempotency key."));
                    }
                });
        read.absenceMaxStalenessMs = absenceMaxStalenessMs;
        if (absentAccountId != null) {
            read.maxStalenessMs = absenceMaxStalenessMs;
        }
        dispatcher.submit(read);
    }

    private static boolean isNotFound(Result<?> result) {
        return result instanceof Result.Failure<?> failure && failure.error().code() == ErrorCode.NOT_FOUND;
    }

    private boolean hasUnknownEntry() {
        if (hasUnknownEntry == null) {
            hasUnknownEntry = !options.token().isEmpty()
                    && IntStream.range(0, shardMap.shardCount()).anyMatch(this::isUnknownEntry);
        }
        return hasUnknownEntry;
    }

    private boolean isUnknownEntry(int shard) {
        return !dispatcher.isInKnownHistory(shard, options.token().getPoints(shard));
    }

    /**
     * The session may have seen the payout of a lost claim on any shard. Only the shards whose entries are in doubt are asked, so that
     * an outage of another one blocks no lookup. The keys of a request share one check.
     */
    private void checkWholeToken(boolean mayClaimBeLost, Consumer<Optional<RouterError>> callback) {
        WholeTokenCheck check = mayClaimBeLost ? lostClaimCheck : unknownEntryCheck;
        if (check == null) {
            check = new WholeTokenCheck();
            if (mayClaimBeLost) {
                lostClaimCheck = check;
            } else {
                unknownEntryCheck = check;
            }
            for (int shard = 0; shard < shardMap.shardCount(); shard++) {
                if (isUnknownEntry(shard)
                        || (mayClaimBeLost
                                && !dispatcher.isOfCurrentEpoch(
                                        shard, options.token().getPoints(shard)))) {
                    checkShardToken(shard, check.addShard());
                }
            }
        }
        check.awaitVerdict(callback);
    }

    private void checkShardToken(int shard, Consumer<Result<?>> callback) {
        Consumer<Result<ReadResult>> onResult = callback::accept;
        ShardRead read = createRead(
                shard,
                ReadQuery.Kind.TOKEN_ONLY,
                "",
                "",
                onResult,
                (result, _) -> onResult.accept(new Result.Success<>(result)));
        // A follower that has not heard of the loss still has the lost records.
        read.maxStalenessMs = 0;
        dispatcher.submit(read);
    }

    private void readPayoutOfAccount(
            String key, String accountId, long absenceMaxStalenessMs, Consumer<Result<EncodedPayout>> callback) {
        int shard = shardMap.getAccountShard(accountId);
        ShardRead read = createRead(
                shard,
                ReadQuery.Kind.PAYOUT,
                key,
                accountId,
                callback,
                (result, rows) -> callback.accept(
                        result.getStatus() == ReadResult.Status.FOUND
                                ? new Result.Success<>(rows.getFirst())
                                : createNotFound("No payout has this idempotency key.")));
        read.absenceMaxStalenessMs = absenceMaxStalenessMs;
        dispatcher.submit(read);
    }

    void readAccount(String accountId, Consumer<Result<StoredAccount>> callback) {
        dispatcher.submit(createRead(
                shardMap.getAccountShard(accountId),
                ReadQuery.Kind.ACCOUNT,
                "",
                accountId,
                callback,
                (result, _) -> callback.accept(
                        result.getStatus() == ReadResult.Status.FOUND
                                ? new Result.Success<>(result.getAccount())
                                : createNotFound("No account has this ID."))));
    }

    /** Appends payouts to {@code page}, from {@code cursor} or, if that is empty, from the newest. */
    void listPayouts(
            String accountId,
            String cursor,
            int limit,
            List<EncodedPayout> page,
            Consumer<Result<PayoutPage>> callback) {
        int shard = shardMap.getAccountShard(accountId);
        ShardRead read =
                createRead(shard, ReadQuery.Kind.ACCOUNT_PAYOUTS, cursor, accountId, callback, (result, rows) -> {
                    if (result.getStatus() != ReadResult.Status.FOUND) {
                        callback.accept(
                                cursor.isEmpty()
                                        ? createNotFound("No account has this ID.")
                                        : new Result.Failure<>(RouterError.create(
                                                ErrorCode.INVALID_REQUEST,
                                                "cursor names no payout of this account.",
                                                "cursor")));
                        return;
                    }
                    page.addAll(rows);
                    String nextKey = page.getLast().getPreviousKey();
                    if (nextKey.isEmpty() || page.size() >= limit) {
                        callback.accept(new Result.Success<>(new PayoutPage(page, nextKey.isEmpty() ? null : nextKey)));
                    } else {
                        listPayouts(accountId, nextKey, limit, page, callback);
                    }
                });
        read.limit = limit - page.size();
        if (!page.isEmpty()) {
            // The rest of a page must not be older than its beginning.
            read.tokenPoints = replyToken.getPoints(shard);
        } else if (!cursor.isEmpty()) {
            // The cursor may come from a node that is ahead of this one.
            read.absenceMaxStalenessMs = 0;
        }
        dispatcher.submit(read);
    }

    private <T> ShardRead createRead(
            int shard,
            ReadQuery.Kind kind,
            String key,
            String accountId,
            Consumer<Result<T>> errorCallback,
            BiConsumer<ReadResult, List<EncodedPayout>> answerCallback) {
        ShardRead read = new ShardRead(shard, kind, key, accountId, arrivalNanos, new ShardRead.Listener() {
            @Override
            public void onAnswer(ReadResult result, String nodeName) {
                servedBy = nodeName;
                List<EncodedPayout> rows = decodeRows(result);
                if (kind != ReadQuery.Kind.CLAIM) {
                    advanceToken(shard, result, rows);
                }
                answerCallback.accept(result, rows);
            }

            @Override
            public void onError(RouterError error) {
                errorCallback.accept(new Result.Failure<>(error));
            }
        });
        read.throttleDraw = throttleDraw;
        read.mayRelay = options.mayRelay();
        if (kind != ReadQuery.Kind.CLAIM) {
            read.tokenPoints = options.token().getPoints(shard);
            read.maxStalenessMs = options.maxStalenessMs().orElse(read.tokenPoints.isEmpty() ? 0 : ShardRead.UNLIMITED);
        }
        return read;
    }

    private static List<EncodedPayout> decodeRows(ReadResult result) {
        return switch (result.getPayoutsCount()) {
            case 0 -> List.of();
            case 1 -> List.of(EncodedPayout.decode(result.getPayouts(0)));
            default ->
                result.getPayoutsList().stream().map(EncodedPayout::decode).toList();
        };
    }

    /** Advances to the version of what is shown, and not to the node's position, which only that node might have. */
    private void advanceToken(int shard, ReadResult result, List<EncodedPayout> rows) {
        long epoch = result.getAccount().getVersionEpoch();
        long version = result.getAccount().getVersion();
        for (EncodedPayout row : rows) {
            epoch = Math.max(epoch, row.getVersionEpoch());
            version = Math.max(version, row.getVersion());
        }
        replyToken = replyToken.advance(
                shard, new Epoch(epoch, result.getVersionEpochId()), version, result.getOriginFingerprint());
        if (result.hasShownAt()) {
            replyToken = replyToken.advance(
                    shard,
                    Epoch.of(result.getShownAt()),
                    result.getShownAt().getPosition(),
                    result.getOriginFingerprint());
        }
    }

    private static <T> Result<T> createNotFound(String message) {
        return new Result.Failure<>(RouterError.create(ErrorCode.NOT_FOUND, message, ""));
    }
}
