package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Joiner;
import com.google.common.base.Splitter;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.Employers;
import dev.payoutdb.core.payout.InvalidPayoutException;
import dev.payoutdb.core.payout.WageClaims;
import dev.payoutdb.core.proto.HeldRowCursor;
import dev.payoutdb.core.proto.HeldRowListing;
import dev.payoutdb.core.proto.HeldRunListing;
import dev.payoutdb.core.proto.PayFileReply;
import dev.payoutdb.core.proto.PayFileRequest;
import dev.payoutdb.core.proto.RunApproval;
import dev.payoutdb.core.proto.RunHoldView;
import dev.payoutdb.core.proto.StoredRunHold;
import dev.payoutdb.core.proto.WageClaim;
import dev.payoutdb.server.router.api.http.ApiLimits;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.EmployerScope;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import io.vertx.core.Future;
import java.io.IOException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Lists held pay runs and their rows, and approves them. The primary of the employer's home shard decides everything. */
public final class HoldEndpoints {
    private static final int MAX_RUNS_PER_PAGE = 500;
    private static final int MAX_ROWS_PER_PAGE = 1_000;

    private final AdminClient client;

    public HoldEndpoints(AdminClient client) {
        this.client = client;
    }

    public void listRuns(Exchange exchange) {
        EmployerScope scope = exchange.getScope();
        boolean onlyUnapproved = exchange.getQuery().getBoolean("awaiting_approval");
        String listName = "held pay runs" + scope.getCursorSuffix();
        int limit = Math.min(exchange.getQuery().getLimit(), MAX_RUNS_PER_PAGE);
        boolean allowsPartial = exchange.getQuery().getBoolean("allow_partial");
        exchange.reserveItems(limit);
        PayFileRequest request = PayFileRequest.newBuilder()
                .setEmployer(scope.employer())
                .setListHeldRuns(HeldRunListing.newBuilder()
                        .setOnlyUnapproved(onlyUnapproved)
                        .setAfterPayRunId(Strings.nullToEmpty(Cursors.decode(listName, exchange.getQuery())))
                        .setLimit(limit))
                .build();
        IntFunction<Future<PayFileReply>> sender =
                shard -> PayFileEndpoints.sendToShard(client, exchange, shard, request);
        Future<ShardReplies<PayFileReply>> pages = scope.isCluster()
                ? ShardReplies.askAllShards(client, sender)
                : ShardReplies.askShards(
                        List.of(client.getTopology().getShardMap().getHomeShard(scope.employer())), sender);
        exchange.continueAfter(pages, shards -> {
            Optional<Problem> problem = shards.findProblem("the held pay runs cannot be listed");
            if (problem.isPresent() && !allowsPartial) {
                throw problem.get();
            }
            List<RunHoldView> page = shards.replies().values().stream()
                    .flatMap(reply -> reply.getHoldsList().stream())
                    .sorted(Comparator.comparing(RunHoldView::getPayRunId, PayRunPageMerger.ID_ORDER))
                    .limit(limit)
                    .toList();
            List<RunHoldView> selected = page.stream()
                    .filter(view -> !onlyUnapproved || view.getState() == RunHoldView.State.AWAITING_APPROVAL)
                    .toList();
            exchange.replyArray("data", selected, HoldEndpoints::writeHold, json -> {
                json.writeStringField(
                        "next_cursor",
                        page.size() < limit
                                ? null
                                : Cursors.encode(listName, page.getLast().getPayRunId()));
                if (allowsPartial) {
                    shards.writeUnavailableShards(json);
                }
            });
        });
    }

    public void listRows(Exchange exchange) throws InvalidPayoutException {
        String payRunId = new PayRunCalls(client, exchange).getPayRunId();
        String listName = "held rows of " + payRunId;
        HeldRowListing.Builder listing = HeldRowListing.newBuilder()
                .setPayRunId(payRunId)
                .setLimit(Math.min(exchange.getQuery().getLimit(), MAX_ROWS_PER_PAGE));
        String cursor = Cursors.decode(listName, exchange.getQuery());
        if (cursor != null) {
            parseCursor(cursor, listing);
        }
        exchange.reserveItems(listing.getLimit());
        exchange.continueAfter(
                PayFileEndpoints.sendRequest(
                        client,
                        exchange,
                        Employers.parseEmployer(payRunId),
                        PayFileRequest.newBuilder().setListHeldRows(listing)),
                reply -> {
                    String digest = reply.getHolds(0).getDigest();
                    HeldRowCursor next = reply.getNextHeldRow();
                    exchange.replyArray("data", reply.getHeldRowsList(), HoldEndpoints::writeRow, json -> {
                        json.writeStringField("digest", digest);
                        json.writeStringField(
                                "next_cursor",
                                reply.hasNextHeldRow()
                                        ? Cursors.encode(
                                                listName,
                                                Joiner.on(':')
                                                        .join(
                                                                digest,
                                                                next.getFileNumber(),
                                                                next.getPageIndex(),
                                                                next.getOffset()))
                                        : null);
                    });
                });
    }

    private static void parseCursor(String cursor, HeldRowListing.Builder listing) {
        List<String> parts = Splitter.on(':').splitToList(cursor);
        if (parts.size() != 4) {
            throw Cursors.createInvalidCursorProblem();
        }
        listing.setDigest(parts.getFirst())
                .setCursor(HeldRowCursor.newBuilder()
                        .setFileNumber(Cursors.parseNumber(parts.get(1), 1, Long.MAX_VALUE))
                        .setPageIndex((int) Cursors.parseNumber(parts.get(2), 0, Integer.MAX_VALUE / 2))
                        .setOffset((int) Cursors.parseNumber(parts.get(3), 0, WageClaims.PAGE_ROW_COUNT)));
    }

    public void approveRun(Exchange exchange) throws InvalidPayoutException {
        String payRunId = new PayRunCalls(client, exchange).getPayRunId();
        OperatorRequest.read(exchange, ApiLimits.MAX_SINGLE_BODY_BYTES, List.of("digest", "reason"), request -> {
            RunApproval.Builder approval = RunApproval.newBuilder()
                    .setPayRunId(payRunId)
                    .setDigest(request.getText("digest"))
                    .setApprovedBy(request.getAttribution(exchange));
            exchange.continueAfter(
                    PayFileEndpoints.sendRequest(
                            client,
                            exchange,
                            Employers.parseEmployer(payRunId),
                            PayFileRequest.newBuilder().setApprove(approval)),
                    reply -> exchange.reply(200, json -> writeHold(json, reply.getHolds(0))));
        });
    }

    static void writeHold(JsonGenerator json, RunHoldView view) throws IOException {
        StoredRunHold hold = view.getHold();
        json.writeStartObject();
        json.writeStringField("pay_run_id", view.getPayRunId());
        json.writeStringField("employer", Employers.parseEmployer(view.getPayRunId()));
        json.writeStringField("state", JsonValues.getLabel(view.getState()));
        JsonValues.writeTime(json, "release_at", hold.getReleaseAtMs());
        json.writeStringField("pay_date", Strings.emptyToNull(hold.getSchedule().getPayDate()));
        json.writeStringField("effective_date", Strings.emptyToNull(hold.getEffectiveDate()));
        JsonValues.writeTime(
                json,
                "released_at",
                hold.getReleasesCount() == 0 ? 0 : hold.getReleases(0).getReleasedAtMs());
        json.writeStringField("digest", Strings.emptyToNull(view.getDigest()));
        json.writeNumberField("row_count", hold.getRowCount());
        writeAmounts(json, "amounts", hold.getAmountsByCurrencyMap());
        JsonValues.writeStrings(json, "submitted_by", hold.getSubmittersList());
        JsonValues.writeOptionalObject(json, "approval", hold.hasApproval(), _ -> {
            JsonValues.writeAttributionFields(json, hold.getApproval().getApprovedBy());
            JsonValues.writeTime(json, "approved_at", hold.getApproval().getApprovedAtMs());
        });
        json.writeEndObject();
    }

    static void writeAmounts(JsonGenerator json, String name, Map<String, Long> amountsByCurrency) throws IOException {
        JsonValues.writeArray(json, name, List.copyOf(new TreeMap<>(amountsByCurrency).entrySet()), (_, amount) -> {
            json.writeStartObject();
            json.writeStringField("currency", amount.getKey());
            json.writeNumberField("amount_minor", amount.getValue());
            json.writeEndObject();
        });
    }

    private static void writeRow(JsonGenerator json, WageClaim row) throws IOException {
        json.writeStartObject();
        json.writeStringField("idempotency_key", row.getIdempotencyKey());
        json.writeStringField("account_id", row.getAccountId());
        json.writeStringField("split", Strings.emptyToNull(row.getSplit()));
        json.writeNumberField("amount_minor", row.getAmountMinor());
        json.writeStringField("currency", row.getCurrency());
        json.writeStringField("account_number", "****" + row.getAccountNumberSuffix());
        json.writeStringField("replaces", Strings.emptyToNull(row.getReplaces()));
        json.writeEndObject();
    }
}
