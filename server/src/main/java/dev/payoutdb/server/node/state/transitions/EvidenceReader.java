package dev.payoutdb.server.node.state.transitions;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.server.node.state.store.CurrencyCodes;
import java.io.IOException;

/**
 * Parses consecutive payouts' evidence. Neighbors mostly have the same pay run and credential, and share those strings,
 * which spares each its allocation, its hash code and its comparisons.
 */
final class EvidenceReader {
    private static final class RepeatedString {
        private ByteString bytes = ByteString.EMPTY;
        private String value = "";

        String readValue(CodedInputStream input) throws IOException {
            ByteString next = input.readBytes();
            if (!next.equals(bytes)) {
                value = next.toStringUtf8();
                bytes = next;
            }
            return value;
        }
    }

    private final PayoutEvidence.Builder evidence = PayoutEvidence.newBuilder();
    private final RepeatedString payRunId = new RepeatedString();
    private final RepeatedString submittedBy = new RepeatedString();

    /** Reads {@code input} to its limit. {@code bytes} has the same content. */
    PayoutEvidence readEvidence(CodedInputStream input, ByteString bytes) throws IOException {
        evidence.clear();
        for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
            switch (WireFormat.getTagFieldNumber(tag)) {
                case PayoutEvidence.IDEMPOTENCY_KEY_FIELD_NUMBER -> evidence.setIdempotencyKey(input.readString());
                case PayoutEvidence.ACCOUNT_ID_FIELD_NUMBER -> evidence.setAccountId(input.readString());
                case PayoutEvidence.AMOUNT_MINOR_FIELD_NUMBER -> evidence.setAmountMinor(input.readUInt64());
                case PayoutEvidence.CURRENCY_FIELD_NUMBER -> evidence.setCurrency(CurrencyCodes.readCode(input));
                case PayoutEvidence.REQUEST_HASH_FIELD_NUMBER -> evidence.setRequestHash(input.readBytes());
                case PayoutEvidence.PAY_RUN_ID_FIELD_NUMBER -> evidence.setPayRunId(payRunId.readValue(input));
                case PayoutEvidence.PAYMENT_HASH_FIELD_NUMBER -> evidence.setPaymentHash(input.readBytes());
                case PayoutEvidence.SUBMITTED_BY_FIELD_NUMBER -> evidence.setSubmittedBy(submittedBy.readValue(input));
                case PayoutEvidence.SUBMISSION_ID_FIELD_NUMBER -> evidence.setSubmissionId(input.readFixed64());
                default -> {
                    input.skipRawBytes(input.getBytesUntilLimit());
                    return PayoutEvidence.parseFrom(bytes);
                }
            }
        }
        return evidence.build();
    }
}
