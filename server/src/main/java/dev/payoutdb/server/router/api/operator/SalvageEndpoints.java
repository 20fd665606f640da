package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.Protos;
import dev.payoutdb.core.json.PayoutJson;
import dev.payoutdb.core.payout.PaySchedules;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutRequest;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.operator.ExportStream.Range;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;

/** Lists the payouts that only a returned witness or node had, and exports the payable ones as requests. */
public final class SalvageEndpoints {
    private final AdminClient client;
    private final ExportEndpoints exports;

    public SalvageEndpoints(AdminClient client, IncidentIndex incidents) {
        this.client = client;
        exports = new ExportEndpoints(client, incidents);
    }

    public void listPayouts(Exchange exchange) {
        LedgerId id = LedgerId.parse(
                exchange.getPathParameter("id"), client.getTopology().getShardCount());
        new ShardListing<>(
                        exchange, client, new ListEndpoints.PayoutSource(createFilter(id)), id.shard(), id.shard() + 1)
                .reply(SalvageEndpoints::writePayout);
    }

    public void exportLedger(Exchange exchange) {
        exportRequests(exchange, exports::selectLedger);
    }

    public void exportIncident(Exchange exchange) {
        exportRequests(exchange, exports::selectIncident);
    }

    private void exportRequests(Exchange exchange, Function<Exchange, Future<List<ExportEndpoints.Ledger>>> selector) {
        // CSV has no column for metadata, and marks text for spreadsheets, so it would change the requests.
        PayoutExport.Format format = exchange.getQuery()
                .getEnum("format", List.of(PayoutExport.Format.JSONL))
                .orElse(PayoutExport.Format.JSONL);
        exchange.continueAfter(selector.apply(exchange), ledgers -> {
            List<Range> ranges = ledgers.stream()
                    .map(ledger -> new Range(ledger.scan(), createFilter(ledger.id())))
                    .toList();
            List<String> notes = ledgers.stream()
                    .map(ledger -> "payable salvaged payouts of ledger " + ledger.id())
                    .toList();
            // A refusal after the first byte could only break the stream.
            List<Future<AdminReply>> probes = ranges.stream()
                    .map(range -> range.scan()
                            .requestPage(
                                    client,
                                    exchange,
                                    range.scan().createPayoutRequest(range.filter(), 1),
                                    AdminClient.TIMEOUT_MS))
                    .toList();
            exchange.continueAfter(
                    Future.all(probes),
                    _ -> new ExportStream(
                                    exchange,
                                    client,
                                    new PayoutExport(
                                            format,
                                            exchange.getScope(),
                                            notes,
                                            client.getTopology().getShardMap(),
                                            SalvageEndpoints::writeRequest),
                                    ranges,
                                    payout -> payout.getSalvageStatus() == SalvageStatus.PAYABLE)
                            .start());
        });
    }

    private static PayoutListing createFilter(LedgerId id) {
        return PayoutListing.newBuilder()
                .setLedgerEpoch(id.epoch())
                .setSalvaged(true)
                .build();
    }

    private static void writeRequest(JsonGenerator json, StoredPayout payout) throws IOException {
        PayoutRequest request = Protos.parse(PayoutRequest.parser(), payout.getBody());
        PayoutJson.writeRequestFields(json, request);
        PaySchedules.writeField(json, request.getSchedule());
        if (!payout.getEvidence().getPayRunId().isEmpty()) {
            json.writeStringField("pay_run_id", payout.getEvidence().getPayRunId());
        }
        JsonValues.writeOptionalString(json, "split", payout.getEvidence().getSplit());
    }

    private static void writePayout(JsonGenerator json, StoredPayout payout) throws IOException {
        PayoutEvidence evidence = payout.getEvidence();
        json.writeStartObject();
        json.writeStringField("idempotency_key", evidence.getIdempotencyKey());
        json.writeStringField("account_id", evidence.getAccountId());
        json.writeNumberField("amount_minor", evidence.getAmountMinor());
        json.writeStringField("currency", evidence.getCurrency());
        JsonValues.writeOptionalString(
                json,
                "holder_name",
                Protos.parse(PayoutRequest.parser(), payout.getBody())
                        .getDestination()
                        .getHolderName());
        JsonValues.writeOptionalString(json, "pay_run_id", evidence.getPayRunId());
        JsonValues.writeOptionalString(json, "replaces", evidence.getReplaces());
        JsonValues.writeTime(json, "created_at", payout.getCreatedAtMs());
        json.writeStringField("source", payout.getGapSource());
        json.writeStringField("status", JsonValues.getLabel(payout.getSalvageStatus()));
        json.writeEndObject();
    }
}
