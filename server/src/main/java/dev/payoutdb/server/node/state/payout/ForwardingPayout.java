package dev.payoutdb.server.node.state.payout;

import com.google.protobuf.ByteString;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Descriptors.OneofDescriptor;
import com.google.protobuf.Message;
import com.google.protobuf.UnknownFieldSet;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.AttributionOrBuilder;
import dev.payoutdb.core.proto.BankDetails;
import dev.payoutdb.core.proto.BankDetailsOrBuilder;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.ConflictingReceiptOrBuilder;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.Isolation;
import dev.payoutdb.core.proto.IsolationOrBuilder;
import dev.payoutdb.core.proto.LedgerMembership;
import dev.payoutdb.core.proto.LedgerMembershipOrBuilder;
import dev.payoutdb.core.proto.PayoutAction;
import dev.payoutdb.core.proto.PayoutEvidenceOrBuilder;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.RejectionOrBuilder;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.core.proto.StoredReturn;
import dev.payoutdb.core.proto.StoredReturnOrBuilder;
import java.util.List;
import java.util.Map;

/** The accessors that a {@link PayoutRow} only forwards to a message. A new field of {@link StoredPayout} belongs here. */
abstract class ForwardingPayout implements StoredPayoutOrBuilder {
    /** Returns a message with the fields that an ordinary payout lacks. */
    abstract StoredPayout getRareFields();

    /** Returns an immutable copy with all fields. */
    public abstract StoredPayout toMessage();

    @Override
    public boolean hasEvidence() {
        return toMessage().hasEvidence();
    }

    @Override
    public PayoutEvidenceOrBuilder getEvidenceOrBuilder() {
        return toMessage().getEvidenceOrBuilder();
    }

    @Override
    public int getStateValue() {
        return toMessage().getStateValue();
    }

    @Override
    public ByteString getReceiptIdBytes() {
        return toMessage().getReceiptIdBytes();
    }

    @Override
    public ByteString getPreviousKeyBytes() {
        return toMessage().getPreviousKeyBytes();
    }

    @Override
    public int getGapStatusValue() {
        return getRareFields().getGapStatusValue();
    }

    @Override
    public GapStatus getGapStatus() {
        return getRareFields().getGapStatus();
    }

    @Override
    public List<LedgerMembership> getLedgersList() {
        return getRareFields().getLedgersList();
    }

    @Override
    public LedgerMembership getLedgers(int index) {
        return getRareFields().getLedgers(index);
    }

    @Override
    public int getLedgersCount() {
        return getRareFields().getLedgersCount();
    }

    @Override
    public List<? extends LedgerMembershipOrBuilder> getLedgersOrBuilderList() {
        return getRareFields().getLedgersOrBuilderList();
    }

    @Override
    public LedgerMembershipOrBuilder getLedgersOrBuilder(int index) {
        return getRareFields().getLedgersOrBuilder(index);
    }

    @Override
    public int getSalvageStatusValue() {
        return getRareFields().getSalvageStatusValue();
    }

    @Override
    public SalvageStatus getSalvageStatus() {
        return getRareFields().getSalvageStatus();
    }

    @Override
    public String getGapSource() {
        return getRareFields().getGapSource();
    }

    @Override
    public ByteString getGapSourceBytes() {
        return getRareFields().getGapSourceBytes();
    }

    @Override
    public String getReplacedBy() {
        return getRareFields().getReplacedBy();
    }

    @Override
    public ByteString getReplacedByBytes() {
        return getRareFields().getReplacedByBytes();
    }

    @Override
    public boolean hasResolvedBy() {
        return getRareFields().hasResolvedBy();
    }

    @Override
    public Attribution getResolvedBy() {
        return getRareFields().getResolvedBy();
    }

    @Override
    public AttributionOrBuilder getResolvedByOrBuilder() {
        return getRareFields().getResolvedByOrBuilder();
    }

    @Override
    public String getBankConfirmation() {
        return getRareFields().getBankConfirmation();
    }

    @Override
    public ByteString getBankConfirmationBytes() {
        return getRareFields().getBankConfirmationBytes();
    }

    @Override
    public boolean getLateReceipt() {
        return getRareFields().getLateReceipt();
    }

    @Override
    public ByteString getWithheldBody() {
        return getRareFields().getWithheldBody();
    }

    @Override
    public int getResolvedStateValue() {
        return getRareFields().getResolvedStateValue();
    }

    @Override
    public PayoutState getResolvedState() {
        return getRareFields().getResolvedState();
    }

    @Override
    public String getDeclineCode() {
        return getRareFields().getDeclineCode();
    }

    @Override
    public ByteString getDeclineCodeBytes() {
        return getRareFields().getDeclineCodeBytes();
    }

    @Override
    public boolean hasBankReturn() {
        return getRareFields().hasBankReturn();
    }

    @Override
    public StoredReturn getBankReturn() {
        return getRareFields().getBankReturn();
    }

    @Override
    public StoredReturnOrBuilder getBankReturnOrBuilder() {
        return getRareFields().getBankReturnOrBuilder();
    }

    @Override
    public List<ConflictingReceipt> getConflictingReceiptsList() {
        return getRareFields().getConflictingReceiptsList();
    }

    @Override
    public ConflictingReceipt getConflictingReceipts(int index) {
        return getRareFields().getConflictingReceipts(index);
    }

    @Override
    public int getConflictingReceiptsCount() {
        return getRareFields().getConflictingReceiptsCount();
    }

    @Override
    public List<? extends ConflictingReceiptOrBuilder> getConflictingReceiptsOrBuilderList() {
        return getRareFields().getConflictingReceiptsOrBuilderList();
    }

    @Override
    public ConflictingReceiptOrBuilder getConflictingReceiptsOrBuilder(int index) {
        return getRareFields().getConflictingReceiptsOrBuilder(index);
    }

    @Override
    public boolean getConflictOpen() {
        return getRareFields().getConflictOpen();
    }

    @Override
    public boolean hasConflictSettledBy() {
        return getRareFields().hasConflictSettledBy();
    }

    @Override
    public Attribution getConflictSettledBy() {
        return getRareFields().getConflictSettledBy();
    }

    @Override
    public AttributionOrBuilder getConflictSettledByOrBuilder() {
        return getRareFields().getConflictSettledByOrBuilder();
    }

    @Override
    public boolean hasCancelledBy() {
        return getRareFields().hasCancelledBy();
    }

    @Override
    public Attribution getCancelledBy() {
        return getRareFields().getCancelledBy();
    }

    @Override
    public AttributionOrBuilder getCancelledByOrBuilder() {
        return getRareFields().getCancelledByOrBuilder();
    }

    @Override
    public boolean hasWrittenOffBy() {
        return getRareFields().hasWrittenOffBy();
    }

    @Override
    public Attribution getWrittenOffBy() {
        return getRareFields().getWrittenOffBy();
    }

    @Override
    public AttributionOrBuilder getWrittenOffByOrBuilder() {
        return getRareFields().getWrittenOffByOrBuilder();
    }

    @Override
    public boolean getReplacesPaidPayout() {
        return getRareFields().getReplacesPaidPayout();
    }

    @Override
    public boolean getResentAfterBound() {
        return getRareFields().getResentAfterBound();
    }

    @Override
    public int getRefusalCount() {
        return getRareFields().getRefusalCount();
    }

    @Override
    public boolean hasIsolation() {
        return getRareFields().hasIsolation();
    }

    @Override
    public Isolation getIsolation() {
        return getRareFields().getIsolation();
    }

    @Override
    public IsolationOrBuilder getIsolationOrBuilder() {
        return getRareFields().getIsolationOrBuilder();
    }

    @Override
    public boolean getReplacesDisputedPayout() {
        return getRareFields().getReplacesDisputedPayout();
    }

    @Override
    public boolean getWrittenOffWithPayRun() {
        return getRareFields().getWrittenOffWithPayRun();
    }

    @Override
    public boolean getCancelledByKey() {
        return getRareFields().getCancelledByKey();
    }

    @Override
    public boolean getResolvedAgain() {
        return getRareFields().getResolvedAgain();
    }

    @Override
    public boolean getCancellationSuperseded() {
        return getRareFields().getCancellationSuperseded();
    }

    @Override
    public boolean getResubmitted() {
        return getRareFields().getResubmitted();
    }

    @Override
    public boolean getConflictOnlyFromChain() {
        return getRareFields().getConflictOnlyFromChain();
    }

    @Override
    public boolean hasDeferredCancellation() {
        return getRareFields().hasDeferredCancellation();
    }

    @Override
    public Attribution getDeferredCancellation() {
        return getRareFields().getDeferredCancellation();
    }

    @Override
    public AttributionOrBuilder getDeferredCancellationOrBuilder() {
        return getRareFields().getDeferredCancellationOrBuilder();
    }

    @Override
    public List<PayoutAction> getShardActionsList() {
        return getRareFields().getShardActionsList();
    }

    @Override
    public int getShardActionsCount() {
        return getRareFields().getShardActionsCount();
    }

    @Override
    public PayoutAction getShardActions(int index) {
        return getRareFields().getShardActions(index);
    }

    @Override
    public List<Integer> getShardActionsValueList() {
        return getRareFields().getShardActionsValueList();
    }

    @Override
    public int getShardActionsValue(int index) {
        return getRareFields().getShardActionsValue(index);
    }

    @Override
    public String getReissueRefusal() {
        return getRareFields().getReissueRefusal();
    }

    @Override
    public ByteString getReissueRefusalBytes() {
        return getRareFields().getReissueRefusalBytes();
    }

    @Override
    public boolean getPayRunCancelled() {
        return getRareFields().getPayRunCancelled();
    }

    @Override
    public boolean getIsHeld() {
        return getRareFields().getIsHeld();
    }

    @Override
    public boolean hasRejection() {
        return getRareFields().hasRejection();
    }

    @Override
    public Rejection getRejection() {
        return getRareFields().getRejection();
    }

    @Override
    public RejectionOrBuilder getRejectionOrBuilder() {
        return getRareFields().getRejectionOrBuilder();
    }

    @Override
    public Message getDefaultInstanceForType() {
        return toMessage().getDefaultInstanceForType();
    }

    @Override
    public List<String> findInitializationErrors() {
        return toMessage().findInitializationErrors();
    }

    @Override
    public String getInitializationErrorString() {
        return toMessage().getInitializationErrorString();
    }

    @Override
    public Descriptor getDescriptorForType() {
        return toMessage().getDescriptorForType();
    }

    @Override
    public Map<FieldDescriptor, Object> getAllFields() {
        return toMessage().getAllFields();
    }

    @Override
    public boolean hasOneof(OneofDescriptor oneof) {
        return toMessage().hasOneof(oneof);
    }

    @Override
    public FieldDescriptor getOneofFieldDescriptor(OneofDescriptor oneof) {
        return toMessage().getOneofFieldDescriptor(oneof);
    }

    @Override
    public boolean hasField(FieldDescriptor field) {
        return toMessage().hasField(field);
    }

    @Override
    public Object getField(FieldDescriptor field) {
        return toMessage().getField(field);
    }

    @Override
    public int getRepeatedFieldCount(FieldDescriptor field) {
        return toMessage().getRepeatedFieldCount(field);
    }

    @Override
    public Object getRepeatedField(FieldDescriptor field, int index) {
        return toMessage().getRepeatedField(field, index);
    }

    @Override
    public UnknownFieldSet getUnknownFields() {
        return toMessage().getUnknownFields();
    }

    @Override
    public boolean isInitialized() {
        return toMessage().isInitialized();
    }

    @Override
    public int getSettlementWaitValue() {
        return getRareFields().getSettlementWaitValue();
    }

    @Override
    public SettlementWait getSettlementWait() {
        return getRareFields().getSettlementWait();
    }

    @Override
    public boolean hasBankDetails() {
        return getRareFields().hasBankDetails();
    }

    @Override
    public BankDetails getBankDetails() {
        return getRareFields().getBankDetails();
    }

    @Override
    public BankDetailsOrBuilder getBankDetailsOrBuilder() {
        return getRareFields().getBankDetailsOrBuilder();
    }

    @Override
    public long getSubmittedAtMs() {
        return getRareFields().getSubmittedAtMs();
    }
}
