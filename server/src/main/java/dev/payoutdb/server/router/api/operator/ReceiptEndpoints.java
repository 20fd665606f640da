package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.payout.PayoutValidator;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.OperatorAction;
import dev.payoutdb.core.proto.OtherSystems;
import dev.payoutdb.core.proto.Receipt;
import dev.payoutdb.core.proto.ReceiptLogStatus;
import dev.payoutdb.core.proto.StoredUnexplainedReceipt;
import dev.payoutdb.core.proto.UnexplainedReceipt;
import dev.payoutdb.core.proto.UnexplainedReceiptListing;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.operator.ShardListing.Entry;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.List;

/** The receipts that no batch explains, and what operators state about them. */
public final class ReceiptEndpoints {
    private static final int MAX_KEY_PREFIX_COUNT = 20;
    private static final AdminRequest READ_STATUS = AdminRequest.newBuilder()
            .setListUnexplainedReceipts(UnexplainedReceiptListing.getDefaultInstance())
            .build();

    private final AdminClient client;

    public ReceiptEndpoints(AdminClient client) {
        this.client = client;
    }

    public void listReceipts(Exchange exchange) {
        ShardListing.createForQuery(
                        exchange, client, new FindingSource(exchange.getQuery().getBoolean("include_accepted")))
                .reply(ReceiptEndpoints::writeFinding);
    }

    public void getStatus(Exchange exchange) {
        replyWithStatus(exchange, Future.succeededFuture());
    }

    public void acceptReceipts(Exchange exchange) {
        OperatorRequest.read(
                exchange,
                ApiLimits.MAX_SINGLE_BODY_BYTES,
                List.of("reason", "through_sequence"),
                request -> performAction(
                        exchange,
                        request,
                        OperatorAction.newBuilder()
                                .setAcceptReceiptsThroughSequence(request.getLong("through_sequence"))));
    }

    public void declareOtherSystems(Exchange exchange) {
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("reason", "key_prefixes"), request -> {
            List<String> prefixes = request.getStrings("key_prefixes");
            if (!request.hasField("key_prefixes")
                    || prefixes.size() > MAX_KEY_PREFIX_COUNT
                    || prefixes.stream().anyMatch(prefix -> prefix.length() > PayoutValidator.MAX_KEY_LENGTH)) {
                throw Problem.createInvalidField(
                        "key_prefixes",
                        "must be an array of at most %d strings of at most %d characters"
                                .formatted(MAX_KEY_PREFIX_COUNT, PayoutValidator.MAX_KEY_LENGTH));
            }
            performAction(
                    exchange,
                    request,
                    OperatorAction.newBuilder()
                            .setDeclareOtherSystems(OtherSystems.newBuilder().addAllKeyPrefixes(prefixes)));
        });
    }

    private void performAction(Exchange exchange, OperatorRequest request, OperatorAction.Builder action) {
        action.setAttribution(request.getAttribution(exchange));
        replyWithStatus(exchange, client.performAction(exchange, client.getPathShard(exchange), action.build()));
    }

    private void replyWithStatus(Exchange exchange, Future<?> precedingAction) {
        int shard = client.getPathShard(exchange);
        exchange.continueAfter(
                precedingAction.compose(_ -> client.sendToPrimary(shard, READ_STATUS, AdminClient.TIMEOUT_MS)),
                reply -> exchange.replyObject(json -> {
                    ReceiptLogStatus status = reply.getReceiptLog();
                    json.writeNumberField("shard", shard);
                    json.writeNumberField("unexplained_count", status.getUnexplainedCount());
                    json.writeNumberField("last_sequence", status.getLastSequence());
                    JsonValues.writeStrings(
                            json,
                            "other_system_key_prefixes",
                            status.getOtherSystems().getKeyPrefixesList());
                }));
    }

    private static void writeFinding(JsonGenerator json, ShardFinding item) throws IOException {
        UnexplainedReceipt finding = item.stored().getFinding();
        Receipt receipt = finding.getReceipt();
        json.writeStartObject();
        json.writeNumberField("shard", item.shard());
        json.writeNumberField("sequence", item.stored().getSequence());
        json.writeStringField("kind", JsonValues.getLabel(finding.getKind()));
        JsonValues.writeOptionalString(json, "idempotency_key", receipt.getIdempotencyKey());
        JsonValues.writeOptionalString(json, "receipt_id", receipt.getReceiptId());
        JsonValues.writeOptionalString(json, "result", getResultLabel(receipt));
        JsonValues.writeOptionalString(json, "account_id", finding.getAccountId());
        JsonValues.writeOptionalNumber(
                json, "amount_minor", !finding.getCurrency().isEmpty(), finding.getAmountMinor());
        JsonValues.writeOptionalString(json, "currency", finding.getCurrency());
        JsonValues.writeOptionalString(json, "invalid_reason", receipt.getInvalidReason());
        json.writeStringField("source", finding.getSource());
        JsonValues.writeTime(json, "found_at", item.stored().getFoundAtMs());
        json.writeBooleanField("accepted", item.isAccepted());
        json.writeEndObject();
    }

    private static String getResultLabel(Receipt receipt) {
        if (!receipt.getInvalidReason().isEmpty()) {
            return "";
        }
        if (!receipt.getReturnedReceiptId().isEmpty()) {
            return "returned";
        }
        if (receipt.getSubmitted()) {
            return "submitted";
        }
        return receipt.getDeclined() ? "declined" : "paid";
    }

    private record ShardFinding(int shard, StoredUnexplainedReceipt stored, boolean isAccepted) {}

    /** A finding's sequence serves as its position. */
    private record FindingSource(boolean includeAccepted) implements ShardListing.Source<ShardFinding> {
        @Override
        public String getName() {
            return "unexplained receipts " + includeAccepted;
        }

        @Override
        public AdminRequest createRequest(ShardScan scan, int limit) {
            return AdminRequest.newBuilder()
                    .setListUnexplainedReceipts(UnexplainedReceiptListing.newBuilder()
                            .setIncludeAccepted(includeAccepted)
                            .setAfterSequence(scan.afterPosition())
                            .setLimit(limit))
                    .build();
        }

        @Override
        public List<Entry<ShardFinding>> getEntries(int shard, AdminReply reply) {
            long acceptedSequence = reply.getReceiptLog().getAcceptedSequence();
            return reply.getUnexplainedReceiptsList().stream()
                    .map(stored -> new Entry<>(
                            stored.getSequence(),
                            new ShardFinding(shard, stored, stored.getSequence() <= acceptedSequence)))
                    .toList();
        }
    }
}
