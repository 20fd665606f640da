package dev.payoutdb.server.router.api.payouts;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.Attribution;
import dev.payoutdb.core.proto.ConflictingReceipt;
import dev.payoutdb.core.proto.Destination;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.WrittenPayout;
import dev.payoutdb.server.router.api.http.JsonValues;
import java.io.IOException;
import java.util.List;

/** Writes payouts as JSON, with the account number masked. */
public final class PayoutWriter {
    private static final int VISIBLE_CHARACTER_COUNT = 4;

    private final ShardMap shardMap;

    public PayoutWriter(ShardMap shardMap) {
        this.shardMap = shardMap;
    }

    public void write(JsonGenerator json, StoredPayout payout) throws IOException {
        json.writeStartObject();
        writeFields(json, payout);
        json.writeEndObject();
    }

    public void writeWritten(JsonGenerator json, WrittenPayout written) throws IOException {
        json.writeStartObject();
        writeFields(json, written.payout());
        json.writeBooleanField("replayed", written.replayed());
        json.writeEndObject();
    }

    public void writeFields(JsonGenerator json, StoredPayout payout) throws IOException {
        PayoutEvidence evidence = payout.getEvidence();
        int shard = shardMap.getAccountShard(evidence.getAccountId());
        json.writeStringField("idempotency_key", evidence.getIdempotencyKey());
        json.writeStringField("account_id", evidence.getAccountId());
        json.writeNumberField("amount_minor", evidence.getAmountMinor());
        json.writeStringField("currency", evidence.getCurrency());
        writeBody(json, payout);
        json.writeStringField("state", JsonValues.getLabel(payout.getState()));
        json.writeNumberField("version", payout.getVersion());
        JsonValues.writeOptionalString(json, "receipt_id", payout.getReceiptId());
        JsonValues.writeTime(json, "created_at", payout.getCreatedAtMs());
        JsonValues.writeTime(json, "updated_at", payout.getUpdatedAtMs());
        json.writeObjectFieldStart("commit");
        json.writeNumberField("shard", shard);
        json.writeNumberField("epoch", payout.getCommitEpoch());
        json.writeNumberField("position", payout.getCommitPosition());
        json.writeEndObject();
        json.writeBooleanField("owed", PayoutOutcomes.isOwed(payout));
        writeStringIfPresent(json, "pay_run_id", evidence.getPayRunId());
        writeStringIfPresent(json, "submitted_by", evidence.getSubmittedBy());
        writeLocation(json, payout, shard);
        writeResolution(json, payout);
        writeBankResult(json, payout);
        writeAttributionIfPresent(json, "cancellation", payout.getCancelledBy());
        writeAttributionIfPresent(json, "write_off", payout.getWrittenOffBy());
        writeAttributionIfPresent(json, "conflict_settlement", payout.getConflictSettledBy());
    }

    private static void writeBody(JsonGenerator json, StoredPayout payout) throws IOException {
        if (payout.getBody().isEmpty()) {
            json.writeNullField("destination");
            if (!payout.getEvidence().getReplaces().isEmpty()) {
                json.writeStringField("replaces", payout.getEvidence().getReplaces());
            }
            return;
        }
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), payout.getBody());
        Destination destination = request.getDestination();
        json.writeObjectFieldStart("destination");
        json.writeStringField("routing_number", destination.getRoutingNumber());
        json.writeStringField("account_number", maskAccountNumber(destination.getAccountNumber()));
        json.writeStringField("holder_name", destination.getHolderName());
        json.writeEndObject();
        PayoutJson.writeOptionalFields(json, request);
    }

    private static void writeLocation(JsonGenerator json, StoredPayout payout, int shard) throws IOException {
        if (payout.getGapStatus() == GapStatus.GAP_STATUS_UNSPECIFIED) {
            json.writeStringField("location", "primary");
            json.writeNullField("gap");
            return;
        }
        json.writeStringField("location", "gap_ledger");
        json.writeObjectFieldStart("gap");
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
        if (payout.hasBankReturn()) {
            json.writeObjectFieldStart("return");
            json.writeStringField("receipt_id", payout.getBankReturn().getReceiptId());
            JsonValues.writeOptionalString(json, "code", payout.getBankReturn().getCode());
            JsonValues.writeTime(json, "recorded_at", payout.getBankReturn().getRecordedAtMs());
            json.writeEndObject();
        }
        if (payout.getLateReceipt()) {
            json.writeBooleanField("late_receipt", true);
        }
        if (payout.getConflictOpen()) {
            json.writeBooleanField("conflict", true);
        }
        if (payout.getConflictingReceiptsCount() > 0) {
            JsonValues.writeArray(
                    json, "conflicting_receipts", payout.getConflictingReceiptsList(), PayoutWriter::writeConflict);
        }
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
        json.writeEndObject();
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
