package dev.payoutdb.server.router;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A serialized {@link StoredPayout} whose common fields are read in place. Parsing it into messages would cost a router more
 * than writing its JSON. A row with any other field is also parsed whole. See journal/encoded-payouts.md.
 */
public final class EncodedPayout {
    /** A string field, as UTF-8 within a row. */
    @SuppressWarnings("ArrayRecordComponent") // A view of a row, which is never compared.
    public record Text(byte[] bytes, int offset, int length) {
        private static final Text EMPTY = new Text(new byte[0], 0, 0);

        public boolean isEmpty() {
            return length == 0;
        }

        /** Writes the text as an escaped JSON string. {@code json} must write bytes. */
        public void writeTo(JsonGenerator json) throws IOException {
            json.writeUTF8String(bytes, offset, length);
        }

        @Override
        public String toString() {
            return isEmpty() ? "" : new String(bytes, offset, length, StandardCharsets.UTF_8);
        }
    }

    private static final int HAS_RECEIPT = 1;
    private static final int HAS_BATCH = 2;
    private static final int STATE_SHIFT = 2;

    /** The results of {@link #getDetails} for ordinary rows, by their state and the two flags above. */
    private static final StoredPayout[] ORDINARY_DETAILS = IntStream.range(
                    0, (PayoutState.SUBMITTED_VALUE + 1) << STATE_SHIFT)
            .mapToObj(index -> StoredPayout.newBuilder()
                    .setStateValue(index >> STATE_SHIFT)
                    .setReceiptId((index & HAS_RECEIPT) == 0 ? "" : "present")
                    .setBatchPosition((index & HAS_BATCH) == 0 ? 0 : 1)
                    .build())
            .toArray(StoredPayout[]::new);

    private final byte[] bytes;
    private boolean hasRareFields;
    private int stateNumber;
    private boolean hasBatch;
    private long commitEpoch;
    private long commitPosition;
    private long versionEpoch;
    private long version;
    private long createdAtMs;
    private long updatedAtMs;
    private Text receiptId = Text.EMPTY;
    private Text previousKey = Text.EMPTY;

    private Text idempotencyKey = Text.EMPTY;
    private String accountId = "";
    private long amountMinor;
    private Text currency = Text.EMPTY;
    private Text payRunId = Text.EMPTY;
    private Text submittedBy = Text.EMPTY;
    private long submissionId;

    private int bodySize;
    private Text routingNumber = Text.EMPTY;
    private Text accountNumber = Text.EMPTY;
    private Text holderName = Text.EMPTY;
    private Text accountType = Text.EMPTY;
    private @Nullable Text reference;
    private boolean hasOtherOptionalFields;
    private int optionalFieldsOffset;
    private int optionalFieldsLength;

    private EncodedPayout(byte[] bytes) {
        this.bytes = bytes;
        try {
            readRow(CodedInputStream.newInstance(bytes));
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode a payout of %d bytes".formatted(bytes.length), e);
        }
    }

    public static EncodedPayout decode(ByteString row) {
        return new EncodedPayout(row.toByteArray());
    }

    public static EncodedPayout encode(StoredPayout payout) {
        return new EncodedPayout(payout.toByteArray());
    }

    private void readRow(CodedInputStream input) throws IOException {
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case StoredPayout.EVIDENCE_FIELD_NUMBER -> readEvidence(input);
                case StoredPayout.BODY_FIELD_NUMBER -> readBody(input);
                case StoredPayout.STATE_FIELD_NUMBER -> stateNumber = input.readEnum();
                case StoredPayout.COMMIT_EPOCH_FIELD_NUMBER -> commitEpoch = input.readUInt64();
                case StoredPayout.COMMIT_POSITION_FIELD_NUMBER -> commitPosition = input.readUInt64();
                case StoredPayout.VERSION_EPOCH_FIELD_NUMBER -> versionEpoch = input.readUInt64();
                case StoredPayout.VERSION_FIELD_NUMBER -> version = input.readUInt64();
                case StoredPayout.CREATED_AT_MS_FIELD_NUMBER -> createdAtMs = input.readInt64();
                case StoredPayout.UPDATED_AT_MS_FIELD_NUMBER -> updatedAtMs = input.readInt64();
                case StoredPayout.RECEIPT_ID_FIELD_NUMBER -> receiptId = readText(input);
                case StoredPayout.BATCH_POSITION_FIELD_NUMBER -> hasBatch = input.readUInt64() != 0;
                case StoredPayout.PREVIOUS_KEY_FIELD_NUMBER -> previousKey = readText(input);
                case StoredPayout.CHANGE_POSITION_FIELD_NUMBER -> input.skipField(tag);
                default -> skipRareField(input, tag);
            }
        }
    }

    private void readEvidence(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case PayoutEvidence.IDEMPOTENCY_KEY_FIELD_NUMBER -> idempotencyKey = readText(input);
                case PayoutEvidence.ACCOUNT_ID_FIELD_NUMBER -> accountId = input.readString();
                case PayoutEvidence.AMOUNT_MINOR_FIELD_NUMBER -> amountMinor = input.readUInt64();
                case PayoutEvidence.CURRENCY_FIELD_NUMBER -> currency = readText(input);
                case PayoutEvidence.PAY_RUN_ID_FIELD_NUMBER -> payRunId = readText(input);
                case PayoutEvidence.SUBMITTED_BY_FIELD_NUMBER -> submittedBy = readText(input);
                case PayoutEvidence.SUBMISSION_ID_FIELD_NUMBER -> submissionId = input.readFixed64();
                case PayoutEvidence.REQUEST_HASH_FIELD_NUMBER, PayoutEvidence.PAYMENT_HASH_FIELD_NUMBER ->
                    input.skipField(tag);
                default -> skipRareField(input, tag);
            }
        }
        input.popLimit(outerLimit);
    }

    /** A body is canonical, so its optional fields follow the destination. */
    private void readBody(CodedInputStream input) throws IOException {
        bodySize = input.readRawVarint32();
        int outerLimit = input.pushLimit(bodySize);
        while (!input.isAtEnd()) {
            int offset = input.getTotalBytesRead();
            int tag = input.readTag();
            int fieldNumber = WireFormat.getTagFieldNumber(tag);
            if (fieldNumber < PayoutRequest.DESTINATION_FIELD_NUMBER) {
                input.skipField(tag);
            } else if (fieldNumber == PayoutRequest.DESTINATION_FIELD_NUMBER) {
                readDestination(input);
            } else {
                reference = fieldNumber == PayoutRequest.REFERENCE_FIELD_NUMBER ? readText(input) : null;
                hasOtherOptionalFields |= reference == null || !input.isAtEnd();
                input.skipRawBytes(input.getBytesUntilLimit());
                optionalFieldsOffset = offset;
                optionalFieldsLength = input.getTotalBytesRead() - offset;
            }
        }
        input.popLimit(outerLimit);
    }

    private void readDestination(CodedInputStream input) throws IOException {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case Destination.ROUTING_NUMBER_FIELD_NUMBER -> routingNumber = readText(input);
                case Destination.ACCOUNT_NUMBER_FIELD_NUMBER -> accountNumber = readText(input);
                case Destination.HOLDER_NAME_FIELD_NUMBER -> holderName = readText(input);
                case Destination.ACCOUNT_TYPE_FIELD_NUMBER -> {
                    hasOtherOptionalFields = true;
                    accountType = readText(input);
                }
                default -> {
                    hasOtherOptionalFields = true;
                    input.skipField(tag);
                }
            }
        }
        input.popLimit(outerLimit);
    }

    private Text readText(CodedInputStream input) throws IOException {
        int length = input.readRawVarint32();
        Text text = new Text(bytes, input.getTotalBytesRead(), length);
        input.skipRawBytes(length);
        return text;
    }

    private void skipRareField(CodedInputStream input, int tag) throws IOException {
        hasRareFields = true;
        input.skipField(tag);
    }

    /** Parses the whole row. */
    public StoredPayout toMessage() {
        return Protos.parse(StoredPayout.parser(), bytes);
    }

    /**
     * Returns a message with the state, and with every field that has no accessor here, except the hashes and the change position. Of the
     * receipt's ID and the batch's position it shows only whether they are set, which is all that the lifecycle's status depends on.
     */
    public StoredPayout getDetails() {
        StoredPayout ordinary = findOrdinaryDetails();
        return ordinary == null ? toMessage() : ordinary;
    }

    /** Returns the details of a row without rare fields, which are one of a few instances. */
    public @Nullable StoredPayout findOrdinaryDetails() {
        int index = (stateNumber << STATE_SHIFT) | (receiptId.isEmpty() ? 0 : HAS_RECEIPT) | (hasBatch ? HAS_BATCH : 0);
        return hasRareFields || index >= ORDINARY_DETAILS.length ? null : ORDINARY_DETAILS[index];
    }

    /** Returns whether the row has a body whose only optional field, if any, is the reference. */
    public boolean hasOrdinaryBody() {
        return bodySize > 0 && !hasOtherOptionalFields;
    }

    public @Nullable Text findReference() {
        return reference;
    }

    /** Returns a request with only those fields of the body that follow its destination. */
    public PayoutRequest parseOptionalFields() throws IOException {
        return optionalFieldsLength == 0
                ? PayoutRequest.getDefaultInstance()
                : PayoutRequest.parser().parseFrom(bytes, optionalFieldsOffset, optionalFieldsLength);
    }

    public long getCommitEpoch() {
        return commitEpoch;
    }

    public long getCommitPosition() {
        return commitPosition;
    }

    public long getVersionEpoch() {
        return versionEpoch;
    }

    public long getVersion() {
        return version;
    }

    public long getCreatedAtMs() {
        return createdAtMs;
    }

    public long getUpdatedAtMs() {
        return updatedAtMs;
    }

    public long getAmountMinor() {
        return amountMinor;
    }

    public long getSubmissionId() {
        return submissionId;
    }

    public int getBodySize() {
        return bodySize;
    }

    public String getAccountId() {
        return accountId;
    }

    public Text getCurrency() {
        return currency;
    }

    public Text getSubmittedBy() {
        return submittedBy;
    }

    public Text getReceiptId() {
        return receiptId;
    }

    public Text getRoutingNumber() {
        return routingNumber;
    }

    public Text getAccountType() {
        return accountType;
    }

    public Text getHolderName() {
        return holderName;
    }

    public String getIdempotencyKey() {
        return idempotencyKey.toString();
    }

    public String getPreviousKey() {
        return previousKey.toString();
    }

    public String getPayRunId() {
        return payRunId.toString();
    }

    public String getAccountNumber() {
        return accountNumber.toString();
    }
}
