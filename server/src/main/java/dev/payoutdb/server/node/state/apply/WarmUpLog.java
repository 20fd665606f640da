package dev.payoutdb.server.node.state.apply;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.OutboxBatch;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.RecorderId;
import dev.payoutdb.server.node.state.ShardState;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * The log of an imaginary shard. The JVM discards compiled code at the first branch that it has never seen, so this log has each
 * common case: new and known accounts, pay runs, declined payouts, abandoned batches, receipts that come after
 * their payouts were written, and a failover, whose first commit changes the payouts of its gap.
 */
final class WarmUpLog {
    private static final int MAX_GROUP_SIZE_BITS = 8;
    private static final int ACCOUNT_COUNT = 10_000;
    private static final int OPEN_BATCH_COUNT = 38;

    /** The first batches get their receipts last, so the rules read their payouts from the store. */
    private static final int LATE_BATCH_COUNT = 8;

    /** One in so many payouts follows the failover. */
    private static final int FAILOVER_FRACTION = 8;

    private static final List<String> CURRENCIES = List.of("USD", "USD", "USD", "EUR", "JPY");
    private static final ByteString HASH = ByteString.copyFrom(new byte[17]);
    private static final ByteString BODY = ByteString.copyFrom(new byte[130]);

    private record OpenBatch(long position, List<String> keys) {}

    private final RandomGenerator random;
    private final RecordList.Builder records = RecordList.newBuilder();
    private final BodyList.Builder bodies = BodyList.newBuilder();
    private final Deque<LogChunk> chunks = new ArrayDeque<>();
    private final List<OpenBatch> openBatches = new ArrayList<>();
    private final int failoverAtPayoutCount;
    private long epoch;
    private long nextPosition = 1;
    private int remainingPayoutCount;

    WarmUpLog(RandomGenerator random, int payoutCount) {
        this.random = random;
        remainingPayoutCount = payoutCount;
        failoverAtPayoutCount = payoutCount / FAILOVER_FRACTION;
        startEpoch(PromotionCause.NEW_CLUSTER);
        signOffLedger();
    }

    /** The gap is the whole log so far. */
    private void startEpoch(PromotionCause cause) {
        epoch++;
        records.addRecordsBuilder()
                .getEpochStartBuilder()
                .setCause(cause)
                .setWholeThroughPosition(nextPosition - 1)
                .setRulesVersion(ShardState.RULES_VERSION)
                .getHistoryBuilder()
                .setId(2);
        closeChunk();
    }

    private void signOffLedger() {
        for (Step step : List.of(Step.PROMOTED, Step.RECONCILED, Step.SIGNED_OFF)) {
            records.addRecordsBuilder()
                    .getLedgerUpdateBuilder()
                    .setLedgerEpoch(epoch)
                    .setStep(step);
        }
        closeChunk();
    }

    /** Returns the next chunks, up to the one that reaches {@code maxBytes}, and none only at the end. */
    List<LogChunk> readChunks(int maxBytes) {
        List<LogChunk> page = new ArrayList<>();
        for (int byteCount = 0; byteCount < maxBytes && hasChunks(); ) {
            if (chunks.isEmpty()) {
                addChunks();
            }
            page.add(chunks.removeFirst());
            byteCount += page.getLast().getSerializedSize();
        }
        return page;
    }

    /** Returns whether {@code position} is the log's last. */
    boolean endsAt(long position) {
        return !hasChunks() && position == nextPosition - 1;
    }

    private boolean hasChunks() {
        return !chunks.isEmpty() || remainingPayoutCount > 0 || !openBatches.isEmpty();
    }

    private void addChunks() {
        if (epoch == 1 && remainingPayoutCount <= failoverAtPayoutCount) {
            startEpoch(PromotionCause.AUTOMATIC_FAILOVER);
            signOffLedger();
        }
        if (remainingPayoutCount > 0) {
            int payoutCount =
                    Math.min(remainingPayoutCount, 1 + random.nextInt(1 << random.nextInt(MAX_GROUP_SIZE_BITS)));
            remainingPayoutCount -= payoutCount;
            addBatch(addPayouts(payoutCount));
        }
        if (openBatches.size() > OPEN_BATCH_COUNT || remainingPayoutCount == 0) {
            int oldestIndex = remainingPayoutCount == 0 ? 0 : LATE_BATCH_COUNT;
            addOutcome(random.nextBoolean() ? openBatches.remove(oldestIndex) : openBatches.removeLast());
        }
        if (random.nextInt(50) == 0) {
            records.addRecordsBuilder().getReceiptLogProgressBuilder().setProvider("bank");
        }
        closeChunk();
    }

    private List<String> addPayouts(int payoutCount) {
        String payRunId = random.nextBoolean() ? "" : "run-" + random.nextInt(100);
        List<String> keys = new ArrayList<>();
        while (keys.size() < payoutCount) {
            String key = createKey();
            String accountId = "worker-" + random.nextInt(ACCOUNT_COUNT) + selectCollidingSuffix();
            keys.add(key);
            records.addRecordsBuilder()
                    .setClaim(KeyClaim.newBuilder().setIdempotencyKey(key).setAccountId(accountId));
            records.addRecordsBuilder()
                    .setPayout(PayoutEvidence.newBuilder()
                            .setIdempotencyKey(key)
                            .setAccountId(accountId)
                            .setAmountMinor(random.nextLong(1, 1_000_000))
                            .setCurrency(CURRENCIES.get(random.nextInt(CURRENCIES.size())))
                            .setRequestHash(HASH)
                            .setPaymentHash(HASH)
                            .setPayRunId(payRunId)
                            .setSubmittedBy("client")
                            .setSubmissionId(random.nextLong()));
            bodies.addBodies(BODY);
        }
        closeChunk();
        return keys;
    }

    private String createKey() {
        String key = new UUID(random.nextLong(), random.nextLong()).toString();
        return key.substring(0, key.length() - random.nextInt(Long.BYTES));
    }

    /** Both have the same hash code, as some of a real gap's keys have. */
    private String selectCollidingSuffix() {
        return random.nextBoolean() ? "Aa" : "BB";
    }

    /** A chunk that is read from the journal is a part of a larger array. */
    private ByteString selectRepresentation(ByteString bytes) {
        return random.nextBoolean() ? bytes : UnsafeByteOperations.unsafeWrap(bytes.toByteArray(), 0, bytes.size());
    }

    private void addBatch(List<String> keys) {
        openBatches.add(new OpenBatch(nextPosition + records.getRecordsCount(), keys));
        records.addRecordsBuilder()
                .setBatch(OutboxBatch.newBuilder()
                        .setGateway("gateway")
                        .setPull(PullId.newBuilder().setSequence(nextPosition))
                        .setSendDeadlineMs(1)
                        .setProvider("bank")
                        .addRecorders(RecorderId.newBuilder().setName("witness"))
                        .addAllIdempotencyKeys(keys));
    }

    private void addOutcome(OpenBatch batch) {
        BatchOutcome.Builder outcome = BatchOutcome.newBuilder().setBatchPosition(batch.position());
        if (random.nextInt(20) == 0) {
            records.addRecordsBuilder().setOutcome(outcome.setDisposition(BatchOutcome.Disposition.ABANDONED));
            addBatch(batch.keys());
            return;
        }
        for (String key : batch.keys()) {
            outcome.addReceiptsBuilder()
                    .setIdempotencyKey(key)
                    .setReceiptId("receipt-" + random.nextInt())
                    .setDeclined(random.nextInt(100) == 0);
        }
        records.addRecordsBuilder().setOutcome(outcome.setDisposition(BatchOutcome.Disposition.CLOSED));
    }

    private void closeChunk() {
        chunks.add(LogChunk.newBuilder()
                .setEpoch(epoch)
                .setFirstPosition(nextPosition)
                .setRecordCount(records.getRecordsCount())
                .setTimestampMs(nextPosition)
                .setEvidence(selectRepresentation(records.build().toByteString()))
                .setBodies(selectRepresentation(bodies.build().toByteString()))
                .build());
        nextPosition += records.getRecordsCount();
        records.clear();
        bodies.clear();
    }
}
