package dev.payoutdb.server.router;

import static java.util.Objects.requireNonNull;

import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.runtime.Cancellable;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.session.SessionToken;
import dev.payoutdb.core.topology.ShardMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One client request to write payouts: each key is claimed on its shard, and then its payout is written. */
final class BatchWrite {
    /**
     * How long a payout waits for the claims of its account's later payouts. Those would otherwise wait for its commit, and the
     * response waits for all of them in any case.
     */
    private static final long CLAIM_GATHERING_MS = 500;

    private static final int MAX_SMALL_REQUEST_PAYOUTS = 100;

    private final Environment environment;
    private final WriteDispatcher dispatcher;
    private final Function<ReadOptions, ClientRead> readFactory;
    private final SessionToken requestToken;
    private final Consumer<BatchResponse<WrittenPayout>> callback;
    private final List<Result<WrittenPayout>> results;
    private final List<PendingWrite> admitted = new ArrayList<>();
    private final List<PendingWrite> refusedRunWrites = new ArrayList<>(0);
    private final Map<String, WriteSequence> sequencesByAccount = new HashMap<>();
    private Cancellable timeout = () -> {};
    private @Nullable Cancellable gatheringTimer;
    private long deadlineMs;
    private int unfinishedCount;
    private SessionToken replyToken;
    private String servedBy = "";

    BatchWrite(
            Environment environment,
            WriteDispatcher dispatcher,
            Function<ReadOptions, ClientRead> readFactory,
            SessionToken token,
            int payoutCount,
            Consumer<BatchResponse<WrittenPayout>> callback) {
        this.environment = environment;
        this.dispatcher = dispatcher;
        this.readFactory = readFactory;
        this.requestToken = token;
        this.replyToken = token;
        this.callback = callback;
        this.results = new ArrayList<>(Collections.nCopies(payoutCount, null));
        this.unfinishedCount = payoutCount;
    }

    void start(List<PayoutAdmission.Verdict> payouts, long timeoutMs) {
        deadlineMs = environment.loop().monotonicMillis() + timeoutMs;
        timeout = environment.loop().schedule(timeoutMs, this::failUnfinished);
        ShardMap shardMap = environment.getTopology().getShardMap();
        Map<String, PendingWrite> firstWritesByKey = new HashMap<>();
        Set<String> contendedKeys = new HashSet<>();
        for (int index = 0; index < payouts.size(); index++) {
            PendingWrite write = new PendingWrite(this, index, payouts.get(index), shardMap);
            if (write.creationRefusal != null && !write.submission.payRunId().isEmpty()) {
                refusedRunWrites.add(write);
            }
            if (write.creationRefusal != null && write.creationRefusal.retryAfterMs() > 0) {
                setResult(index, new Result.Failure<>(write.creationRefusal));
            } else if (dispatcher.outages.isDown(write.accountShard)) {
                setResult(index, createOutageRefusal(write, write.accountShard));
            } else if (write.needsClaim() && dispatcher.outages.isDown(write.claimShard)) {
                setResult(index, createOutageRefusal(write, write.claimShard));
            } else if (!dispatcher.admitWrite(write)) {
                setResult(index, createRefusal(write, ErrorCode.OVERLOADED, "Too many writes are in progress."));
            } else {
                admitted.add(write);
                PendingWrite first = firstWritesByKey.putIfAbsent(write.request.getIdempotencyKey(), write);
                if (first != null) {
                    first.sharesKey = true;
                    write.sharesKey = true;
                    if (!first.request.getAccountId().equals(write.request.getAccountId())) {
                        contendedKeys.add(write.request.getIdempotencyKey());
                    }
                }
                sequencesByAccount
                        .computeIfAbsent(write.request.getAccountId(), _ -> createSequence(WriteStage.PAYOUT, write))
                        .append(write);
            }
        }
        if (sequencesByAccount.size() < admitted.size()) {
            gatheringTimer = environment.loop().schedule(CLAIM_GATHERING_MS, () -> {
                gatheringTimer = null;
                admitted.forEach(this::resumeAccount);
            });
        }
        startClaims(contendedKeys);
    }

    /** Several accounts have each of {@code contendedKeys}, and its first write must win, so no check may delay that claim. */
    private void startClaims(Set<String> contendedKeys) {
        Map<String, WriteSequence> sequencesByKey = new LinkedHashMap<>();
        for (PendingWrite write : admitted) {
            write.checksReplacement = write.needsClaim()
                    && !contendedKeys.contains(write.request.getIdempotencyKey())
                    && !write.request.getReplaces().isEmpty();
            if (write.needsClaim() && !dispatcher.tryDelegateClaim(write)) {
                sequencesByKey
                        .computeIfAbsent(
                                write.request.getIdempotencyKey(), _ -> createSequence(WriteStage.CLAIM, write))
                        .append(write);
            }
        }
        sequencesByKey.values().forEach(WriteSequence::submitRun);
        for (PendingWrite write : admitted) {
            if (!write.needsClaim()) {
                resumeAccount(write);
            }
        }
    }

    /** Returns whether the request is so large that smaller ones should overtake it. */
    boolean isLarge() {
        return results.size() > MAX_SMALL_REQUEST_PAYOUTS;
    }

    long getDeadlineMs() {
        return deadlineMs;
    }

    boolean isGatheringClaims() {
        return gatheringTimer != null;
    }

    /** Reconsiders a write whose claim has waited for a new primary. */
    void delegateHeldClaim(PendingWrite write) {
        if (dispatcher.tryDelegateClaim(write)) {
            resumeAccount(write);
        }
    }

    /** Fails {@code write}, which waits for {@code shard}, and continues with its account's later payouts. */
    void refuseWrite(PendingWrite write, int shard) {
        finishWrite(write, createOutageRefusal(write, shard));
        resumeAccount(write);
    }

    private Result<WrittenPayout> createOutageRefusal(PendingWrite write, int shard) {
        return createShardRefusal(write, shard, dispatcher.outages.describeOutage(shard));
    }

    private WriteSequence createSequence(WriteStage stage, PendingWrite write) {
        return new WriteSequence(dispatcher.getChannel(stage, stage.getShard(write)));
    }

    private WriteSequence getAccountSequence(PendingWrite write) {
        return requireNonNull(sequencesByAccount.get(write.request.getAccountId()));
    }

    List<LogPoint> getTokenPoints(int shard) {
        return requestToken.getPoints(shard);
    }

    /**
     * A conflict tells the client that no attempt is committed. A forced failover can lose the claim that won in {@code epoch}, so a claim
     * that was delegated to a later one may still succeed. That write is refused instead, and its retry gets the verdict.
     */
    void receiveClaimConflict(PendingWrite write, long epoch) {
        if (!write.needsClaim()) {
            return;
        }
        if (write.delegatedClaimEpoch > epoch) {
            String message =
                    "The primary of shard %d is changing. Send the same request again.".formatted(write.claimShard);
            finishWrite(write, createRefusal(write, ErrorCode.SHARD_UNAVAILABLE, message));
        } else {
            finishWrite(write, new Result.Failure<>(createConflict("account_id")));
        }
    }

    /** Continues with the payouts of the account of {@code write}, whose claim has ended. */
    void resumeAccount(PendingWrite write) {
        getAccountSequence(write).submitRun();
    }

    void receiveWriteResult(PendingWrite write, WriteResult result, String nodeName) {
        if (write.finished) {
            return;
        }
        switch (result.getOutcome()) {
            case CREATED, REPLAYED -> {
                EncodedPayout row = showPayout(write, result, nodeName);

                // The primary answers this router's own resend with a replay too.
                boolean replayed = result.getOutcome() == WriteResult.Outcome.REPLAYED
                        && row.getSubmissionId() != write.submissionId;
                finishWrite(write, new Result.Success<>(new WrittenPayout(row, replayed)));
            }
            case CONFLICT -> {
                StoredPayout existing = showPayout(write, result, nodeName).toMessage();
                finishWrite(write, new Result.Failure<>(createConflict(write.request, existing)));
            }
            case STALE_CLAIM -> {
                if (result.getCheckDeferred()) {
                    write.isCheckDeferred = true;
                    write.sendCount = 0;
                } else if (write.creationRefusal == null) {
                    claimAgain(write);
                } else {
                    finishWrite(write, new Result.Failure<>(write.creationRefusal));
                }
            }
            case INVALID_REPLACEMENT -> {
                LogPoint applied = result.getApplied();
                replyToken = replyToken.advance(
                        write.accountShard, Epoch.of(applied), applied.getPosition(), result.getOriginFingerprint());
                rejectReplacement(
                        write,
                        RouterError.create(
                                ErrorCode.INVALID_REQUEST,
                                "replaces does not name a replaceable payout. " + result.getMessage(),
                                "replaces"));
            }
            case STALE_ADMISSION ->
                rejectWrite(
                        write,
                        RouterError.createRefusal(
                                ErrorCode.SHARD_UNAVAILABLE,
                                result.getMessage().isEmpty()
                                        ? "The home shard has lost records since it admitted the payout. Send the same request again."
                                        : result.getMessage(),
                                false,
                                environment.random()));
            case TOKEN_LOST ->
                rejectWrite(write, RouterError.createTokenLost(write.accountShard, result.getLedgerEpoch()));
            case OTHER_EMPLOYER -> finishWrite(write, new Result.Failure<>(PaymentClaimStep.CONFLICT));
            case RESERVED_KEY -> finishWrite(write, new Result.Failure<>(PaymentClaimStep.RESERVED_KEY));
            case RUN_REQUIRED -> finishWrite(write, new Result.Failure<>(PayoutAdmission.RUN_REQUIRED));
            case EXCESSIVE_AMOUNT ->
                finishWrite(
                        write,
                        new Result.Failure<>(RouterError.create(
                                ErrorCode.INVALID_REQUEST, "amount_minor " + result.getMessage(), "amount_minor")));
            case TOKEN_INVALID -> rejectWrite(write, RouterError.createInvalidToken(write.accountShard));
            case TOKEN_NOT_REACHED ->
                dispatcher.futureTokens.refineRefusal(
                        write.accountShard,
                        getTokenPoints(write.accountShard),
                        RouterError.createRefusal(
                                ErrorCode.TOKEN_NOT_REACHED,
                                "The primary of shard " + write.accountShard + " has not reached the session token.",
                                false,
                                environment.random()),
                        error -> rejectWrite(write, error));
            case OUTCOME_UNSPECIFIED, UNRECOGNIZED ->
                finishWrite(
                        write, createRefusal(write, ErrorCode.SHARD_UNAVAILABLE, "The primary's reply is unknown."));
        }
    }

    private EncodedPayout showPayout(PendingWrite write, WriteResult result, String nodeName) {
        EncodedPayout payout = EncodedPayout.decode(result.getPayout());
        replyToken = replyToken.advance(
                write.accountShard,
                new Epoch(payout.getVersionEpoch(), result.getVersionEpochId()),
                payout.getVersion(),
                result.getOriginFingerprint());
        if (result.hasShownAt()) {
            replyToken = replyToken.advance(
                    write.accountShard,
                    Epoch.of(result.getShownAt()),
                    result.getShownAt().getPosition(),
                    result.getOriginFingerprint());
        }
        servedBy = nodeName;
        return payout;
    }

    /** Without a claim, only a read shows whether another account's payout has the key, which makes the write a conflict. */
    private void rejectReplacement(PendingWrite write, RouterError rejection) {
        if (!write.checksReplacement) {
            rejectWrite(write, rejection);
            return;
        }
        write.sendCount = 0;
        ClientRead read = readFactory.apply(ReadOptions.createForAction(
                SessionToken.createEmpty(environment.getTopology().getClusterId())));
        read.readPayout(
                write.request.getIdempotencyKey(),
                null,
                result -> finishWrite(
                        write,
                        switch (result) {
                            case Result.Success<EncodedPayout>(EncodedPayout payout) ->
                                new Result.Failure<>(
                                        payout.getAccountId().equals(write.request.getAccountId())
                                                ? rejection
                                                : createConflict("account_id"));
                            case Result.Failure<EncodedPayout>(RouterError error) ->
                                new Result.Failure<>(error.code() == ErrorCode.NOT_FOUND ? rejection : error);
                        }));
    }

    private void claimAgain(PendingWrite write) {
        if (write.checksReplacement) {
            write.checksReplacement = false;
            write.sendCount = 0;
        }
        write.claimEpoch = 0;
        write.delegatedClaim = null;
        WriteSequence claim = createSequence(WriteStage.CLAIM, write);
        claim.append(write);
        claim.submitRun();
    }

    /** The primary rejected one attempt. An earlier attempt, to another primary, may have been appended. */
    private void rejectWrite(PendingWrite write, RouterError error) {
        finishWrite(write, new Result.Failure<>(write.sendCount > 1 ? error.withUnknownOutcome() : error));
    }

    private void failUnfinished() {
        for (PendingWrite write : admitted) {
            if (!write.finished) {
                int shard = write.needsClaim() ? write.claimShard : write.accountShard;
                finishWrite(write, createShardRefusal(write, shard, dispatcher.describeTimeout(shard)));
            }
        }
    }

    private Result<WrittenPayout> createRefusal(PendingWrite write, ErrorCode code, String message) {
        return new Result.Failure<>(
                RouterError.createRefusal(code, message, write.sendCount > 0, environment.random()));
    }

    private Result<WrittenPayout> createShardRefusal(PendingWrite write, int shard, String message) {
        return new Result.Failure<>(RouterError.createRefusal(
                        ErrorCode.SHARD_UNAVAILABLE, message, write.sendCount > 0, environment.random())
                .withBlocker(dispatcher.getWriteBlocker(shard)));
    }

    private static RouterError createConflict(PayoutRequest request, StoredPayout existing) {
        if (!ConflictFields.mayBeRewrittenEcho(request, existing)) {
            return createConflict(ConflictFields.findDifference(request, existing));
        }
        return RouterError.create(
                ErrorCode.IDEMPOTENCY_CONFLICT,
                "The payout with this idempotency key was rebuilt from the bank's receipt, which has the same amount and bank numbers, and another reference. The cluster cannot tell whether the bank replaced the reference or another wage used this key. Do not submit it under a new key unless it is another wage.",
                "reference");
    }

    private static RouterError createConflict(String field) {
        String message = "The idempotency key belongs to a request with "
                + (field.isEmpty() ? "other content." : "another " + field + ".");
        return RouterError.create(ErrorCode.IDEMPOTENCY_CONFLICT, message, field);
    }

    private void finishWrite(PendingWrite write, Result<WrittenPayout> result) {
        if (!write.finished) {
            write.finished = true;
            dispatcher.releaseWrite(write);
            setResult(write.index, result);
        }
    }

    private void setResult(int index, Result<WrittenPayout> result) {
        results.set(index, result);
        if (--unfinishedCount == 0) {
            timeout.cancel();
            if (gatheringTimer != null) {
                gatheringTimer.cancel();
            }
            shareTransientErrors();
            callback.accept(new BatchResponse<>(results, replyToken, servedBy));
        }
    }

    /**
     * A refused row that may be a replay fails transiently while its shard is unavailable. A client resends only such rows, which
     * would then pass as a file of their own. So the other refused rows of the run get that error too.
     */
    private void shareTransientErrors() {
        Map<String, RouterError> errorsByRun = new HashMap<>();
        for (PendingWrite write : refusedRunWrites) {
            if (results.get(write.index) instanceof Result.Failure<WrittenPayout>(RouterError error)
                    && error.retryAfterMs() > 0) {
                errorsByRun.putIfAbsent(write.submission.payRunId(), error);
            }
        }
        for (PendingWrite write : refusedRunWrites) {
            RouterError shared = errorsByRun.get(write.submission.payRunId());
            if (shared != null
                    && results.get(write.index) instanceof Result.Failure<WrittenPayout>(RouterError error)
                    && error.retryAfterMs() == 0) {
                results.set(write.index, new Result.Failure<>(shared));
            }
        }
    }
}
