package dev.payoutdb.server.router.api.payouts;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.io.SerializedString;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.lifecycle.PayoutLifecycle;
import dev.payoutdb.core.lifecycle.WageStatus;
import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.payout.Rejections;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.BankDetails;
import dev.payoutdb.core.proto.ChangeNotice;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutAction;
import dev.payoutdb.core.proto.PayoutHold;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.Rejection;
import dev.payoutdb.core.proto.SettlementWait;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.EncodedPayout;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.IOException;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Writes payouts as JSON, with the account number masked. One instance serves one thread. */
public final class PayoutSerializer {
    private static final int VISIBLE_CHARACTER_COUNT = 4;

    /** These correct the routing number and the account type. Any other notice may have an account number. */
    private static final Set<String> UNMASKED_CHANGE_CODES = Set.of("C02", "C05");

    // The names that every payout has are encoded once.
    private static final SerializedString IDEMPOTENCY_KEY = new SerializedString("idempotency_key");
    private static final SerializedString ACCOUNT_ID = new SerializedString("account_id");
    private static final SerializedString CURRENCY = new SerializedString("currency");
    private static final SerializedString STATE = new SerializedString("state");
    private static final SerializedString ROUTING_NUMBER = new SerializedString("routing_number");
    private static final SerializedString ACCOUNT_NUMBER = new SerializedString("account_number");
    private static final SerializedString HOLDER_NAME = new SerializedString("holder_name");
    private static final SerializedString ACCOUNT_TYPE = new SerializedString("account_type");
    private static final SerializedString LOCATION = new SerializedString("location");
    private static final SerializedString AMOUNT_MINOR = new SerializedString("amount_minor");
    private static final SerializedString VERSION = new SerializedString("version");
    private static final SerializedString SHARD = new SerializedString("shard");
    private static final SerializedString EPOCH = new SerializedString("epoch");
    private static final SerializedString POSITION = new SerializedString("position");
    private static final SerializedString REPLAYED = new SerializedString("replayed");
    private static final SerializedString OWED = new SerializedString("owed");
    private static final SerializedString DESTINATION = new SerializedString("destination");
    private static final SerializedString GAP = new SerializedString("gap");
    private static final SerializedString COMMIT = new SerializedString("commit");
    private static final SerializedString CREATED_AT = new SerializedString("created_at");
    private static final SerializedString UPDATED_AT = new SerializedString("updated_at");
    private static final SerializedString RECEIPT_ID = new SerializedString("receipt_id");
    private static final SerializedString SUBMITTED_BY = new SerializedString("submitted_by");
    private static final SerializedString PRIMARY = new SerializedString("primary");
    private static final SerializedString WAGE_STATUS = new SerializedString("wage_status");
    private static final SerializedString ALLOWED_ACTIONS = new SerializedString("allowed_actions");

    private static final Map<PayoutState, SerializedString> STATE_LABELS = encodeLabels(PayoutState.class);
    private static final Map<WageStatus, SerializedString> WAGE_LABELS = encodeLabels(WageStatus.class);
    private static final Map<PayoutAction, SerializedString> ACTION_LABELS = encodeLabels(PayoutAction.class);

    private final ShardMap shardMap;
    private final PayoutTemplate template;

    public PayoutSerializer(ShardMap shardMap) {
        this.shardMap = shardMap;
        template = new PayoutTemplate(shardMap);
    }

    public void write(JsonGenerator json, StoredPayout payout) throws IOException {
        writeEncoded(json, EncodedPayout.encode(payout));
    }

    public void writeEncoded(JsonGenerator json, EncodedPayout row) throws IOException {
        if (template.tryWrite(json, row, PayoutTemplate.END)) {
            return;
        }
        json.writeStartObject();
        writeEncodedFields(json, row);
        json.writeEndObject();
    }

    public void writeWritten(JsonGenerator json, WrittenPayout written) throws IOException {
        if (template.tryWrite(
                json, written.row(), written.replayed() ? PayoutTemplate.END_AS_REPLAYED : PayoutTemplate.END_AS_NEW)) {
            return;
        }
        json.writeStartObject();
        writeEncodedFields(json, written.row());
        json.writeFieldName(REPLAYED);
        json.writeBoolean(written.replayed());
        json.writeEndObject();
    }

    public void writeFields(JsonGenerator json, StoredPayout payout) throws IOException {
        writeEncodedFields(json, EncodedPayout.encode(payout));
    }

    /** A field that {@code row} has an accessor for may be absent from its details. {@link PayoutTemplate} repeats this method. */
    private void writeEncodedFields(JsonGenerator json, EncodedPayout row) throws IOException {
        StoredPayout details = row.getDetails();
        String accountId = row.getAccountId();
        int shard = shardMap.getAccountShard(accountId);
        writeString(json, IDEMPOTENCY_KEY, row.getIdempotencyKey());
        writeString(json, ACCOUNT_ID, accountId);
        writeNumber(json, AMOUNT_MINOR, row.getAmountMinor());
        writeText(json, CURRENCY, row.getCurrency());
        writeBody(json, row, details);
        writeState(json, details);
        writeNumber(json, VERSION, row.getVersion());
        if (row.getReceiptId().isEmpty()) {
            writeString(json, RECEIPT_ID, null);
        } else {
            writeText(json, RECEIPT_ID, row.getReceiptId());
        }
        json.writeFieldName(CREATED_AT);
        JsonValues.writeTime(json, row.getCreatedAtMs());
        json.writeFieldName(UPDATED_AT);
        JsonValues.writeTime(json, row.getUpdatedAtMs());
        json.writeFieldName(COMMIT);
        json.writeStartObject();
        writeNumber(json, SHARD, shard);
        writeNumber(json, EPOCH, row.getCommitEpoch());
        writeNumber(json, POSITION, row.getCommitPosition());
        json.writeEndObject();
        PayoutLifecycle lifecycle = PayoutLifecycle.from(details);
        writeStatus(json, details, lifecycle);
        writeStringIfPresent(json, "pay_run_id", row.getPayRunId());
        if (accountId.startsWith(Employers.MARKER)) {
            json.writeStringField("employer", Employers.parseEmployer(accountId));
        }
        if (!row.getSubmittedBy().isEmpty()) {
            writeText(json, SUBMITTED_BY, row.getSubmittedBy());
        }
        writeOutcome(json, details, lifecycle, shard);
    }

    static void writeState(JsonGenerator json, StoredPayout details) throws IOException {
        json.writeFieldName(STATE);
        json.writeString(STATE_LABELS.get(details.getState()));
    }

    static void writeStatus(JsonGenerator json, StoredPayout details, PayoutLifecycle lifecycle) throws IOException {
        WageStatus wage = lifecycle.getWageStatus();
        json.writeFieldName(OWED);
        json.writeBoolean(wage.isOwed());
        json.writeFieldName(WAGE_STATUS);
        json.writeString(WAGE_LABELS.get(wage));
        writeAllowedActions(json, details, lifecycle);
        if (details.getIsHeld()) {
            json.writeStringField("hold_reason", formatHoldReason(details));
        }
    }

    /** Returns why {@code payout} may not be sent yet, or an empty string. */
    public static String formatHoldReason(StoredPayout payout) {
        if (!payout.getIsHeld()) {
            return "";
        }
        PayoutHold hold = payout.getEvidence().getHold();
        return hold.getReleaseAtMs() == 0 && !hold.getAwaitsResume() ? "approval" : "schedule";
    }

    static void writeOutcome(JsonGenerator json, StoredPayout details, PayoutLifecycle lifecycle, int shard)
            throws IOException {
        writeLocation(json, details, shard);
        writeResolution(json, details);
        writeBankResult(json, details);
        writeAttributionIfPresent(json, "cancellation", details.getCancelledBy());
        writeAttributionIfPresent(json, "write_off", details.getWrittenOffBy());
        if (CancellationGroup.isReported(details)) {
            json.writeStringField(
                    "cancellation_group",
                    CancellationGroup.classify(lifecycle).name().toLowerCase(Locale.ROOT));
        }
        writeAttributionIfPresent(json, "conflict_settlement", details.getConflictSettledBy());
    }

    private static <E extends Enum<E>> Map<E, SerializedString> encodeLabels(Class<E> type) {
        Map<E, SerializedString> labels = new EnumMap<>(type);
        for (E value : type.getEnumConstants()) {
            labels.put(value, new SerializedString(value.name().toLowerCase(Locale.ROOT)));
        }
        return labels;
    }

    /** A pending payout may already be in a batch, which changes no version. Its cancellation is then refused. */
    private static void writeAllowedActions(JsonGenerator json, StoredPayout payout, PayoutLifecycle lifecycle)
            throws IOException {
        json.writeFieldName(ALLOWED_ACTIONS);
        json.writeStartArray();
        if (lifecycle.getState() == PayoutState.PENDING) {
            writeAction(json, PayoutAction.CANCEL);
        }
        if (lifecycle.permitsSettlement(true)) {
            writeAction(json, PayoutAction.SETTLE_CONFLICT);
        }
        for (int index = 0; index < payout.getShardActionsCount(); index++) {
            writeAction(json, payout.getShardActions(index));
        }
        json.writeEndArray();
        writeStringIfPresent(json, "reissue_refusal", payout.getReissueRefusal());
    }

    private static void writeAction(JsonGenerator json, PayoutAction action) throws IOException {
        json.writeString(ACTION_LABELS.get(action));
    }

    private static void writeBody(JsonGenerator json, EncodedPayout row, StoredPayout payout) throws IOException {
        if (row.getBodySize() == 0) {
            json.writeFieldName(DESTINATION);
            json.writeNull();
            if (!payout.getEvidence().getReplaces().isEmpty()) {
                json.writeStringField("replaces", payout.getEvidence().getReplaces());
            }
            return;
        }
        PayoutRequest request = row.parseOptionalFields();
        json.writeFieldName(DESTINATION);
        json.writeStartObject();
        writeText(json, ROUTING_NUMBER, row.getRoutingNumber());
        writeString(json, ACCOUNT_NUMBER, maskAccountNumber(row.getAccountNumber()));
        writeText(json, HOLDER_NAME, row.getHolderName());
        if (!row.getAccountType().isEmpty()) {
            writeText(json, ACCOUNT_TYPE, row.getAccountType());
        }
        json.writeEndObject();
        PayoutJson.writeOptionalFields(json, request);
        PaySchedules.writeField(json, request.getSchedule());
    }

    private static void writeLocation(JsonGenerator json, StoredPayout payout, int shard) throws IOException {
        if (payout.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED) {
            json.writeFieldName(LOCATION);
            json.writeString(PRIMARY);
            json.writeFieldName(GAP);
            json.writeNull();
            return;
        }
        writeString(json, LOCATION, "gap_ledger");
        json.writeFieldName(GAP);
        json.writeStartObject();
        JsonValues.writeArray(
                json,
                "ledger_ids",
                payout.getLedgersList(),
                (_, ledger) -> json.writeString(new LedgerId(shard, ledger.getLedgerEpoch()).toString()));
        json.writeStringField("status", JsonValues.getLabel(payout.getGapStatus()));
        JsonValues.writeStrings(
                json, "sources", payout.getGapSource().isEmpty() ? List.of() : List.of(payout.getGapSource()));
        json.writeEndObject();
    }

    private static void writeResolution(JsonGenerator json, StoredPayout payout) throws IOException {
        if (payout.hasResolvedBy()) {
            json.writeObjectFieldStart("resolution");
            JsonValues.writeAttributionFields(json, payout.getResolvedBy());
            json.writeStringField("state", JsonValues.getLabel(payout.getResolvedState()));
            json.writeStringField("bank_confirmation", payout.getBankConfirmation());
            json.writeEndObject();
        }
        writeStringIfPresent(json, "replaced_by", payout.getReplacedBy());
    }

    private static void writeBankResult(JsonGenerator json, StoredPayout payout) throws IOException {
        writeStringIfPresent(json, "decline_code", payout.getDeclineCode());
        if (payout.hasRejection() && payout.getReceiptId().isEmpty()) {
            writeRejection(json, payout);
        }
        if (payout.hasBankReturn()) {
            json.writeObjectFieldStart("return");
            json.writeStringField("receipt_id", payout.getBankReturn().getReceiptId());
            JsonValues.writeOptionalString(json, "code", payout.getBankReturn().getCode());
            JsonValues.writeTime(json, "recorded_at", payout.getBankReturn().getRecordedAtMs());
            json.writeEndObject();
        }
        if (payout.getSettlementWait() == SettlementWait.OVERDUE) {
            json.writeBooleanField("overdue", true);
        }
        if (payout.hasBankDetails()) {
            writeBankDetails(json, payout.getBankDetails());
        }
        if (payout.getLateReceipt()) {
            json.writeBooleanField("late_receipt", true);
        }
        if (payout.getConflictOpen()) {
            json.writeBooleanField("conflict", true);
        }
        if (payout.getConflictingReceiptsCount() > 0) {
            JsonValues.writeArray(
                    json, "conflicting_receipts", payout.getConflictingReceiptsList(), PayoutSerializer::writeConflict);
        }
    }

    private static void writeBankDetails(JsonGenerator json, BankDetails details) throws IOException {
        writeStringIfPresent(json, "trace_number", details.getTrace().getTraceNumber());
        writeStringIfPresent(json, "settlement_date", details.getTrace().getSettlementDate());
        if (details.getChangeNoticesCount() > 0) {
            JsonValues.writeArray(
                    json, "change_notices", details.getChangeNoticesList(), PayoutSerializer::writeChangeNotice);
        }
    }

    private static void writeChangeNotice(JsonGenerator json, ChangeNotice notice) throws IOException {
        String data = notice.getCorrectedData();
        json.writeStartObject();
        json.writeStringField("receipt_id", notice.getReceiptId());
        JsonValues.writeOptionalString(json, "code", notice.getCode());
        JsonValues.writeOptionalString(
                json,
                "corrected_data",
                data.isEmpty() || UNMASKED_CHANGE_CODES.contains(notice.getCode()) ? data : maskAccountNumber(data));
        json.writeEndObject();
    }

    private static void writeRejection(JsonGenerator json, StoredPayout payout) throws IOException {
        Rejection rejection = payout.getRejection();
        json.writeObjectFieldStart("rejection");
        json.writeStringField("error", rejection.getError());
        json.writeNumberField("count", rejection.getCount());
        json.writeBooleanField("alone", rejection.getAlone());
        JsonValues.writeTime(json, "first_rejected_at", rejection.getFirstRejectedAtMs());
        if (Rejections.isRejected(payout) && rejection.getVerifiedAtMs() != 0) {
            JsonValues.writeTime(json, "next_attempt_at", Rejections.getNextAttemptAtMs(rejection));
        }
        json.writeEndObject();
    }

    private static void writeConflict(JsonGenerator json, ConflictingReceipt conflict) throws IOException {
        json.writeStartObject();
        json.writeStringField("receipt_id", conflict.getReceiptId());
        json.writeStringField("explanation", conflict.getExplanation());
        json.writeBooleanField("declined", conflict.getDeclined());
        json.writeBooleanField("reversed", conflict.getReversed());
        JsonValues.writeOptionalNumber(
                json, "amount_minor", !conflict.getCurrency().isEmpty(), conflict.getAmountMinor());
        JsonValues.writeOptionalString(json, "currency", conflict.getCurrency());
        if (conflict.hasDishonorCode()) {
            json.writeStringField("dishonor_code", conflict.getDishonorCode());
        }
        json.writeEndObject();
    }

    private static void writeString(JsonGenerator json, SerializedString name, @Nullable String value)
            throws IOException {
        json.writeFieldName(name);
        json.writeString(value);
    }

    private static void writeText(JsonGenerator json, SerializedString name, EncodedPayout.Text value)
            throws IOException {
        json.writeFieldName(name);
        value.writeTo(json);
    }

    private static void writeNumber(JsonGenerator json, SerializedString name, long value) throws IOException {
        json.writeFieldName(name);
        json.writeNumber(value);
    }

    private static void writeStringIfPresent(JsonGenerator json, String name, String value) throws IOException {
        if (!value.isEmpty()) {
            json.writeStringField(name, value);
        }
    }

    private static void writeAttributionIfPresent(JsonGenerator json, String name, Attribution attribution)
            throws IOException {
        if (!attribution.getActor().isEmpty()) {
            JsonValues.writeAttribution(json, name, attribution);
        }
    }

    /** Keeps the last four characters. Of a number that has no more than four, it keeps none. */
    public static String maskAccountNumber(String accountNumber) {
        int length = accountNumber.length();
        return accountNumber.codePointCount(0, length) <= VISIBLE_CHARACTER_COUNT
                ? "****"
                : "****" + accountNumber.substring(accountNumber.offsetByCodePoints(length, -VISIBLE_CHARACTER_COUNT));
    }
}
