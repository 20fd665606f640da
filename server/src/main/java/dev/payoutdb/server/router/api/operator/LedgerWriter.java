package dev.payoutdb.server.router.api.operator;

import static dev.payoutdb.server.router.api.http.JsonValues.writeArray;
import static dev.payoutdb.server.router.api.http.JsonValues.writeAttribution;
import static dev.payoutdb.server.router.api.http.JsonValues.writeOptionalObject;
import static dev.payoutdb.server.router.api.http.JsonValues.writeStrings;
import static dev.payoutdb.server.router.api.http.JsonValues.writeTime;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.proto.EpochStart;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerSalvage;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PromotionTrigger;
import dev.payoutdb.core.proto.RecoverySource;
import dev.payoutdb.core.proto.RecoveryTimeline;
import dev.payoutdb.core.proto.Restore;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.protocol.RecoverySources;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;

/** Writes gap ledgers. */
final class LedgerWriter {
    static final List<GapStatus> STATUSES = List.of(GapStatus.RECOVERED, GapStatus.RECONSTRUCTED, GapStatus.UNRESOLVED);

    private LedgerWriter() {}

    static void write(JsonGenerator json, LedgerId id, String incidentId, LedgerView view) throws IOException {
        StoredLedger ledger = view.getLedger();
        json.writeStartObject();
        json.writeStringField("id", id.toString());
        json.writeStringField("incident_id", incidentId);
        json.writeNumberField("shard", id.shard());
        writePromotion(json, ledger);
        json.writeBooleanField("signed_off", ledger.getSignedOffAtMs() != 0);
        writeAttribution(json, "signed_off_by", ledger.getSignedOffBy());
        writeStrings(json, "sign_off_blockers", view.getSignOffBlockersList());
        writeStrings(
                json,
                "sign_off_blocker_codes",
                view.getSignOffBlockerCodesList().stream()
                        .map(JsonValues::getLabel)
                        .toList());
        json.writeBooleanField("awaits_resume", ledger.getAwaitsResume());
        writeTimes(json, ledger);
        writeTotals(json, ledger);
        writeCrossCheck(json, ledger);
        writeSalvage(json, ledger.getSalvage());
        json.writeEndObject();
    }

    private static void writePromotion(JsonGenerator json, StoredLedger ledger) throws IOException {
        EpochStart start = ledger.getStart();
        boolean forced = EpochStarts.hasUnknownRange(start);
        json.writeNumberField("old_epoch", ledger.getOldEpoch());
        json.writeNumberField("new_epoch", ledger.getNewEpoch());
        JsonValues.writeOptionalString(json, "old_primary", start.getOldPrimary());
        json.writeStringField("new_primary", start.getPrimary());
        json.writeStringField("cause", JsonValues.getLabel(start.getCause()));
        json.writeStringField(
                "trigger",
                start.getTrigger() == PromotionTrigger.NO_TRIGGER ? null : JsonValues.getLabel(start.getTrigger()));
        writeAttribution(json, "requested_by", start.getAttribution());
        json.writeNumberField("replay_position", start.getReplayPosition());
        json.writeNumberField("end_position", ledger.getEndPosition());
        json.writeBooleanField("complete", EpochStarts.isComplete(ledger));
        JsonValues.writeOptionalString(json, "assumption", describeAssumption(ledger));
        writeOptionalObject(
                json,
                "unknown_range",
                !EpochStarts.isComplete(ledger),
                _ -> json.writeNumberField("after_position", ledger.getEndPosition()));
        writeOptionalObject(json, "forced", forced, _ -> {
            writeAttribution(json, "fence_confirmed_by", ledger.getFenceConfirmedBy());
            json.writeBooleanField("receipts_read", ledger.getReceiptsRead());
            json.writeBooleanField("claims_rebuilt", ledger.getClaimsRebuilt());
            writeStrings(json, "withheld_accounts", ledger.getWithheldAccountIdsList());
        });
    }

    private static String describeAssumption(StoredLedger ledger) {
        Restore restore = ledger.getStart().getRestore();
        if (restore.hasBackup()) {
            return "The shard was restored from backup %s, which began at %s."
                    .formatted(
                            restore.getBackup().getId(),
                            Instant.ofEpochMilli(restore.getBackup().getCreatedAtMs()));
        }
        if (restore.hasDisprovedEpoch()) {
            return "The shard started epoch %d from old disks. That epoch's ledger has the evidence."
                    .formatted(restore.getDisprovedEpoch());
        }
        String assumption = switch (ledger.getStart().getAssumption()) {
            case RESTARTED_WITNESSES ->
                "At least two witnesses had restarted, and their disks were assumed to be current.";
            case EMPTY_WITNESS ->
                "One witness had lost its data and another had restarted. That one's disk was assumed to be current and complete.";
            case NO_ASSUMPTION, NEW_HISTORY, UNRECOGNIZED -> "";
        };
        if (!ledger.getRestoreReason().isEmpty()) {
            return assumption + " The evidence against it: " + ledger.getRestoreReason();
        }
        return assumption.isEmpty() || !ledger.getReceiptsRead() || ledger.getWaivedProvidersCount() > 0
                ? assumption
                : assumption + " The bank's receipt log agrees.";
    }

    private static void writeTimes(JsonGenerator json, StoredLedger ledger) throws IOException {
        RecoveryTimeline timeline = ledger.getStart().getTimeline();
        json.writeObjectFieldStart("timeline");
        writeTime(json, "last_heartbeat_at", timeline.getLastHeartbeatAtMs());
        writeTime(json, "detected_at", timeline.getDetectedAtMs());
        writeTime(json, "epoch_taken_at", timeline.getEpochTakenAtMs());
        writeTime(json, "sealed_at", timeline.getSealedAtMs());
        writeTime(json, "gap_copied_at", timeline.getGapCopiedAtMs());
        json.writeEndObject();
        writeTime(json, "promoted_at", ledger.getPromotedAtMs());
        writeTime(json, "reconciled_at", ledger.getReconciledAtMs());
        writeTime(json, "signed_off_at", ledger.getSignedOffAtMs());
    }

    private static void writeTotals(JsonGenerator json, StoredLedger ledger) throws IOException {
        json.writeObjectFieldStart("counts");
        for (GapStatus status : STATUSES) {
            long count = ledger.getTotalsList().stream()
                    .filter(total -> total.getGapStatus() == status)
                    .mapToLong(Total::getCount)
                    .sum();
            json.writeNumberField(JsonValues.getLabel(status), count);
        }
        json.writeEndObject();
        writeArray(json, "totals", ledger.getTotalsList(), JsonValues::writeTotal);
        if (ledger.getSignedOffAtMs() == 0) {
            json.writeNullField("signed_off_totals");
        } else {
            writeArray(json, "signed_off_totals", ledger.getSignedOffTotalsList(), JsonValues::writeTotal);
        }
    }

    private static void writeCrossCheck(JsonGenerator json, StoredLedger ledger) throws IOException {
        writeArray(json, "contradictions", ledger.getContradictionsList(), (_, contradiction) -> {
            json.writeStartObject();
            json.writeStringField("idempotency_key", contradiction.getIdempotencyKey());
            json.writeStringField("source", contradiction.getSource());
            json.writeStringField("explanation", contradiction.getExplanation());
            json.writeEndObject();
        });
        json.writeNumberField("contradiction_count", ledger.getContradictionCount());
        json.writeNumberField("settled_contradiction_count", ledger.getSettledContradictionCount());
        writeOptionalObject(json, "comparison", ledger.hasComparison(), _ -> {
            json.writeNumberField("receipt_count", ledger.getComparison().getReceiptCount());
            json.writeNumberField("mismatch_count", ledger.getComparison().getMismatchCount());
            writeTime(json, "completed_at", ledger.getComparison().getCompletedAtMs());
        });
        json.writeObjectFieldStart("sources");
        writeStrings(json, "checked", ledger.getCheckedSourcesList());
        writeStrings(json, "unreachable", ledger.getUnreachableSourcesList());
        List<RecoverySource> waived = Stream.concat(
                        ledger.getStart().getSourcesList().stream(),
                        ledger.getWaivedProvidersList().stream()
                                .map(provider -> RecoverySource.newBuilder()
                                        .setName(provider)
                                        .setDefect(RecoverySource.Defect.BANK_CLOSED)
                                        .build()))
                .filter(source -> source.getDefect() != RecoverySource.Defect.VERIFIED)
                .toList();
        writeArray(json, "waived", waived, (_, source) -> {
            json.writeStartObject();
            json.writeStringField("name", source.getName());
            json.writeStringField("cause", JsonValues.getLabel(source.getDefect()));
            json.writeStringField("explanation", RecoverySources.describeDefect(source.getDefect()));
            json.writeEndObject();
        });
        json.writeEndObject();
    }

    private static void writeSalvage(JsonGenerator json, LedgerSalvage salvage) throws IOException {
        json.writeObjectFieldStart("salvage");
        json.writeNumberField("salvaged_count", salvage.getCount());
        json.writeNumberField("missing_count", salvage.getMissingCount());
        writeStrings(
                json,
                "sources",
                salvage.getPartsList().stream()
                        .map(LedgerSalvage.Part::getSource)
                        .distinct()
                        .toList());
        writeAttribution(json, "dismissed_by", salvage.getDismissedBy());
        json.writeEndObject();
    }
}
