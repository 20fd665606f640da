package dev.payoutdb.testbed.bench.state;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.Epoch;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.BatchOutcome;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LedgerUpdate.Step;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogPoint;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PromotionCause;
import dev.payoutdb.core.proto.PullId;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.topology.Setting;
import dev.payoutdb.server.node.state.ShardState;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.LongStream;

/**
 * The log of a shard that pays every payout, in blocks that any thread can create.
 *
 * @param start the record after which the first block begins
 * @param hasRandomKeys whether keys are UUIDs, instead of a pay run's ID and a line number
 */
record SyntheticLog(LogPoint start, int accountCount, boolean hasRandomKeys) {
    static final int BLOCK_PAYOUT_COUNT = 1_000;

    private static final int CHUNK_PAYOUT_COUNT = 40;
    private static final int BATCH_PAYOUT_COUNT = 200;
    private static final int BATCH_COUNT = BLOCK_PAYOUT_COUNT / BATCH_PAYOUT_COUNT;
    static final int BLOCK_RECORD_COUNT = 2 * BLOCK_PAYOUT_COUNT + 2 * BATCH_COUNT;
    private static final int PAY_RUN_PAYOUT_COUNT = 25_000;

    /** The payouts are in no file. A home shard would import younger ones at its next start. */
    private static final long AGE_MS = 2 * Setting.DUPLICATE_WINDOW_MS.getMaximum();

    String formatKey(long index) {
        if (!hasRandomKeys) {
            return formatPayRunId(index) + "-" + index % PAY_RUN_PAYOUT_COUNT;
        }
        SplittableRandom random = new SplittableRandom(~index);
        return new UUID(random.nextLong(), random.nextLong()).toString();
    }

    private static String formatPayRunId(long index) {
        return "history" + index / PAY_RUN_PAYOUT_COUNT;
    }

    PayoutRequest createRequest(long index) {
        SplittableRandom random = new SplittableRandom(index);
        long account = index < accountCount ? index : random.nextInt(accountCount);
        return PayoutRequest.newBuilder()
                .setIdempotencyKey(formatKey(index))
                .setAccountId("w" + account)
                .setAmountMinor(random.nextLong(100, 1_000_000))
                .setCurrency("USD")
                .setDestination(Destination.newBuilder()
                        .setRoutingNumber("011000015")
                        .setAccountNumber(Long.toString(random.nextLong(100_000_000_000L, 1_000_000_000_000L)))
                        .setHolderName("Zoë Worker " + account))
                .setReference("Salary " + random.nextInt(1_000_000))
                .build();
    }

    /** Returns the first chunks of a shard, which select the current rules and permit batches. */
    static List<LogChunk> createEpochStart() {
        ChunkList chunks = new ChunkList(Epoch.of(Protos.createPoint(1, 0)), 1);
        chunks.records
                .addRecordsBuilder()
                .getEpochStartBuilder()
                .setCause(PromotionCause.NEW_CLUSTER)
                .setRulesVersion(ShardState.RULES_VERSION)
                .getHistoryBuilder()
                .setId(2);
        chunks.closeChunk();
        for (Step step : List.of(Step.PROMOTED, Step.RECONCILED, Step.SIGNED_OFF)) {
            chunks.records
                    .addRecordsBuilder()
                    .getLedgerUpdateBuilder()
                    .setLedgerEpoch(1)
                    .setStep(step);
        }
        chunks.closeChunk();
        return chunks.closed;
    }

    /** Returns the chunks of {@code records}, which have no bodies, after {@code end}. */
    static List<LogChunk> createChunks(LogPoint end, List<LogRecord> records) {
        ChunkList chunks = new ChunkList(Epoch.of(end), end.getPosition() + 1);
        chunks.records.addAllRecords(records);
        chunks.closeChunk();
        return chunks.closed;
    }

    List<LogChunk> createBlocks(long firstIndex, long endIndex) {
        return LongStream.range(firstIndex, endIndex)
                .mapToObj(this::createBlock)
                .flatMap(List::stream)
                .toList();
    }

    /** Returns the claims, payouts, batches and outcomes of {@link #BLOCK_PAYOUT_COUNT} payouts. */
    private List<LogChunk> createBlock(long blockIndex) {
        ChunkList chunks = new ChunkList(Epoch.of(start), start.getPosition() + 1 + blockIndex * BLOCK_RECORD_COUNT);
        long firstIndex = blockIndex * BLOCK_PAYOUT_COUNT;
        List<String> keys = new ArrayList<>();
        while (keys.size() < BLOCK_PAYOUT_COUNT) {
            long index = firstIndex + keys.size();
            PayoutRequest request = createRequest(index);
            keys.add(request.getIdempotencyKey());
            addPayout(chunks, request, formatPayRunId(index));
            if (keys.size() % CHUNK_PAYOUT_COUNT == 0) {
                chunks.closeChunk();
            }
        }
        long firstBatchPosition = chunks.nextPosition;
        for (List<String> members : Lists.partition(keys, BATCH_PAYOUT_COUNT)) {
            chunks.records
                    .addRecordsBuilder()
                    .getBatchBuilder()
                    .setGateway("gateway")
                    .setPull(PullId.newBuilder().setSequence(chunks.nextPosition))
                    .addAllIdempotencyKeys(members);
            chunks.closeChunk();
        }
        for (int batch = 0; batch < BATCH_COUNT; batch++) {
            BatchOutcome.Builder outcome = chunks.records
                    .addRecordsBuilder()
                    .getOutcomeBuilder()
                    .setBatchPosition(firstBatchPosition + batch)
                    .setDisposition(BatchOutcome.Disposition.CLOSED);
            for (int index = batch * BATCH_PAYOUT_COUNT; index < (batch + 1) * BATCH_PAYOUT_COUNT; index++) {
                outcome.addReceipts(Receipt.newBuilder()
                        .setIdempotencyKey(keys.get(index))
                        .setReceiptId("old_" + (firstIndex + index)));
            }
            chunks.closeChunk();
        }
        return chunks.closed;
    }

    private static void addPayout(ChunkList chunks, PayoutRequest request, String payRunId) {
        ByteString body = request.toByteString();
        chunks.bodies.addBodies(body);
        chunks.records
                .addRecords(LogRecord.newBuilder()
                        .setClaim(KeyClaim.newBuilder()
                                .setIdempotencyKey(request.getIdempotencyKey())
                                .setAccountId(request.getAccountId())))
                .addRecords(LogRecord.newBuilder()
                        .setPayout(PayoutEvidence.newBuilder()
                                .setIdempotencyKey(request.getIdempotencyKey())
                                .setAccountId(request.getAccountId())
                                .setAmountMinor(request.getAmountMinor())
                                .setCurrency(request.getCurrency())
                                .setRequestHash(RequestHash.compute(body))
                                .setPaymentHash(PaymentHash.compute(request))
                                .setPayRunId(payRunId)
                                .setSubmittedBy("client")));
    }

    private static final class ChunkList {
        final List<LogChunk> closed = new ArrayList<>();
        final RecordList.Builder records = RecordList.newBuilder();
        final BodyList.Builder bodies = BodyList.newBuilder();
        final Epoch epoch;
        long nextPosition;

        ChunkList(Epoch epoch, long firstPosition) {
            this.epoch = epoch;
            nextPosition = firstPosition;
        }

        void closeChunk() {
            closed.add(LogChunk.newBuilder()
                    .setEpoch(epoch.number())
                    .setEpochId(epoch.id())
                    .setFirstPosition(nextPosition)
                    .setRecordCount(records.getRecordsCount())
                    .setTimestampMs(System.currentTimeMillis() - AGE_MS)
                    .setEvidence(records.build().toByteString())
                    .setBodies(bodies.build().toByteString())
                    .build());
            nextPosition += records.getRecordsCount();
            records.clear();
            bodies.clear();
        }
    }
}
