package dev.payoutdb.server.node.state.payout;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import com.google.protobuf.WireFormat;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.lifecycle.LifecycleCodec;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.node.state.store.MemoryLoads;
import dev.payoutdb.server.node.state.store.RecordStamp;
import dev.payoutdb.server.node.state.store.RowWriter;
import dev.payoutdb.server.node.state.store.StateLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A payout's row, which the rules read as a {@link StoredPayout}. The fields that every payout has are plain fields, and its evidence
 * and body stay in the bytes of the record or the stored row that they came from. Only a row with other fields has a message.
 * See journal/flat-rows.md.
 */
public final class PayoutRow extends ForwardingPayout implements RowWriter.Encodable {
    private static final StoredPayout NO_RARE_FIELDS = StoredPayout.getDefaultInstance();

    private static final byte[] NO_KEY = {};

    private ByteString evidenceBytes = ByteString.EMPTY;
    private ByteString body = ByteString.EMPTY;
    private PayoutState state = PayoutState.PAYOUT_STATE_UNSPECIFIED;
    private long commitEpoch;
    private long commitPosition;
    private long versionEpoch;
    private long version;
    private long createdAtMs;
    private long updatedAtMs;
    private String receiptId = "";
    private long batchPosition;
    private byte[] previousKey = NO_KEY;
    private long changePosition;
    private StoredPayout rareFields = NO_RARE_FIELDS;

    // Derived from the fields above on first use.
    private @Nullable PayoutEvidence evidence;
    private byte @Nullable [] keyBytes;
    private @Nullable PayoutLifecycle lifecycle;
    private @Nullable PayoutSummary summary;

    /** The stored row, until this object changes. */
    private byte @Nullable [] encoded;

    /** Whether the open generation has this object, so that its changes are written. */
    private boolean isOpen;

    private PayoutRow() {}

    /** Returns the row of a queued payout. {@code evidenceBytes} is the serialization of {@code evidence}. */
    public static PayoutRow createQueued(PayoutEvidence evidence, ByteString evidenceBytes, ByteString body) {
        PayoutRow row = new PayoutRow();
        row.evidence = evidence;
        row.evidenceBytes = evidenceBytes;
        row.body = body;
        row.state = PayoutLifecycle.QUEUED.getState();
        row.lifecycle = PayoutLifecycle.QUEUED;
        row.deriveFields();
        return row;
    }

    /** Takes ownership of {@code message}. */
    public static PayoutRow fromBuilder(StoredPayout.Builder message) {
        PayoutRow row = new PayoutRow();
        row.assignFields(message);
        return row;
    }

    /** Reads a serialized {@link StoredPayout} in place. {@code bytes} must not change afterward. */
    public static PayoutRow decodeRow(byte[] bytes) {
        PayoutRow row = new PayoutRow();
        CodedInputStream input = UnsafeByteOperations.unsafeWrap(bytes).newCodedInput();
        input.enableAliasing(true);
        try {
            for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
                if (!row.readCommonField(WireFormat.getTagFieldNumber(tag), input)) {
                    row.assignFields(StoredPayout.newBuilder().mergeFrom(bytes));
                    break;
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot decode a payout's row", e);
        }
        row.encoded = bytes;
        return row;
    }

    private boolean readCommonField(int fieldNumber, CodedInputStream input) throws IOException {
        switch (fieldNumber) {
            case StoredPayout.EVIDENCE_FIELD_NUMBER -> evidenceBytes = input.readBytes();
            case StoredPayout.BODY_FIELD_NUMBER -> body = input.readBytes();
            case StoredPayout.STATE_FIELD_NUMBER ->
                state = requireNonNull(PayoutState.forNumber(input.readEnum()), "A payout's row has an unknown state");
            case StoredPayout.COMMIT_EPOCH_FIELD_NUMBER -> commitEpoch = input.readUInt64();
            case StoredPayout.COMMIT_POSITION_FIELD_NUMBER -> commitPosition = input.readUInt64();
            case StoredPayout.VERSION_EPOCH_FIELD_NUMBER -> versionEpoch = input.readUInt64();
            case StoredPayout.VERSION_FIELD_NUMBER -> version = input.readUInt64();
            case StoredPayout.CREATED_AT_MS_FIELD_NUMBER -> createdAtMs = input.readInt64();
            case StoredPayout.UPDATED_AT_MS_FIELD_NUMBER -> updatedAtMs = input.readInt64();
            case StoredPayout.RECEIPT_ID_FIELD_NUMBER -> receiptId = input.readString();
            case StoredPayout.BATCH_POSITION_FIELD_NUMBER -> batchPosition = input.readUInt64();
            case StoredPayout.PREVIOUS_KEY_FIELD_NUMBER -> previousKey = input.readByteArray();
            case StoredPayout.CHANGE_POSITION_FIELD_NUMBER -> changePosition = input.readUInt64();
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Returns the bytes that Protobuf gives the {@link StoredPayout}. The caller must not change them. */
    @Override
    public byte[] encodeRow() {
        return encoded != null ? encoded : encodeRow(new RowWriter());
    }

    @Override
    public void writeRow(RowWriter writer) {
        if (hasRareFields()) {
            writer.writeRawBytes(toMessage().toByteArray());
            return;
        }
        writer.writeBytes(StoredPayout.EVIDENCE_FIELD_NUMBER, evidenceBytes);
        writer.writeBytes(StoredPayout.BODY_FIELD_NUMBER, body);
        writer.writeVarint(StoredPayout.STATE_FIELD_NUMBER, state.getNumber());
        writer.writeVarint(StoredPayout.COMMIT_EPOCH_FIELD_NUMBER, commitEpoch);
        writer.writeVarint(StoredPayout.COMMIT_POSITION_FIELD_NUMBER, commitPosition);
        writer.writeVarint(StoredPayout.VERSION_EPOCH_FIELD_NUMBER, versionEpoch);
        writer.writeVarint(StoredPayout.VERSION_FIELD_NUMBER, version);
        writer.writeVarint(StoredPayout.CREATED_AT_MS_FIELD_NUMBER, createdAtMs);
        writer.writeVarint(StoredPayout.UPDATED_AT_MS_FIELD_NUMBER, updatedAtMs);
        writer.writeString(StoredPayout.RECEIPT_ID_FIELD_NUMBER, receiptId);
        writer.writeVarint(StoredPayout.BATCH_POSITION_FIELD_NUMBER, batchPosition);
        writer.writeBytes(StoredPayout.PREVIOUS_KEY_FIELD_NUMBER, previousKey);
        writer.writeVarint(StoredPayout.CHANGE_POSITION_FIELD_NUMBER, changePosition);
    }

    @Override
    public StoredPayout toMessage() {
        return toBuilder().build();
    }

    private StoredPayout.Builder toBuilder() {
        return rareFields.toBuilder()
                .setEvidence(getEvidence())
                .setBody(body)
                .setState(state)
                .setCommitEpoch(commitEpoch)
                .setCommitPosition(commitPosition)
                .setVersionEpoch(versionEpoch)
                .setVersion(version)
                .setCreatedAtMs(createdAtMs)
                .setUpdatedAtMs(updatedAtMs)
                .setReceiptId(receiptId)
                .setBatchPosition(batchPosition)
                .setPreviousKey(getPreviousKey())
                .setChangePosition(changePosition);
    }

    /** Changes any fields. Like every change, it is only for the implementation of {@code ShardRows}, or before the row's insertion. */
    public void editFields(Consumer<StoredPayout.Builder> change) {
        StoredPayout.Builder message = toBuilder();
        change.accept(message);
        assignFields(message);
    }

    @SuppressWarnings("ReferenceEquality") // Only spares an unchanged evidence its serialization.
    private void assignFields(StoredPayout.Builder message) {
        if (message.getEvidence() != evidence) {
            evidence = message.getEvidence();
            evidenceBytes = evidence.toByteString();
        }
        body = message.getBody();
        state = message.getState();
        commitEpoch = message.getCommitEpoch();
        commitPosition = message.getCommitPosition();
        versionEpoch = message.getVersionEpoch();
        version = message.getVersion();
        createdAtMs = message.getCreatedAtMs();
        updatedAtMs = message.getUpdatedAtMs();
        receiptId = message.getReceiptId();
        batchPosition = message.getBatchPosition();
        previousKey = StateLayout.encodeString(message.getPreviousKey());
        changePosition = message.getChangePosition();
        rareFields = message.clone()
                .clearEvidence()
                .clearBody()
                .clearState()
                .clearCommitEpoch()
                .clearCommitPosition()
                .clearVersionEpoch()
                .clearVersion()
                .clearCreatedAtMs()
                .clearUpdatedAtMs()
                .clearReceiptId()
                .clearBatchPosition()
                .clearPreviousKey()
                .clearChangePosition()
                .build();
        rareFields = rareFields.getSerializedSize() == 0 ? NO_RARE_FIELDS : rareFields;
        lifecycle = null;
        summary = null;
    }

    /** Stores {@code next}. An ordinary payout's way from the outbox to its receipt builds no message. */
    public void setLifecycle(PayoutLifecycle next) {
        PayoutLifecycle current = getLifecycle();
        if (hasRareFields() || !LifecycleCodec.needsOnlyCommonFields(next)) {
            editFields(message -> LifecycleCodec.encode(current, next, message));
            return;
        }
        state = next.getState();
        batchPosition = next.send().getBatchPosition();
        receiptId = next.bank().getReceiptId();
        lifecycle = null;
    }

    /** Sets the fields that never change. {@code newPreviousKey} is in UTF-8. */
    public void setCommit(RecordStamp stamp, byte[] newPreviousKey) {
        commitEpoch = stamp.epoch();
        commitPosition = stamp.position();
        createdAtMs = stamp.timestampMs();
        previousKey = newPreviousKey;
    }

    public void setVersion(RecordStamp stamp) {
        versionEpoch = stamp.epoch();
        version = stamp.position();
        updatedAtMs = Math.max(updatedAtMs, stamp.timestampMs());
    }

    public void setChangePosition(long position) {
        changePosition = position;
    }

    /** Records that the open generation has this object, and returns whether that is new. It must precede any change of a stored row. */
    public boolean markOpen() {
        boolean wasOpen = isOpen;
        isOpen = true;
        encoded = null;
        return !wasOpen;
    }

    @Override
    public boolean prepareReuse() {
        isOpen = false;
        return true;
    }

    @SuppressWarnings("ReferenceEquality") // assignFields replaces an empty message with this one.
    public boolean hasRareFields() {
        return rareFields != NO_RARE_FIELDS;
    }

    @Override
    StoredPayout getRareFields() {
        return rareFields;
    }

    @Override
    public PayoutEvidence getEvidence() {
        if (evidence == null) {
            evidence = Protos.parse(PayoutEvidence.parser(), evidenceBytes);
        }
        return evidence;
    }

    /** Returns the idempotency key in UTF-8. The caller must not change the array. */
    public byte[] getKeyBytes() {
        if (keyBytes == null) {
            keyBytes = StateLayout.encodeString(getEvidence().getIdempotencyKey());
        }
        return keyBytes;
    }

    /** Derives now what a change will need, so that another thread can spare the event loop that work. */
    public void deriveFields() {
        keyBytes = getKeyBytes();
        // A string keeps its hash code.
        var _ = getEvidence().getIdempotencyKey().hashCode();
    }

    /** {@linkplain MemoryLoads Touches} what the rules read of {@code rows} for a change that has no version. */
    public static void touchFields(List<PayoutRow> rows) {
        long sum = 0;
        for (PayoutRow row : rows) {
            PayoutEvidence payout = row.getEvidence();
            sum += row.commitPosition
                    + payout.getAmountMinor()
                    + payout.getPayRunId().length();
        }
        MemoryLoads.keepResult(sum);
    }

    /** Touches what the rules read of {@code rows} for any change, and returns their accounts' IDs. */
    public static List<String> touchRows(List<PayoutRow> rows) {
        long sum = 0;
        for (PayoutRow row : rows) {
            sum += row.commitPosition + row.evidenceBytes.size() + row.body.size() + row.getKeyBytes().length;
        }
        List<String> accountIds = new ArrayList<>(rows.size());
        for (PayoutRow row : rows) {
            PayoutEvidence payout = row.getEvidence();
            sum += payout.getAmountMinor()
                    + payout.getIdempotencyKey().length()
                    + payout.getAccountId().length();
            accountIds.add(payout.getAccountId());
        }
        MemoryLoads.keepResult(sum);
        return accountIds;
    }

    /** Touches the bytes that encoding {@code rows} copies from their records. */
    public static void touchRecordBytes(List<PayoutRow> rows) {
        long sum = 0;
        for (PayoutRow row : rows) {
            sum += MemoryLoads.touchBytes(row.evidenceBytes)
                    + MemoryLoads.touchBytes(row.body)
                    + row.previousKey.length;
        }
        MemoryLoads.keepResult(sum);
    }

    public PayoutLifecycle getLifecycle() {
        if (lifecycle == null) {
            lifecycle = PayoutLifecycle.from(this);
        }
        return lifecycle;
    }

    public PayoutSummary getSummary() {
        if (!hasRareFields()) {
            assert PayoutSummary.getOrdinary(state).equals(PayoutSummary.create(this))
                    : "The summary of a row without rare fields depends on more than its state";
            return PayoutSummary.getOrdinary(state);
        }
        if (summary == null) {
            summary = PayoutSummary.create(this, getLifecycle());
        }
        return summary;
    }

    @Override
    public String getPreviousKey() {
        return StateLayout.decodeString(previousKey);
    }

    @Override
    public ByteString getBody() {
        return body;
    }

    @Override
    public PayoutState getState() {
        return state;
    }

    @Override
    public long getCommitEpoch() {
        return commitEpoch;
    }

    @Override
    public long getCommitPosition() {
        return commitPosition;
    }

    @Override
    public long getVersionEpoch() {
        return versionEpoch;
    }

    @Override
    public long getVersion() {
        return version;
    }

    @Override
    public long getCreatedAtMs() {
        return createdAtMs;
    }

    @Override
    public long getUpdatedAtMs() {
        return updatedAtMs;
    }

    @Override
    public long getBatchPosition() {
        return batchPosition;
    }

    @Override
    public long getChangePosition() {
        return changePosition;
    }

    @Override
    public String getReceiptId() {
        return receiptId;
    }
}
