package dev.payoutdb.server.node.state.transitions;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import dev.payoutdb.server.node.state.store.RecordStamp;
import java.io.IOException;
import java.io.UncheckedIOException;

/**
 * Reads a chunk's records in place, one at a time. A claim builds no message, and a payout only its evidence, whose bytes it shares
 * with the chunk. The caller reads each record with exactly one of the methods that fit its kind.
 */
final class ChunkReader {
    private final LogChunk chunk;
    private final CodedInputStream records;
    private final CodedInputStream bodies;
    private final EvidenceReader evidenceReader;
    private int recordStart;
    private int recordEnd;

    @FunctionalInterface
    interface ClaimConsumer {
        void acceptClaim(String idempotencyKey, String accountId, RecordStamp stamp);
    }

    ChunkReader(LogChunk chunk, EvidenceReader evidenceReader) {
        this.chunk = chunk;
        this.evidenceReader = evidenceReader;
        records = chunk.getEvidence().newCodedInput();
        records.enableAliasing(true);
        bodies = chunk.getBodies().newCodedInput();
        bodies.enableAliasing(true);
    }

    boolean hasRecord() throws IOException {
        return !records.isAtEnd();
    }

    /** Moves to the next record, and returns the number of its field in {@link LogRecord}, or 0 if it is empty. */
    int readKindNumber() throws IOException {
        records.readTag();
        int byteCount = records.readRawVarint32();
        recordStart = records.getTotalBytesRead();
        recordEnd = recordStart + byteCount;
        return byteCount == 0 ? 0 : WireFormat.getTagFieldNumber(records.readTag());
    }

    LogRecord readRecord() throws IOException {
        records.skipRawBytes(recordEnd - records.getTotalBytesRead());
        return LogRecord.parseFrom(chunk.getEvidence().substring(recordStart, recordEnd));
    }

    void readClaim(RecordStamp stamp, ClaimConsumer consumer) throws IOException {
        int outerLimit = records.pushLimit(records.readRawVarint32());
        String idempotencyKey = "";
        String accountId = "";
        for (int tag = records.readTag(); tag != 0; tag = records.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case KeyClaim.IDEMPOTENCY_KEY_FIELD_NUMBER -> idempotencyKey = records.readString();
                case KeyClaim.ACCOUNT_ID_FIELD_NUMBER -> accountId = records.readString();
                default -> records.skipField(tag);
            }
        }
        records.popLimit(outerLimit);
        consumer.acceptClaim(idempotencyKey, accountId, stamp);
    }

    /** Returns the row of a payout record, which takes the next body. */
    PayoutRow readPayout() throws IOException {
        int outerLimit = records.pushLimit(records.readRawVarint32());
        ByteString evidenceBytes = chunk.getEvidence().substring(records.getTotalBytesRead(), recordEnd);
        PayoutEvidence evidence = evidenceReader.readEvidence(records, evidenceBytes);
        records.popLimit(outerLimit);
        return PayoutRow.createQueued(evidence, evidenceBytes, readBody());
    }

    /** Returns the next body, which is empty if the chunk has the evidence alone. */
    ByteString readBody() {
        if (chunk.getBodiesMissing()) {
            return ByteString.EMPTY;
        }
        try {
            bodies.readTag();
            return bodies.readBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(
                    "The chunk at first_position=%d lacks a body".formatted(chunk.getFirstPosition()), e);
        }
    }
}
