package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.CancellationGroup;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.PayoutOutcomes;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.core.text.ControlCharacters;
import dev.payoutdb.core.text.CsvCells;
import dev.payoutdb.core.topology.ShardMap;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import dev.payoutdb.server.router.api.payouts.PayoutSerializer;
import io.vertx.core.buffer.Buffer;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Formats payouts, one on each line, then their totals, and then a line with the SHA-256 digest of all bytes before it. */
final class PayoutExport {
    /** {@code resolve_as} and {@code bank_confirmation} are empty. An operator fills them in for {@code uncertain resolve}. */
    private static final String[] COLUMNS = {
        "idempotency_key",
        "account_id",
        "amount",
        "currency",
        "status",
        "state",
        "receipt_id",
        "holder_name",
        "account_number",
        "reference",
        "ledger_ids",
        "sources",
        "shard",
        "version",
        "created_at",
        "resolve_as",
        "bank_confirmation",
        "pay_run_id",
        "replaces",
        "replaced_by",
        "bank_code",
        "conflict",
        "owed",
        "write_off",
        "cancellation",
        "cancellation_group",
        "hold_reason",
        "stored_idempotency_key",
        "stored_account_id",
        "stored_replaces"
    };

    /** The end of the formatted lines is withheld, so that {@link #takeKeepAlive} has bytes that change nothing in the file. */
    private static final int MAX_WITHHELD_BYTES = 512;

    enum Format {
        CSV,
        JSONL
    }

    private record Group(GapStatus status, PayoutState state, String currency) {}

    private record Sum(long count, BigInteger amountMinor) {
        Sum add(Sum other) {
            return new Sum(count + other.count, amountMinor.add(other.amountMinor));
        }
    }

    private final Format format;
    private final EmployerScope scope;
    private final List<String> notes;
    private final ShardMap shardMap;
    private final JsonValues.ItemWriter<StoredPayout> fieldWriter;
    private final Hasher hasher = Hashing.sha256().newHasher();
    private final Map<Group, Sum> sums = new TreeMap<>(
            Comparator.comparing(Group::status).thenComparing(Group::state).thenComparing(Group::currency));
    private final StringBuilder lines = new StringBuilder();
    private Buffer unsentBytes = Buffer.buffer();
    private long payoutCount;
    private long heldCount;

    /** {@code notes} say what is exported. They have no quotes. */
    PayoutExport(Format format, EmployerScope scope, List<String> notes, ShardMap shardMap) {
        this(format, scope, notes, shardMap, createFieldWriter(new PayoutSerializer(shardMap)));
    }

    private static JsonValues.ItemWriter<StoredPayout> createFieldWriter(PayoutSerializer serializer) {
        return (json, payout) -> {
            serializer.writeFields(json, payout);
            PayoutEvidence evidence = payout.getEvidence();
            if (!Employers.matchesFilter(evidence.getIdempotencyKey(), Employers.DEFAULT)) {
                json.writeStringField("stored_idempotency_key", evidence.getIdempotencyKey());
                json.writeStringField("stored_account_id", evidence.getAccountId());
                if (!evidence.getReplaces().isEmpty()) {
                    json.writeStringField("stored_replaces", evidence.getReplaces());
                }
            }
        };
    }

    /** {@code fieldWriter} writes the fields of a payout's line in JSON Lines. */
    PayoutExport(
            Format format,
            EmployerScope scope,
            List<String> notes,
            ShardMap shardMap,
            JsonValues.ItemWriter<StoredPayout> fieldWriter) {
        this.format = format;
        this.scope = scope;
        this.notes = notes;
        this.shardMap = shardMap;
        this.fieldWriter = fieldWriter;
        if (format == Format.CSV) {
            lines.append(CsvCells.BYTE_ORDER_MARK).append(CsvCells.formatRow(COLUMNS));
        }
    }

    String getContentType() {
        return format == Format.CSV ? "text/csv; charset=utf-8" : "application/jsonl";
    }

    /** Returns the next bytes of the export. */
    Buffer formatPayouts(List<StoredPayout> payouts) throws IOException {
        for (StoredPayout payout : payouts) {
            sums.merge(
                    new Group(
                            payout.getGapStatus(),
                            payout.getState(),
                            payout.getEvidence().getCurrency()),
                    new Sum(1, BigInteger.valueOf(payout.getEvidence().getAmountMinor())),
                    Sum::add);
            heldCount += payout.getIsHeld() ? 1 : 0;
            if (format == Format.CSV) {
                appendCsvRow(payout);
            } else {
                appendJsonLine(json -> fieldWriter.write(json, payout));
            }
        }
        payoutCount += payouts.size();
        hashLines();
        return takeBytes(Math.max(1, unsentBytes.length() - MAX_WITHHELD_BYTES));
    }

    /** Returns the next byte of the export, or none if all that are known have been taken. */
    Buffer takeKeepAlive() {
        if (format == Format.JSONL && payoutCount == 0) {
            // JSON Lines has no header, and JSON ignores spaces before a value.
            lines.append(' ');
        }
        hashLines();
        return takeBytes(Math.min(1, unsentBytes.length()));
    }

    /** Returns the last bytes of the export. */
    Buffer formatTrailer() throws IOException {
        if (format == Format.CSV) {
            appendCsvSummary();
        } else {
            appendJsonLine(this::writeJsonSummary);
        }
        hashLines();
        String digest = hasher.hash().toString();
        if (format == Format.CSV) {
            appendTrailerRow("sha256", digest);
        } else {
            appendJsonLine(json -> json.writeStringField("sha256", digest));
        }
        return unsentBytes.appendString(lines.toString());
    }

    private void hashLines() {
        byte[] bytes = lines.toString().getBytes(StandardCharsets.UTF_8);
        lines.setLength(0);
        hasher.putBytes(bytes);
        unsentBytes.appendBytes(bytes);
    }

    private Buffer takeBytes(int byteCount) {
        Buffer bytes = unsentBytes.slice(0, byteCount);
        unsentBytes = unsentBytes.getBuffer(byteCount, unsentBytes.length());
        return bytes;
    }

    private void appendJsonLine(JsonValues.Content fields) throws IOException {
        ByteArrayOutputStream line = new ByteArrayOutputStream();
        try (JsonGenerator json = PayoutJson.FACTORY.createGenerator(line)) {
            json.writeStartObject();
            fields.write(scope.wrapGenerator(json));
            json.writeEndObject();
        }
        lines.append(ControlCharacters.escape(line.toString(StandardCharsets.UTF_8)))
                .append('\n');
    }

    private void writeJsonSummary(JsonGenerator json) throws IOException {
        json.writeObjectFieldStart("summary");
        json.writeNumberField("count", payoutCount);
        JsonValues.writeArray(json, "totals", List.copyOf(sums.entrySet()), (_, entry) -> {
            Total total = Total.newBuilder()
                    .setGapStatus(entry.getKey().status())
                    .setState(entry.getKey().state())
                    .setCurrency(entry.getKey().currency())
                    .setCount(entry.getValue().count())
                    .build();
            JsonValues.writeTotal(json, total, entry.getValue().amountMinor());
        });
        JsonValues.writeStrings(json, "notes", listNotes());
        json.writeEndObject();
    }

    private List<String> listNotes() {
        List<String> allNotes = new ArrayList<>(notes);
        if (heldCount > 0) {
            allNotes.add(
                    "held_count=%d payouts have a hold_reason. They await an approval or their date, so do not pay them by other means."
                            .formatted(heldCount));
        }
        return allNotes;
    }

    private void appendCsvSummary() {
        listNotes().forEach(note -> appendTrailerRow("note", note));
        sums.forEach((group, sum) -> appendTrailerRow(
                "total",
                "status=%s state=%s count=%s amount=%s currency=%s"
                        .formatted(
                                formatStatus(group.status(), "none"),
                                JsonValues.getLabel(group.state()),
                                sum.count(),
                                JsonValues.formatAmount(sum.amountMinor(), group.currency()),
                                group.currency())));
        appendTrailerRow("count", Long.toString(payoutCount));
    }

    /** Leaves the amount column empty, so that its sum in a spreadsheet is right. */
    private void appendTrailerRow(String label, String text) {
        lines.append(CsvCells.TRAILER_PREFIX + label + ",\"" + text + '"' + ",".repeat(COLUMNS.length - 2) + "\r\n");
    }

    private void appendCsvRow(StoredPayout payout) {
        PayoutEvidence evidence = payout.getEvidence();
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), payout.getBody());
        int shard = shardMap.getAccountShard(evidence.getAccountId());
        boolean isInLedger = payout.getGapStatus() != GapStatus.GAP_STATUS_UNSPECIFIED;
        lines.append(CsvCells.formatRow(
                CsvCells.quoteText(scope.toLocalText(evidence.getIdempotencyKey())),
                CsvCells.quoteText(scope.toLocalText(evidence.getAccountId())),
                JsonValues.formatAmount(BigInteger.valueOf(evidence.getAmountMinor()), evidence.getCurrency()),
                evidence.getCurrency(),
                formatStatus(payout.getGapStatus(), ""),
                JsonValues.getLabel(payout.getState()),
                CsvCells.quoteText(payout.getReceiptId()),
                CsvCells.quoteText(request.getDestination().getHolderName()),
                payout.getBody().isEmpty()
                        ? ""
                        : CsvCells.quoteText(PayoutSerializer.maskAccountNumber(
                                request.getDestination().getAccountNumber())),
                CsvCells.quoteText(request.getReference()),
                payout.getLedgersList().stream()
                        .map(ledger -> new LedgerId(shard, ledger.getLedgerEpoch()).toString())
                        .collect(Collectors.joining(" ")),
                isInLedger ? CsvCells.quoteText(payout.getGapSource()) : "",
                Integer.toString(shard),
                Long.toString(payout.getVersion()),
                Instant.ofEpochMilli(payout.getCreatedAtMs()).toString(),
                "",
                "",
                CsvCells.quoteText(scope.toLocalText(evidence.getPayRunId())),
                CsvCells.quoteText(scope.toLocalText(evidence.getReplaces())),
                CsvCells.quoteText(scope.toLocalText(payout.getReplacedBy())),
                CsvCells.quoteText(
                        payout.hasBankReturn() ? payout.getBankReturn().getCode() : payout.getDeclineCode()),
                CsvCells.quoteText(scope.toLocalText(describeConflicts(payout))),
                Boolean.toString(PayoutOutcomes.isOwed(payout)),
                CsvCells.quoteText(payout.getWrittenOffBy().getReason()),
                CsvCells.quoteText(payout.getCancelledBy().getReason()),
                CancellationGroup.isReported(payout)
                        ? CancellationGroup.classify(payout).name().toLowerCase(Locale.ROOT)
                        : "",
                PayoutSerializer.formatHoldReason(payout),
                CsvCells.quoteText(evidence.getIdempotencyKey()),
                CsvCells.quoteText(evidence.getAccountId()),
                CsvCells.quoteText(evidence.getReplaces())));
    }

    private static String describeConflicts(StoredPayout payout) {
        List<String> sentences = new ArrayList<>();
        if (payout.getLateReceipt()) {
            sentences.add("receipt_id=%s arrived after the payout was closed with another result."
                    .formatted(payout.getReceiptId()));
        }
        payout.getConflictingReceiptsList()
                .forEach(conflict ->
                        sentences.add(conflict.getExplanation() + (conflict.getReversed() ? " It was reversed." : "")));
        return String.join(" ", sentences);
    }

    private static String formatStatus(GapStatus status, String absentLabel) {
        return status == GapStatus.GAP_STATUS_UNSPECIFIED ? absentLabel : JsonValues.getLabel(status);
    }
}
