package dev.payoutdb.server.node.state.transitions;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.KeyClaim;
import dev.payoutdb.core.proto.LogChunk;
import dev.payoutdb.core.proto.LogRecord;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.server.node.state.payout.PayoutRow;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/**
 * A chunk's records, which are read in place on any thread, and are applied once. A claim builds no message, and a payout only its
 * evidence, whose bytes it shares with the chunk.
 */
public record ParsedChunk(LogChunk chunk, List<Entry> entries, List<PayoutRow> newPayouts) {
    public sealed interface Entry {}

    public record Claim(String idempotencyKey, String accountId) implements Entry {}

    public record Payout(PayoutRow row) implements Entry {}

    /** {@code body} is empty unless {@code record} restores one. */
    public record Other(LogRecord record, ByteString body) implements Entry {}

    /** Reads the chunks of one thread. */
    public static final class Reader {
        private final EvidenceReader evidenceReader = new EvidenceReader();

        public ParsedChunk readChunk(LogChunk chunk) {
            CodedInputStream records = openAliasing(chunk.getEvidence());
            CodedInputStream bodies = openAliasing(chunk.getBodies());
            List<Entry> entries = new ArrayList<>(chunk.getRecordCount());
            List<PayoutRow> newPayouts = new ArrayList<>();
            try {
                while (records.readTag() != 0) {
                    Entry entry = readEntry(chunk, records, bodies);
                    entries.add(entry);
                    if (entry instanceof Payout(PayoutRow row)) {
                        newPayouts.add(row);
                    }
                }
            } catch (IOException e) {
                throw new UncheckedIOException(
                        "Cannot parse the chunk at first_position=" + chunk.getFirstPosition(), e);
            }
            return new ParsedChunk(chunk, entries, newPayouts);
        }

        private static CodedInputStream openAliasing(ByteString bytes) {
            CodedInputStream input = bytes.newCodedInput();
            input.enableAliasing(true);
            return input;
        }

        private Entry readEntry(LogChunk chunk, CodedInputStream records, CodedInputStream bodies) throws IOException {
            int byteCount = records.readRawVarint32();
            int start = records.getTotalBytesRead();
            int end = start + byteCount;
            int kindNumber = byteCount == 0 ? 0 : WireFormat.getTagFieldNumber(records.readTag());
            if (kindNumber != LogRecord.CLAIM_FIELD_NUMBER && kindNumber != LogRecord.PAYOUT_FIELD_NUMBER) {
                records.skipRawBytes(end - records.getTotalBytesRead());
                LogRecord record = LogRecord.parseFrom(chunk.getEvidence().substring(start, end));
                return new Other(record, record.hasRecoveredBody() ? readBody(chunk, bodies) : ByteString.EMPTY);
            }
            int outerLimit = records.pushLimit(records.readRawVarint32());
            Entry entry = kindNumber == LogRecord.CLAIM_FIELD_NUMBER
                    ? readClaim(records)
                    : readPayout(
                            records,
                            chunk.getEvidence().substring(records.getTotalBytesRead(), end),
                            readBody(chunk, bodies));
            records.popLimit(outerLimit);
            return entry;
        }

        private static Claim readClaim(CodedInputStream input) throws IOException {
            String idempotencyKey = "";
            String accountId = "";
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                switch (WireFormat.getTagFieldNumber(tag)) {
                    case KeyClaim.IDEMPOTENCY_KEY_FIELD_NUMBER -> idempotencyKey = input.readString();
                    case KeyClaim.ACCOUNT_ID_FIELD_NUMBER -> accountId = input.readString();
                    default -> input.skipField(tag);
                }
            }
            return new Claim(idempotencyKey, accountId);
        }

        private Payout readPayout(CodedInputStream input, ByteString evidenceBytes, ByteString body)
                throws IOException {
            PayoutEvidence evidence = evidenceReader.readEvidence(input, evidenceBytes);
            return new Payout(PayoutRow.createQueued(evidence, evidenceBytes, body));
        }

        private static ByteString readBody(LogChunk chunk, CodedInputStream bodies) throws IOException {
            if (chunk.getBodiesMissing()) {
                return ByteString.EMPTY;
            }
            bodies.readTag();
            return bodies.readBytes();
        }
    }
}
