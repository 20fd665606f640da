package dev.payoutdb.server.gateway;

import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.Refusal;
import dev.payoutdb.core.runtime.Environment;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.gateway.BankProvider.SubmitResult;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Timer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges handed-over batches into provider requests, stores their receipts and reports their outcomes. */
final class BatchSender {
    private static final Logger LOG = LoggerFactory.getLogger(BatchSender.class);

    /** How long a request that is not full lets reads go first. */
    private static final long MAX_YIELD_MS = 20;

    private static final long MAX_REQUEST_BYTES = 2 << 20;
    private static final long MAX_QUEUED_BYTES = 16 << 20;
    private static final long MAX_UNSETTLED_BYTES = 32 << 20;

    /** This many receipts are encoded on another thread. A stalled loop loses permits, and delays the next request. */
    private static final int MIN_BACKGROUND_RECEIPTS = 1_000;

    private static final long MAX_PREFETCH_WAIT_MS = 250;
    private static final long RATE_WINDOW_MS = 250;

    /** A slower provider may be queueing the requests, so that a second gateway would only put more payouts in flight. */
    private static final long MAX_SHARED_LATENCY_MS = 500;

    /** The gateway is impaired once this many requests in succession were not written. */
    private static final int MAX_CONSECUTIVE_UNWRITTEN = 3;

    /** A provider that has answered nothing for this long may be cut off from this gateway alone. */
    private static final long MIN_SILENCE_MS = 1_000;

    /** By this time the adapter has probed a silent provider, and is unready if it is cut off. */
    private static final long MAX_SILENCE_MS = 10_000;

    /** Requests that the bank does not let begin block the submissions for this long after the last one. */
    private static final long UNWRITTEN_BLOCK_MS = 2_000;

    /**
     * One submission.
     *
     * @param answerCount the sender's count when the request was sent
     * @param unwrittenCount its {@code consecutiveUnwrittenCount} at that time
     * @param sentAtMs no byte of it was written before this monotonic time
     */
    private record Request(
            List<Batch> members,
            CircuitBreaker.Admission admission,
            long byteCount,
            long answerCount,
            int unwrittenCount,
            long sentAtMs) {}

    /** What the gateway stores and reports of one written batch. */
    private record Outcome(Batch batch, ReceiptStore.EncodedReceipts stored, PullStatus report) {
        static Outcome create(Batch batch, List<Receipt> receipts) {
            return new Outcome(
                    batch,
                    ReceiptStore.EncodedReceipts.create(receipts),
                    PullStatus.newBuilder()
                            .setPull(batch.pull().id())
                            .setState(PullStatus.State.WRITTEN)
                            .addAllReceipts(ReceiptStore.stripBodies(receipts))
                            .build());
        }
    }

    private final Environment environment;
    private final BankProvider provider;
    private final BankProof proof;
    private final RequestLimiter limiter;
    private final ReceiptStore store;
    private final List<ShardPuller> pullers;
    private final WriteGrants grants;
    private final Deque<Batch> queue = new ArrayDeque<>();
    private final RateMeter sentPayouts = new RateMeter(RATE_WINDOW_MS);
    private final DistributionSummary requestSizes;
    private final Timer requestDurations;
    private final GatewayHealth health;
    private final ReceiptMarks marks = new ReceiptMarks();

    /** The send times of the unanswered requests, oldest first. */
    private final Deque<Long> sendTimesMs = new ArrayDeque<>();

    private CircuitBreaker breaker;
    private SubmissionMeter submissions = new SubmissionMeter();
    private long unwrittenUntilMs = Long.MIN_VALUE;
    private int queuedPayoutCount;
    private long queuedByteCount;
    private int inFlightRequestCount;

    private long unsettledByteCount;
    private int consecutiveUnwrittenCount;
    private Receipt lastAnsweredReceipt = Receipt.getDefaultInstance();
    private long lastAnsweredSentAtMs;
    private long newestAnsweredSentAtMs = Long.MIN_VALUE;
    private long answerCount;
    private long lastAnswerAtMs;

    BatchSender(
            Environment environment,
            BankProvider provider,
            BankProof proof,
            RequestLimiter limiter,
            ReceiptStore store,
            List<ShardPuller> pullers,
            WriteGrants grants,
            GatewayHealth health) {
        this.environment = environment;
        this.provider = provider;
        this.proof = proof;
        this.limiter = limiter;
        this.store = store;
        this.pullers = pullers;
        this.grants = grants;
        this.lastAnswerAtMs = environment.loop().monotonicMillis();
        this.breaker = new CircuitBreaker(lastAnswerAtMs);
        this.health = health;
        this.requestSizes = environment.metrics().summary("payoutdb.gateway.request.payouts");
        this.requestDurations = environment.metrics().timer("payoutdb.gateway.request.duration");
    }

    void enqueue(Batch batch) {
        queue.addLast(batch);
        queuedPayoutCount += batch.getPayoutCount();
        queuedByteCount += batch.getByteCount();
    }

    void checkTimeouts(long nowMs) {
        breaker.advanceTo(nowMs, getMaxInFlightPayouts());
    }

    /** Records whether submissions hang, cannot be written, or keep the circuit open. */
    void sampleSubmissions(long nowMs) {
        boolean isWindowFull = !hasCapacity();
        boolean isHanging = sendTimesMs.stream()
                .anyMatch(sentAtMs -> (isWindowFull || submissions.followsAcceptance(sentAtMs))
                        && nowMs >= submissions.getOverdueAtMs(sentAtMs));
        submissions.recordSample(isHanging || breaker.isFailing() || nowMs < unwrittenUntilMs, nowMs, getMinOutageMs());
    }

    private long getMinOutageMs() {
        return environment.getSetting(Setting.MIN_BANK_OUTAGE_MS);
    }

    SubmissionMeter getSubmissions() {
        return submissions;
    }

    private int getMaxInFlightPayouts() {
        return (int) environment.getSetting(Setting.MAX_IN_FLIGHT_PAYOUTS);
    }

    CircuitBreaker getBreaker() {
        return breaker;
    }

    /** Shares the breaker and the results of another sender to the same bank. It is called before the first request. */
    void continueSender(BatchSender predecessor) {
        breaker = predecessor.breaker;
        submissions = predecessor.submissions;
    }

    ReceiptMarks getMarks() {
        return marks;
    }

    String getLastAnsweredKey() {
        return lastAnsweredReceipt.getIdempotencyKey();
    }

    /** Returns the time since the newest answered request was sent, or 0 without one. */
    long getAnsweredRequestAgeMs(long nowMs) {
        return answerCount == 0 ? 0 : Math.max(0, nowMs - newestAnsweredSentAtMs);
    }

    /** Returns a receipt of the last answered request, if that was sent after the monotonic {@code timeMs}. */
    Optional<Receipt> findReceiptSentAfter(long timeMs) {
        return Optional.of(lastAnsweredReceipt)
                .filter(receipt -> !receipt.getReceiptId().isEmpty() && lastAnsweredSentAtMs > timeMs);
    }

    /** Returns whether a request is overdue, and none has been answered since it was sent. */
    boolean isProviderSilent(long nowMs) {
        return sendTimesMs.stream()
                .anyMatch(sentAtMs -> sentAtMs >= lastAnswerAtMs
                        && nowMs - sentAtMs >= MIN_SILENCE_MS
                        && nowMs - sentAtMs < MAX_SILENCE_MS);
    }

    /** Returns whether the provider answers promptly, so that it could probably take another gateway's requests too. */
    boolean isProviderResponsive(long nowMs) {
        return !breaker.isRecovering()
                && nowMs - lastAnswerAtMs <= MAX_PREFETCH_WAIT_MS
                && (hasCapacity() || getOldestRequestAgeMs(nowMs) <= MAX_PREFETCH_WAIT_MS);
    }

    /** Returns whether only {@code max_in_flight_payouts} delays the next batch, while the provider keeps answering in time. */
    boolean isLimitedByPayoutsInFlight(long nowMs) {
        return !queue.isEmpty()
                && queue.getFirst().getPayoutCount() > breaker.getFreeCount()
                && !breaker.isRecovering()
                && nowMs - lastAnswerAtMs <= MAX_PREFETCH_WAIT_MS
                && getOldestRequestAgeMs(nowMs) <= MAX_SHARED_LATENCY_MS;
    }

    long getOldestRequestAgeMs(long nowMs) {
        return sendTimesMs.isEmpty() ? 0 : nowMs - sendTimesMs.getFirst();
    }

    /** Returns the most payouts that a pull may ask for now, which may be 0. */
    int getMaxPullSize() {
        // While answers keep coming, batches may queue, so that a full window costs no round trip to a primary.
        boolean mayPrefetch = !breaker.isRecovering()
                && environment.loop().monotonicMillis() - lastAnswerAtMs <= MAX_PREFETCH_WAIT_MS;
        if ((!hasCapacity() && !mayPrefetch) || queuedByteCount >= MAX_QUEUED_BYTES) {
            return 0;
        }
        int maxPullSize = getMaxRequestSize();
        return mayPrefetch ? maxPullSize : Math.min(maxPullSize, breaker.getFreeCount());
    }

    private int getMaxRequestSize() {
        return Math.min(provider.getLimits().maxPayoutsPerRequest(), breaker.getMaxRequestSize());
    }

    private boolean hasCapacity() {
        return breaker.hasCapacity(queue.isEmpty() ? 1 : queue.getFirst().getPayoutCount())
                && unsettledByteCount < MAX_UNSETTLED_BYTES;
    }

    int getQueuedPayoutCount() {
        return queuedPayoutCount;
    }

    int getInFlightRequestCount() {
        return inFlightRequestCount;
    }

    double getSentPayoutsPerSecond(long nowMs) {
        return sentPayouts.getRatePerSecond(nowMs);
    }

    /** Returns whether there are batches that a request could take now. */
    boolean hasBatches() {
        return !queue.isEmpty() && grants.hasCapacity() && hasCapacity() && proof.permitsSubmission();
    }

    /** Returns the keys of the oldest queued batch, if there is one. */
    List<String> listNextKeys() {
        return queue.isEmpty() ? List.of() : queue.getFirst().readKeys();
    }

    /** Returns whether a request is full, or its oldest batch has waited long enough. */
    boolean isUrgent(long nowMs) {
        return hasBatches()
                && (queuedPayoutCount >= provider.getLimits().maxPayoutsPerRequest()
                        || nowMs - queue.getFirst().receivedAtMs() >= MAX_YIELD_MS);
    }

    /** Abandons and reports the queued batches that can no longer be sent. */
    void removeUnsendableBatches() {
        int requestSize = getMaxRequestSize();
        for (Iterator<Batch> batches = queue.iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            String reason;
            if (!getTable(batch).isQueued(batch.pull().getSequence())) {
                reason = "fenced";
            } else if (batch.pull().isExpired(environment.loop())) {
                reason = "deadline";
            } else if (requestSize == 0) {
                reason = "circuit_open";
            } else if (batch.getPayoutCount() > requestSize) {
                reason = "too_large";
            } else {
                continue;
            }
            batches.remove();
            queuedPayoutCount -= batch.getPayoutCount();
            queuedByteCount -= batch.getByteCount();
            reportAbandoned(batch, reason);
        }
    }

    /** Sends one request with the oldest batches that fit. A batch is never split. The caller has checked the permit. */
    void sendRequest() {
        removeUnsendableBatches();
        int requestSize = Math.min(getMaxRequestSize(), breaker.getFreeCount());
        long nowNanos = environment.loop().nanoTime();
        long timeoutNanos = Long.MAX_VALUE;
        List<Batch> members = new ArrayList<>();
        List<ByteString> bodies = new ArrayList<>();
        long byteCount = 0;
        for (Iterator<Batch> batches = queue.iterator();
                batches.hasNext() && bodies.size() < requestSize && byteCount < MAX_REQUEST_BYTES; ) {
            Batch batch = batches.next();
            if (bodies.size() + batch.getPayoutCount() <= requestSize
                    && !batch.pull().isExpired(environment.loop())
                    && (members.isEmpty() || (!batch.isIsolated() && batch.hasSameRecorders(members.getFirst())))
                    && getTable(batch).selectBatch(batch.pull().getSequence())) {
                batches.remove();
                members.add(batch);
                bodies.addAll(batch.bodies());
                timeoutNanos = Math.min(timeoutNanos, batch.pull().getRemainingNanos(environment.loop()));
                byteCount += batch.getByteCount();
                if (batch.isIsolated()) {
                    break;
                }
            }
        }
        if (members.isEmpty()) {
            return;
        }
        queuedPayoutCount -= bodies.size();
        queuedByteCount -= byteCount;
        unsettledByteCount += byteCount;
        inFlightRequestCount++;
        limiter.takePermit();
        long nowMs = environment.loop().monotonicMillis();
        sentPayouts.add(nowMs, bodies.size());
        sendTimesMs.addLast(nowMs);
        Request request = new Request(
                members, breaker.admitRequest(bodies.size()), byteCount, answerCount, consecutiveUnwrittenCount, nowMs);
        WriteGrants.Gate gate = grants.openGate(members);
        provider.submit(bodies, nowNanos + timeoutNanos, gate, result -> {
            sendTimesMs.removeFirstOccurrence(nowMs);
            breaker.releaseRequest(request.admission());
            requestDurations.record(environment.loop().nanoTime() - nowNanos, TimeUnit.NANOSECONDS);
            SubmitResult finalResult = gate.close(result);
            handleResult(request, finalResult, gate.isPermitted());
            boolean isUnwritten = finalResult instanceof SubmitResult.NotWritten;
            if (!isUnwritten) {
                unwrittenUntilMs = Long.MIN_VALUE;
            } else if (!gate.isWithheld()) {
                unwrittenUntilMs = environment.loop().monotonicMillis() + UNWRITTEN_BLOCK_MS;
            }
        });
        requestSizes.record(bodies.size());
    }

    private void handleResult(Request request, SubmitResult result, boolean mayBeWritten) {
        consecutiveUnwrittenCount = result instanceof SubmitResult.NotWritten ? consecutiveUnwrittenCount : 0;
        switch (result) {
            case SubmitResult.Answered(List<Receipt> receipts) -> {
                limiter.recordAnswer();
                if (completeBatches(request, receipts)) {
                    answerCount++;
                    lastAnswerAtMs = environment.loop().monotonicMillis();
                    breaker.recordAnswer(request.admission());
                    submissions.recordAcceptance(request.sentAtMs(), lastAnswerAtMs, getMinOutageMs());
                    lastAnsweredReceipt = receipts.getLast();
                    lastAnsweredSentAtMs = request.sentAtMs();
                    newestAnsweredSentAtMs = Math.max(newestAnsweredSentAtMs, request.sentAtMs());
                    marks.recordAnswer(
                            receipts,
                            environment.loop().currentTimeMillis() - (lastAnswerAtMs - request.sentAtMs()),
                            lastAnswerAtMs);

                } else {
                    recordFailure(request, "The keys of the reply's receipts are not those of the request");
                }
            }
            case SubmitResult.Throttled(long retryAfterMs) -> {
                limiter.recordThrottledSubmission(retryAfterMs);
                refuseBatches(request, mayBeWritten, "", "throttled");
            }
            case SubmitResult.Rejected rejected -> {
                LOG.warn(
                        "The provider rejected a request of {} payouts, starting with key={}: {}",
                        request.admission().payoutCount(),
                        request.members().getFirst().readKeys().getFirst(),
                        rejected.reason());
                handleRejection(request, rejected, mayBeWritten);
            }
            case SubmitResult.NotWritten(String reason) -> {
                LOG.info(
                        "A request of {} batches was not written: {}",
                        request.members().size(),
                        reason);
                recordUnwrittenRequest(request, reason);
                revokeBatches(request, "not_written");
            }
            case SubmitResult.Unknown(String reason) -> {
                recordFailure(request, reason);
                completeBatches(request, List.of());
            }
        }
    }

    private void recordFailure(Request request, String reason) {
        LOG.warn(
                "The outcome of a request of {} payouts is unknown: {}",
                request.admission().payoutCount(),
                reason);
        breaker.recordFailure(request.admission(), reason);
        submissions.recordFailure(request.sentAtMs());
    }

    /** Requests that were in flight together fail together, and count as one. */
    private void recordUnwrittenRequest(Request request, String reason) {
        if (request.unwrittenCount() == consecutiveUnwrittenCount
                && ++consecutiveUnwrittenCount >= MAX_CONSECUTIVE_UNWRITTEN) {
            health.recordImpairment("Its requests are not written (%s)".formatted(reason));
        }
    }

    /** Reports a refusal to the primaries, which verify it. The refusal of an unwritten request needs no verification.
     *
     * @param contentError the reply if it may concern one payout, and otherwise empty
     */
    private void refuseBatches(Request request, boolean mayBeWritten, String contentError, String reason) {
        if (contentError.isEmpty()) {
            submissions.recordRefusal(environment.loop().monotonicMillis());
        }
        if (!mayBeWritten) {
            revokeBatches(request, reason);
            return;
        }
        settleRequest(request);
        Refusal.Builder refusal = Refusal.newBuilder()
                .setLookupDelayMs(getLookupDelayMs())
                .setConcernsContent(!contentError.isEmpty())
                .setError(contentError)
                .setControlKey(getLastAnsweredKey())
                .setSharesRequest(request.members().size() > 1);
        provider.findReceiptLagBoundMs().ifPresent(refusal::setStatedLagBoundMs);

        for (Batch batch : request.members()) {
            countPayouts("abandoned_" + reason, batch.getPayoutCount());
            getTable(batch).refuseWrite(batch.pull().getSequence(), refusal.build());
            pullers.get(batch.pull().shard()).reportUnsentBatch(batch.pull().id());
        }
    }

    private long getLookupDelayMs() {
        return environment.getSetting(Setting.REFUSAL_LOOKUP_DELAY_MS);
    }

    /** A rejection of the content leaves nothing uncertain and may not concern other payouts, so it opens no circuit. */
    private void handleRejection(Request request, SubmitResult.Rejected rejected, boolean mayBeWritten) {
        if (rejected.mayConcernOnePayout() && mayBeWritten) {

            // Otherwise a rejected pay run would pass a recovering breaker one payout at a time.
            if (breaker.isRecovering() && !request.members().getFirst().isIsolated()) {
                breaker.recordAnswer(request.admission());
            }
        } else {
            environment.loop().schedule(mayBeWritten ? getLookupDelayMs() : 0, () -> {
                // While other requests are answered, the cause is in this request and not in the provider.
                if (answerCount == request.answerCount()) {
                    breaker.recordFailure(request.admission(), rejected.reason());
                }
            });
        }
        refuseBatches(request, mayBeWritten, rejected.mayConcernOnePayout() ? rejected.reason() : "", "rejected");
    }

    private void settleRequest(Request request) {
        inFlightRequestCount--;
        unsettledByteCount -= request.byteCount();
    }

    private void revokeBatches(Request request, String reason) {
        settleRequest(request);
        for (Batch batch : request.members()) {
            getTable(batch).revokeWrite(batch.pull().getSequence());
            reportAbandoned(batch, reason);
        }
    }

    /** Returns whether {@code receipts} have exactly the keys of {@code request}. */
    private boolean completeBatches(Request request, List<Receipt> receipts) {
        List<List<Receipt>> receiptsByMember = new ArrayList<>();
        Map<String, List<Receipt>> receiptsByKey = HashMap.newHashMap(receipts.size());
        for (Receipt receipt : receipts) {
            receiptsByKey
                    .computeIfAbsent(receipt.getIdempotencyKey(), _ -> new ArrayList<>(1))
                    .add(receipt);
        }
        int missingCount = 0;
        int payoutCount = 0;
        for (Batch batch : request.members()) {
            List<Receipt> batchReceipts = new ArrayList<>(batch.getPayoutCount());
            for (String key : batch.readKeys()) {
                List<Receipt> matches = receiptsByKey.remove(key);
                if (matches == null) {
                    missingCount++;
                } else {
                    batchReceipts.addAll(matches);
                }
            }
            payoutCount += batch.getPayoutCount();
            receiptsByMember.add(batchReceipts);
        }
        List<Outcome> outcomes = new ArrayList<>();
        Runnable encode = () -> Streams.zip(request.members().stream(), receiptsByMember.stream(), Outcome::create)
                .forEach(outcomes::add);
        if (receipts.size() < MIN_BACKGROUND_RECEIPTS) {
            encode.run();
            reportOutcomes(request, outcomes);
        } else {
            environment.loop().executeBlocking(encode, () -> reportOutcomes(request, outcomes));
        }
        countPayouts("receipt", payoutCount - missingCount);
        countPayouts("no_receipt", missingCount);
        if (!receiptsByKey.isEmpty()) {
            LOG.error("The provider returned receipts for {} keys that the request lacked", receiptsByKey.size());
        }
        return missingCount == 0 && receiptsByKey.isEmpty();
    }

    private void reportOutcomes(Request request, List<Outcome> outcomes) {
        settleRequest(request);
        for (Outcome outcome : outcomes) {
            Batch batch = outcome.batch();
            store.putReceipts(batch, outcome.stored());
            getTable(batch).completeWrite(batch.pull().getSequence());
            pullers.get(batch.pull().shard()).sendReport(outcome.report());
        }
    }

    private void reportAbandoned(Batch batch, String reason) {
        countPayouts("abandoned_" + reason, batch.getPayoutCount());
        pullers.get(batch.pull().shard()).reportUnsentBatch(batch.pull().id());
    }

    private void countPayouts(String outcome, int payoutCount) {
        environment
                .metrics()
                .counter("payoutdb.gateway.payouts", "outcome", outcome)
                .increment(payoutCount);
    }

    private PullTable getTable(Batch batch) {
        return pullers.get(batch.pull().shard()).getTable();
    }
}
