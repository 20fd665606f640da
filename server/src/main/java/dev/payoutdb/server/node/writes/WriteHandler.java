package dev.payoutdb.server.node.writes;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.CurrencyRules;
import dev.payoutdb.core.payout.MaskedNumbers;
import dev.payoutdb.core.payout.OriginTag;
import dev.payoutdb.core.payout.PayoutSubmission;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.ClaimFence;
import dev.payoutdb.core.proto.ClaimReply;
import dev.payoutdb.core.proto.ClaimTarget;
import dev.payoutdb.core.proto.Envelope;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutWrite;
import dev.payoutdb.core.proto.StoredPayRun;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.WriteAdmission;
import dev.payoutdb.core.proto.WriteReply;
import dev.payoutdb.core.proto.WriteResult;
import dev.payoutdb.core.proto.WriteResult.Outcome;
import dev.payoutdb.core.proto.WriteStatus;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.commit.CommitLog;
import dev.payoutdb.server.node.shard.ShardContext;
import dev.payoutdb.server.node.state.ReplacementRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import dev.payoutdb.server.node.state.ShownPayout;
import dev.payoutdb.server.node.state.ledger.TokenCheck;
import dev.payoutdb.server.protocol.Scope;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers a router's claim and write requests on the primary. Every answer waits for the commit that it reports. */
public final class WriteHandler {
    private static final String CLIENT_SOURCE = "client";
    private static final int MAX_REJECTIONS = 10_000;

    private static final int MAX_OPEN_REQUEST_BYTES = 16 << 20;
    private static final WriteResult STALE_CLAIM =
            createResult(Outcome.STALE_CLAIM).build();

    /** A router of any release reports this outcome as a refusal that a retry can overcome. */
    private static final WriteResult DEFERRED_AMENDMENT = createResult(Outcome.STALE_ADMISSION)
            .setMessage(
                    "The shard must finish its recovery, or read the bank's log, before an amendment can cancel its original. Send the same request again.")
            .build();

    private record OpenRequest(String router, Envelope request) {}

    private record WriteId(long requestId, String key, List<LogPoint> token, String replaces, String payRunId) {}

    private final ShardContext context;
    private final CommitLog commitLog;
    private final PayoutAppender appender;
    private final ShardState state;
    private final Map<Long, OpenRequest> openRequests = new LinkedHashMap<>();
    private final Map<Integer, Long> appendedClaimFences = new HashMap<>();
    private final Set<String> appendedCancellations = new HashSet<>();
    private final SequencedMap<WriteId, WriteResult> rejections = new LinkedHashMap<>();
    private BooleanSupplier hasAllPaymentClaims = () -> true;
    private Predicate<PayoutRequest> isClaimedByOther = _ -> false;
    private BiFunction<PayoutRequest, WriteAdmission, Optional<Outcome>> findRefusalWithoutRun =
            (_, _) -> Optional.empty();
    private long requestCount;
    private long openRequestBytes;

    public WriteHandler(ShardContext context, Scope scope, CommitLog commitLog, PayoutAppender appender) {
        this.context = context;
        this.commitLog = commitLog;
        this.appender = appender;
        state = context.getState();
        scope.onClose(() -> openRequests
                .values()
                .forEach(open -> refuse(context, open.router(), open.request(), WriteStatus.OUTCOME_UNKNOWN)));
    }

    /** Sets the tests of whether another employer owns a new payout, and whether it may omit its run. It waits for {@code hasAllPaymentClaims}. */
    public void setPaymentCheck(
            BooleanSupplier hasAllPaymentClaims,
            Predicate<PayoutRequest> isClaimedByOther,
            BiFunction<PayoutRequest, WriteAdmission, Optional<Outcome>> findRefusalWithoutRun) {
        this.hasAllPaymentClaims = hasAllPaymentClaims;
        this.isClaimedByOther = isClaimedByOther;
        this.findRefusalWithoutRun = findRefusalWithoutRun;
    }

    public PayoutAppender getAppender() {
        return appender;
    }

    /** Answers a claim or write request without results. */
    public static void refuse(ShardContext context, String router, Envelope request, WriteStatus status) {
        Envelope.Builder reply = Protos.createReply(request);
        context.send(
                router,
                request.hasClaimRequest()
                        ? reply.setClaimReply(ClaimReply.newBuilder().setStatus(status))
                        : reply.setWriteReply(WriteReply.newBuilder().setStatus(status)));
    }

    /** After a forced failover, a restore or a start from rolled-back disks, a key without a payout may have been paid. */
    private boolean acceptsRequest(Envelope request) {
        boolean awaitsPaymentClaims = request.hasWriteRequest() && !hasAllPaymentClaims.getAsBoolean();
        return commitLog.acceptsWrites()
                && ((state.permits(ShardOperation.WRITE_NEW_KEY) && !awaitsPaymentClaims)
                        || (state.permits(ShardOperation.TRUST_ROWS) && hasOnlyExistingKeys(request)));
    }

    private boolean hasOnlyExistingKeys(Envelope request) {
        return request.hasWriteRequest()
                && request.getWriteRequest().getWritesList().stream()
                        .map(write -> Protos.parse(PayoutRequest.parser(), write.getBody()))
                        .allMatch(payout -> state.findPayoutView(payout.getIdempotencyKey()) != null);
    }

    public void receiveClaims(String router, Envelope request) {
        if (!acceptsRequest(request)) {
            refuse(context, router, request, WriteStatus.OVERLOADED);
            return;
        }
        ClaimReply.Builder reply =
                ClaimReply.newBuilder().setStatus(WriteStatus.COMMITTED).setEpoch(commitLog.getEpoch());
        List<KeyClaim> claims = request.getClaimRequest().getClaimsList();
        long lastPosition = 0;
        for (int index = 0; index < claims.size(); index++) {
            PayoutAppender.Claim winner = appender.claimKey(claims.get(index));
            lastPosition = Math.max(lastPosition, winner.position());
            if (!winner.accountId().equals(claims.get(index).getAccountId())) {
                reply.addConflictIndexes(index);
            }
        }
        // An applied claim is final, so reporting it needs no proof that this node is still the primary.
        long requestNumber = openRequest(router, request);
        long claimedPosition = lastPosition;
        commitLog.awaitApplied(
                claimedPosition,
                () -> completeRequest(
                        requestNumber,
                        claimedPosition,
                        Protos.createReply(request).setClaimReply(reply)));
    }

    public void receiveWrites(String router, Envelope request) {
        if (request.getWriteRequest().getEpoch() != commitLog.getEpoch()) {
            refuse(context, router, request, WriteStatus.NOT_PRIMARY);
            return;
        }
        if (openRequestBytes >= MAX_OPEN_REQUEST_BYTES || !acceptsRequest(request)) {
            refuse(context, router, request, WriteStatus.OVERLOADED);
            return;
        }
        long endPositionBefore = commitLog.getEndPosition();
        SetMultimap<String, PayoutRequest> staleWritesByAccount = HashMultimap.create();
        List<Supplier<WriteResult.Builder>> results = request.getWriteRequest().getWritesList().stream()
                .map(write -> beginWrite(request.getRequestId(), write, staleWritesByAccount))
                .toList();
        long requestNumber = openRequest(router, request);
        long endPosition = commitLog.getEndPosition();
        Runnable answer = () -> {
            WriteReply.Builder reply = WriteReply.newBuilder().setStatus(WriteStatus.COMMITTED);
            for (Supplier<WriteResult.Builder> getResult : results) {
                WriteResult.Builder result = getResult.get();
                if (result.getOutcome() == Outcome.INVALID_REPLACEMENT) {
                    result.setApplied(state.getApplied());
                }
                reply.addResults(result.setOriginFingerprint(state.getOriginFingerprint()));
            }
            completeRequest(
                    requestNumber, endPosition, Protos.createReply(request).setWriteReply(reply));
        };

        if (endPosition > endPositionBefore) {
            commitLog.awaitApplied(endPosition, answer);
        } else {
            // Replays alone commit nothing, so they need their own proof that this node has not been fenced.
            commitLog.confirmEpoch(() -> commitLog.awaitApplied(endPosition, answer));
        }
    }

    /**
     * Appends what {@code write} needs, and returns its result, which can be computed once that is applied.
     *
     * @param staleWritesByAccount the request's earlier writes that need a new claim, and must not be overtaken
     */
    private Supplier<WriteResult.Builder> beginWrite(
            long requestId, PayoutWrite write, SetMultimap<String, PayoutRequest> staleWritesByAccount) {
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), write.getBody());
        String key = request.getIdempotencyKey();
        long claimEpoch =
                write.hasDelegatedClaim() ? claimOwnKey(request, write.getDelegatedClaim()) : write.getClaimEpoch();
        boolean followsStaleWrite = staleWritesByAccount.containsKey(request.getAccountId());
        PayoutSubmission submission =
                new PayoutSubmission(request, write.getPayRunId(), write.getSubmittedBy(), write.getSplit());
        if (write.getCheckReplacement() && followsStaleWrite) {
            boolean isDeferred = !staysValidAfter(submission, staleWritesByAccount.get(request.getAccountId()));
            staleWritesByAccount.put(request.getAccountId(), request);
            return () -> STALE_CLAIM.toBuilder().setCheckDeferred(isDeferred);
        }
        if (claimEpoch == 0 ? write.hasDelegatedClaim() : followsStaleWrite) {
            staleWritesByAccount.put(request.getAccountId(), request);
            return STALE_CLAIM::toBuilder;
        }
        WriteId writeId = new WriteId(requestId, key, write.getTokenList(), request.getReplaces(), write.getPayRunId());
        WriteResult refusal = !rejections.isEmpty() && rejections.containsKey(writeId)
                ? rejections.get(writeId)
                : findTokenRefusal(write.getTokenList());
        if (refusal != null) {
            return recordRejection(writeId, refusal);
        }
        if (appender.getUnappliedPosition(key) != 0) {
            return () -> compareWithExisting(key, write.getBody());
        }
        StoredPayout existing = state.findPayout(key);
        if (existing != null) {
            appender.restoreBody(
                    existing,
                    write.getBody(),
                    RequestHash.compute(write.getBody()),
                    GapStatus.RECOVERED,
                    CLIENT_SOURCE);
            if ((state.isPayRunUnknown(existing) || !existing.getReplacedBy().isEmpty())
                    && isReplay(existing, write.getBody())) {
                appender.adoptChain(existing, submission);
            }
            return () -> compareWithExisting(key, write.getBody());
        }
        if (claimEpoch == 0 && !write.getCheckReplacement()) {
            return STALE_CLAIM::toBuilder;
        }
        if (claimEpoch != 0 && claimEpoch < getMinimumClaimEpoch(key)) {
            staleWritesByAccount.put(request.getAccountId(), request);
            return STALE_CLAIM::toBuilder;
        }
        if (write.hasAdmission() && !write.getAdmission().getIsReissue() && !applyAdmission(write)) {
            return recordRejection(
                    writeId, createResult(Outcome.STALE_ADMISSION).build());
        }
        Optional<String> excess = CurrencyRules.findExcess(
                request.getCurrency(), request.getAmountMinor(), context.getSetting(Setting.MAX_AMOUNT_USD));
        if (excess.isPresent()) {
            return recordRejection(
                    writeId,
                    createResult(Outcome.EXCESSIVE_AMOUNT)
                            .setMessage(excess.get())
                            .build());
        }
        if (isClaimedByOther.test(request)) {
            return recordRejection(writeId, createResult(Outcome.OTHER_EMPLOYER).build());
        }
        Optional<Outcome> runRefusal = write.getPayRunId().isEmpty()
                ? findRefusalWithoutRun.apply(request, write.getAdmission())
                : Optional.empty();
        if (runRefusal.isPresent()) {
            return recordRejection(writeId, createResult(runRefusal.get()).build());
        }
        boolean isAmendment = write.getAdmission().getIsAmendment() && appender.hasHeldOriginal(request);
        if ((isAmendment && state.defersCancellations())
                || (write.getAdmission().getIsAmendment() && !state.permits(ShardOperation.CANCEL))) {
            return recordRejection(writeId, DEFERRED_AMENDMENT);
        }
        Optional<String> replacementRefusal =
                isAmendment ? appender.findAmendmentRefusal(submission) : appender.findReplacementRefusal(submission);
        if (replacementRefusal.isPresent()) {
            return recordRejection(
                    writeId,
                    createResult(Outcome.INVALID_REPLACEMENT)
                            .setMessage(replacementRefusal.get())
                            .build());
        }
        // The reply follows the order's application, so the router's repetition is checked against it.
        if (claimEpoch == 0 || appender.awaitsOrder(submission)) {
            staleWritesByAccount.put(request.getAccountId(), request);
            return STALE_CLAIM::toBuilder;
        }
        long position = isAmendment ? appendAmendment(submission, write) : appendPayout(submission, write);
        return () -> acknowledgePayout(key, position);
    }

    private long appendPayout(PayoutSubmission submission, PayoutWrite write) {
        return appender.appendPayout(
                submission,
                write.getBody(),
                write.getSubmissionId(),
                0,
                "",
                write.getAdmission().hasHold() ? write.getAdmission().getHold() : null);
    }

    /** Returns false if the home shard may have lost the admission. Appends the run's cancellation if this shard has missed it. */
    private boolean applyAdmission(PayoutWrite write) {
        WriteAdmission admission = write.getAdmission();
        if (admission.getEpoch() < getMinimumClaimEpoch(admission.getHomeShard())) {
            return false;
        }
        if (admission.hasCancelledBy() && !appendedCancellations.contains(write.getPayRunId())) {
            StoredPayRun run = state.getPayRuns().findPayRun(write.getPayRunId());
            if (run == null || !run.hasCancelledBy()) {
                appendedCancellations.add(write.getPayRunId());
                commitLog.append(LogRecord.newBuilder()
                        .setOperatorAction(OperatorAction.newBuilder()
                                .setAttribution(admission.getCancelledBy())
                                .setCancelPayRunId(write.getPayRunId())));
            }
        }
        return true;
    }

    /**
     * Commits the cancellation of the held original only together with its replacement. No batch can precede them in the log, because a
     * batch takes only payouts whose release is applied.
     */
    private long appendAmendment(PayoutSubmission amendment, PayoutWrite write) {
        return commitLog.appendAtomically(() -> {
            commitLog.append(LogRecord.newBuilder()
                    .setOperatorAction(OperatorAction.newBuilder()
                            .setAttribution(ReplacementRules.AMENDMENT)
                            .setCancelIdempotencyKey(amendment.request().getReplaces())));
            appendPayout(amendment, write);
        });
    }

    /** Returns whether {@code replacement} is valid now, and none of {@code earlierWrites} replaces the same payout. */
    private boolean staysValidAfter(PayoutSubmission replacement, Set<PayoutRequest> earlierWrites) {
        return appender.findReplacementRefusal(replacement).isEmpty()
                && earlierWrites.stream()
                        .noneMatch(earlier -> earlier.getReplaces()
                                .equals(replacement.request().getReplaces()));
    }

    /** Invariant: an acknowledged payout is the record that its write appended. */
    private WriteResult.Builder acknowledgePayout(String key, long position) {
        ShownPayout payout = requireNonNull(state.findShownPayout(key), "An applied payout has no row");
        long commitPosition = payout.fields().getCommitPosition();
        checkState(
                commitPosition == position,
                "The payout of position=%s was applied with commitPosition=%s",
                position,
                commitPosition);
        return showPayout(Outcome.CREATED, payout);
    }

    /** Makes a delegated claim if it is for this epoch of this shard. Returns the claim's epoch, or 0 if there is no claim. */
    private long claimOwnKey(PayoutRequest request, ClaimTarget target) {
        int claimShard = context.getTopology().getShardMap().getClaimShard(request.getIdempotencyKey());
        if (claimShard != context.shard() || target.getEpoch() != commitLog.getEpoch()) {
            return 0;
        }
        // The claim precedes the payout in one log, so they can share a commit.
        PayoutAppender.Claim winner = appender.claimKey(DelegatedClaims.createClaim(request));
        return winner.accountId().equals(request.getAccountId()) ? commitLog.getEpoch() : 0;
    }

    /** The client is told that the write is not committed, so a duplicate of its message must get the same result. */
    private Supplier<WriteResult.Builder> recordRejection(WriteId writeId, WriteResult result) {
        rejections.put(writeId, result);
        if (rejections.size() > MAX_REJECTIONS) {
            rejections.pollFirstEntry();
        }
        return result::toBuilder;
    }

    private @Nullable WriteResult findTokenRefusal(List<LogPoint> tokenPoints) {
        for (LogPoint point : tokenPoints) {
            WriteResult refusal = findTokenRefusal(point);
            if (refusal != null) {
                return refusal;
            }
        }
        return null;
    }

    private @Nullable WriteResult findTokenRefusal(LogPoint token) {
        return switch (state.checkToken(token)) {
            case TokenCheck.Reached _ -> null;
            // A follower can apply a commit before its primary does. The answer waits for the log end in any case.
            case TokenCheck.NotReached _ ->
                commitLog.hasAppended(token)
                        ? null
                        : createResult(Outcome.TOKEN_NOT_REACHED).build();
            case TokenCheck.Lost lost ->
                createResult(Outcome.TOKEN_LOST)
                        .setLedgerEpoch(lost.ledgerEpoch())
                        .build();
            case TokenCheck.Invalid _ -> createResult(Outcome.TOKEN_INVALID).build();
        };
    }

    private WriteResult.Builder compareWithExisting(String key, ByteString body) {
        StoredPayout existing = state.getPayout(key);
        return showPayout(isReplay(existing, body) ? Outcome.REPLAYED : Outcome.CONFLICT, ShownPayout.encode(existing));
    }

    private WriteResult.Builder showPayout(Outcome outcome, ShownPayout payout) {
        WriteResult.Builder result = createResult(outcome)
                .setPayout(payout.bytes())
                .setVersionEpochId(state.getEpochId(payout.fields().getVersionEpoch()));
        return payout.dependsOnOtherRows() ? result.setShownAt(state.getApplied()) : result;
    }

    private static boolean isReplay(StoredPayout existing, ByteString body) {
        return existing.getEvidence().getRequestHash().equals(RequestHash.compute(body)) || matchesEcho(existing, body);
    }

    private static WriteResult.Builder createResult(Outcome outcome) {
        return WriteResult.newBuilder().setOutcome(outcome);
    }

    /** Refuses, from now on, payouts whose claim or admission a forced failover of another shard may have lost. */
    public void fenceClaims(ClaimFence fence) {
        if (fence.getMinimumEpoch() > getMinimumClaimEpoch(fence.getClaimShard())) {
            appendedClaimFences.put(fence.getClaimShard(), fence.getMinimumEpoch());
            commitLog.append(LogRecord.newBuilder().setClaimFence(fence));
        }
    }

    private long getMinimumClaimEpoch(String key) {
        boolean hasFences = state.getHeader().getMinimumClaimEpochsCount() > 0 || !appendedClaimFences.isEmpty();
        return hasFences
                ? getMinimumClaimEpoch(context.getTopology().getShardMap().getClaimShard(key))
                : 0;
    }

    private long getMinimumClaimEpoch(int claimShard) {
        return Math.max(
                state.getHeader().getMinimumClaimEpochsOrDefault(claimShard, 0),
                appendedClaimFences.getOrDefault(claimShard, 0L));
    }

    private long openRequest(String router, Envelope request) {
        openRequests.put(++requestCount, new OpenRequest(router, request));
        openRequestBytes += request.getSerializedSize();
        return requestCount;
    }

    /** Invariant: every record that a reply reports, up to {@code position}, is committed. */
    private void completeRequest(long requestNumber, long position, Envelope.Builder reply) {
        long committedPosition = context.getLog().getCommittedPosition();
        checkState(
                position <= committedPosition,
                "A reply reports position=%s beyond committedPosition=%s",
                position,
                committedPosition);
        OpenRequest completed = requireNonNull(openRequests.remove(requestNumber));
        openRequestBytes -= completed.request().getSerializedSize();
        context.send(completed.router(), reply);
    }

    /** A payout that is known only from its receipt has the provider's echo, which may lack the metadata, or alter the name or the reference. */
    private static boolean matchesEcho(StoredPayoutOrBuilder existing, ByteString body) {
        if (existing.getEvidence().getForcedLedgerEpoch() == 0
                || existing.getBody().isEmpty()) {
            return false;
        }
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), body);
        PayoutRequest echo = Protos.parse(PayoutRequest.parser(), existing.getBody());
        return MaskedNumbers.matchesEcho(request, echo)
                && OriginTag.parse(existing.getEvidence().getOrigin())
                        .map(origin -> origin.matchesRequest(body))
                        .orElseGet(
                                () -> EchoedReferences.matchesReference(echo.getReference(), request.getReference()));
    }
}
