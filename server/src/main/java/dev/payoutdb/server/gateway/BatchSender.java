package dev.payoutdb.server.gateway;

import com.google.protobuf.ByteString;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PullStatus;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.runtime.Environment;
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
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Merges handed-over batches into provider requests, stores their receipts and reports their outcomes. */
final class BatchSender {
    private static final Logger LOG = LoggerFactory.getLogger(BatchSender.class);

    /** How long a request that is not full lets reads go first. */
    private static final long MAX_YIELD_MS = 20;
    /** Each failed request can leave its payouts uncertain, so a run of failures slows the sending down. */
    private static final int FAILURES_BEFORE_BACKOFF = 3;

    private static final long MIN_BACKOFF_MS = 50;
    private static final int MAX_BACKOFF_DOUBLINGS = 5;
    private static final long RATE_WINDOW_MS = 250;

    private final Environment environment;
    private final BankProvider provider;
    private final RequestLimiter limiter;
    private final ReceiptStore store;
    private final List<ShardPuller> pullers;
    private final WriteGrants grants;
    private final Deque<Batch> queue = new ArrayDeque<>();
    private final RateMeter sentPayouts = new RateMeter(RATE_WINDOW_MS);
    private final DistributionSummary requestSizes;
    private final Timer requestDurations;
    private int queuedPayoutCount;
    private int inFlightRequestCount;
    private int consecutiveFailureCount;

    BatchSender(
            Environment environment,
            BankProvider provider,
            RequestLimiter limiter,
            ReceiptStore store,
            List<ShardPuller> pullers,
            WriteGrants grants) {
        this.environment = environment;
        this.provider = provider;
        this.limiter = limiter;
        this.store = store;
        this.pullers = pullers;
        this.grants = grants;
        this.requestSizes = environment.metrics().summary("payoutdb.gateway.request.payouts");
        this.requestDurations = environment.metrics().timer("payoutdb.gateway.request.duration");
    }

    void enqueue(Batch batch) {
        queue.addLast(batch);
        queuedPayoutCount += batch.getPayoutCount();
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
        return !queue.isEmpty() && grants.hasCapacity();
    }

    /** Returns whether a request is full, or its oldest batch has waited long enough. */
    boolean isUrgent(long nowMs) {
        return hasBatches()
                && (queuedPayoutCount >= provider.getLimits().maxPayoutsPerRequest()
                        || nowMs - queue.getFirst().receivedAtMs() >= MAX_YIELD_MS);
    }

    /** Abandons and reports the queued batches that can no longer be sent. */
    void removeUnsendableBatches() {
        long nowNanos = environment.loop().nanoTime();
        int requestSize = provider.getLimits().maxPayoutsPerRequest();
        for (Iterator<Batch> batches = queue.iterator(); batches.hasNext(); ) {
            Batch batch = batches.next();
            String reason;
            if (!getTable(batch).isQueued(batch.pull().getSequence())) {
                reason = "fenced";
            } else if (batch.pull().isExpired(nowNanos)) {
                reason = "deadline";
            } else if (batch.getPayoutCount() > requestSize) {
                reason = "too_large";
            } else {
                continue;
            }
            batches.remove();
            queuedPayoutCount -= batch.getPayoutCount();
            reportAbandoned(batch, reason);
        }
    }

    /** Sends one request with the oldest batches that fit. A batch is never split. The caller has checked the permit. */
    void sendRequest() {
        removeUnsendableBatches();
        int requestSize = provider.getLimits().maxPayoutsPerRequest();
        long nowNanos = environment.loop().nanoTime();
        long timeoutNanos = Long.MAX_VALUE;
        List<Batch> members = new ArrayList<>();
        List<ByteString> bodies = new ArrayList<>();
        for (Iterator<Batch> batches = queue.iterator(); batches.hasNext() && bodies.size() < requestSize; ) {
            Batch batch = batches.next();
            if (bodies.size() + batch.getPayoutCount() <= requestSize
                    && !batch.pull().isExpired(nowNanos)
                    && (members.isEmpty() || batch.hasSameRecorders(members.getFirst()))
                    && getTable(batch).selectBatch(batch.pull().getSequence())) {
                batches.remove();
                members.add(batch);
                bodies.addAll(batch.bodies());
                timeoutNanos = Math.min(timeoutNanos, batch.pull().deadlineNanos() - nowNanos);
            }
        }
        if (members.isEmpty()) {
            return;
        }
        queuedPayoutCount -= bodies.size();
        inFlightRequestCount++;
        limiter.takePermit();
        sentPayouts.add(environment.loop().monotonicMillis(), bodies.size());
        WriteGrants.Gate gate = grants.openGate(members);
        provider.submit(bodies, nowNanos + timeoutNanos, gate, result -> {
            inFlightRequestCount--;
            requestDurations.record(environment.loop().nanoTime() - nowNanos, TimeUnit.NANOSECONDS);
            handleResult(members, gate.close(result));
        });
        requestSizes.record(bodies.size());
    }

    private void handleResult(List<Batch> members, SubmitResult result) {
        switch (result) {
            case SubmitResult.Answered(List<Receipt> receipts) -> {
                consecutiveFailureCount = 0;
                completeBatches(members, receipts);
            }
            case SubmitResult.Throttled(long retryAfterMs) -> {
                limiter.recordThrottle(retryAfterMs);
                revokeBatches(members, "throttled");
            }
            case SubmitResult.NotWritten(String reason) -> {
                LOG.info("A request of {} batches was not written: {}", members.size(), reason);
                revokeBatches(members, "not_written");
            }
            case SubmitResult.Unknown(String reason) -> {
                LOG.warn("The outcome of a request of {} batches is unknown: {}", members.size(), reason);
                int excessFailureCount = ++consecutiveFailureCount - FAILURES_BEFORE_BACKOFF;
                if (excessFailureCount >= 0) {
                    limiter.pause(MIN_BACKOFF_MS << Math.min(excessFailureCount, MAX_BACKOFF_DOUBLINGS));
                }
                completeBatches(members, List.of());
            }
        }
    }

    private void revokeBatches(List<Batch> members, String reason) {
        for (Batch batch : members) {
            getTable(batch).revokeWrite(batch.pull().getSequence());
            reportAbandoned(batch, reason);
        }
    }

    private void completeBatches(List<Batch> members, List<Receipt> receipts) {
        Map<String, List<Receipt>> receiptsByKey = HashMap.newHashMap(receipts.size());
        for (Receipt receipt : receipts) {
            receiptsByKey
                    .computeIfAbsent(receipt.getIdempotencyKey(), _ -> new ArrayList<>(1))
                    .add(receipt);
        }
        int missingCount = 0;
        int payoutCount = 0;
        for (Batch batch : members) {
            List<Receipt> batchReceipts = new ArrayList<>(batch.getPayoutCount());
            for (ByteString body : batch.bodies()) {
                List<Receipt> matches = receiptsByKey.remove(
                        Protos.parse(PayoutRequest.parser(), body).getIdempotencyKey());
                if (matches == null) {
                    missingCount++;
                } else {
                    batchReceipts.addAll(matches);
                }
            }
            payoutCount += batch.getPayoutCount();
            List<Receipt> summaries = ReceiptStore.stripBodies(batchReceipts);
            store.putReceipts(batch, batchReceipts, summaries);
            getTable(batch).completeWrite(batch.pull().getSequence());
            pullers.get(batch.pull().shard())
                    .sendReport(PullStatus.newBuilder()
                            .setPull(batch.pull().id())
                            .setState(PullStatus.State.WRITTEN)
                            .addAllReceipts(summaries)
                            .build());
        }
        countPayouts("receipt", payoutCount - missingCount);
        countPayouts("no_receipt", missingCount);
        if (!receiptsByKey.isEmpty()) {
            LOG.error("The provider returned receipts for {} keys that the request lacked", receiptsByKey.size());
        }
    }

    private void reportAbandoned(Batch batch, String reason) {
        countPayouts("abandoned_" + reason, batch.getPayoutCount());
        ShardPuller puller = pullers.get(batch.pull().shard());
        puller.sendReport(PullStatus.newBuilder()
                .setPull(batch.pull().id())
                .setState(puller.attest(batch.pull().getSequence()))
                .build());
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
