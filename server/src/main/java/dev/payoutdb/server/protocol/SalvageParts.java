package dev.payoutdb.server.protocol;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.payout.PaymentHash;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.BodyList;
import dev.payoutdb.core.proto.ChunkPage;
import dev.payoutdb.core.proto.ChunkRead;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.RecordList;
import dev.payoutdb.core.proto.SalvagePage;
import dev.payoutdb.core.proto.SalvageRead;
import dev.payoutdb.storage.log.ShardLog;
import java.util.Iterator;
import java.util.List;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Answers a {@link SalvageRead}. Witnesses and nodes both serve it, and keep no state between two pages. */
public final class SalvageParts {
    /** Each page costs a round trip between regions, while the source's node stays out and the list is refused. */
    private static final int MIN_PAGE_BYTES = 4 << 10;

    /** One page is parsed and appended in one task of each event loop. */
    private static final int MAX_PAGE_BYTES = 256 << 10;

    /** The positions {@code (afterPosition, endPosition]} of a log or a state. {@code pageReader} gets the position to continue after. */
    public record Part(long id, long afterPosition, long endPosition, LongFunction<SalvagePage.Builder> pageReader) {}

    private SalvageParts() {}

    /** Returns the next page of the first of {@code parts} that {@code read} has not completed. */
    public static SalvagePage.Builder readPage(List<Part> parts, SalvageRead read) {
        for (Part part : parts) {
            if (part.afterPosition() < part.endPosition()
                    && !read.getCompletedPartIdsList().contains(part.id())) {
                long position =
                        Math.max(part.afterPosition(), part.id() == read.getPartId() ? read.getAfterPosition() : 0);
                SalvagePage.Builder page = part.pageReader().apply(position).setPartId(part.id());
                if (page.getThroughPosition() >= part.endPosition()) {
                    page.addItemsBuilder().setCompletedPartId(part.id());
                }
                return page;
            }
        }
        return SalvagePage.newBuilder();
    }

    /** Returns an ID that changes with {@code shape} and {@code variant}, and is never 0. */
    public static long computePartId(Message shape, long variant) {
        return Hashing.farmHashFingerprint64()
                        .newHasher()
                        .putBytes(Protos.serializeForHash(shape))
                        .putLong(variant)
                        .hash()
                        .asLong()
                | 1;
    }

    /** Returns the readable chunks of {@code log} after {@code afterPosition}. A repair makes them another part. */
    public static Part createLogPart(ShardLog log, long afterPosition, int pageBytes) {
        long endPosition = log.getEnd().getPosition();
        long startPosition = Math.max(afterPosition, log.getBase().getPosition());
        return new Part(
                computePartId(log.getSummary(), log.hasDamage() ? ~startPosition : startPosition),
                startPosition,
                endPosition,
                position -> {
                    ChunkRead read = ChunkRead.newBuilder()
                            .setContent(ChunkRead.Content.RECORDS)
                            .setSkipUnavailable(true)
                            .setAfterPosition(position)
                            .setEndPosition(endPosition)
                            .build();
                    ChunkPage chunks =
                            ChunkPages.readPage(log, read, Math.clamp(pageBytes, MIN_PAGE_BYTES, MAX_PAGE_BYTES));
                    SalvagePage.Builder page = SalvagePage.newBuilder().setThroughPosition(chunks.getThroughPosition());
                    chunks.getChunksList().forEach(chunk -> addChunk(chunk, page));
                    return page;
                });
    }

    private static void addChunk(LogChunk chunk, SalvagePage.Builder page) {
        Iterator<ByteString> storedBodies = Protos.parse(BodyList.parser(), chunk.getBodies())
                .getBodiesList()
                .iterator();
        Supplier<ByteString> bodies = chunk.getBodiesMissing() ? () -> ByteString.EMPTY : storedBodies::next;
        for (LogRecord record :
                Protos.parse(RecordList.parser(), chunk.getEvidence()).getRecordsList()) {
            if (record.hasPayout()) {
                addPayout(record.getPayout(), bodies.get(), chunk, page);
            } else if (record.hasRecoveredBody() && !chunk.getBodiesMissing()) {
                ByteString body = bodies.get();
                addPayout(deriveEvidence(body), body, chunk, page);
            } else if (record.hasSalvage() && !record.getSalvage().hasCompletedPartId()) {
                // The history that had salvaged these is lost in turn.
                page.addItems(record.getSalvage());
            } else if (record.getOperatorAction().hasCancelPayRunId()) {
                page.addItemsBuilder()
                        .setCancelledPayRunId(record.getOperatorAction().getCancelPayRunId());
            }
            listClosedKeys(record)
                    .filter(key -> !key.isEmpty())
                    .forEach(key -> page.addItemsBuilder().setClosedKey(key));
        }
    }

    private static void addPayout(PayoutEvidence evidence, ByteString body, LogChunk chunk, SalvagePage.Builder page) {
        page.addItemsBuilder()
                .getPayoutBuilder()
                .setEvidence(evidence)
                .setBody(body)
                .setCreatedAtMs(chunk.getTimestampMs());
    }

    private static PayoutEvidence deriveEvidence(ByteString body) {
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), body);
        return PayoutEvidence.newBuilder()
                .setIdempotencyKey(request.getIdempotencyKey())
                .setAccountId(request.getAccountId())
                .setAmountMinor(request.getAmountMinor())
                .setCurrency(request.getCurrency())
                .setRequestHash(RequestHash.compute(body))
                .setPaymentHash(PaymentHash.compute(request))
                .setReplaces(request.getReplaces())
                .build();
    }

    /** Returns the keys that {@code record} may have stopped or settled. Without the earlier state, its effect is unknown. */
    private static Stream<String> listClosedKeys(LogRecord record) {
        OperatorAction action = record.getOperatorAction();
        return switch (record.getKindCase()) {
            case PAYOUT -> Stream.of(record.getPayout().getReplaces());
            case OUTCOME ->
                Stream.concat(
                        record.getOutcome().getReceiptsList().stream().map(Receipt::getIdempotencyKey),
                        record.getOutcome().getConflictsList().stream().map(ConflictingReceipt::getIdempotencyKey));
            case PAYOUT_RETURN -> Stream.of(record.getPayoutReturn().getIdempotencyKey());
            case OPERATOR_ACTION ->
                Stream.of(
                        action.getCancelIdempotencyKey(),
                        action.getWriteOffIdempotencyKey(),
                        action.getResolve().getIdempotencyKey());
            default -> Stream.empty();
        };
    }
}
