package dev.payoutdb.server.router.api.operator;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.common.base.Strings;
import dev.payoutdb.core.payout.Totals;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminRequest;
import dev.payoutdb.core.proto.PayRunListing;
import dev.payoutdb.core.proto.PayRunPage;
import dev.payoutdb.core.proto.Total;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.operator.PayRunPageMerger.MergedPage;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Lists the pay runs by ID, each summed over all shards. */
public final class PayRunListEndpoint {
    private final AdminClient client;

    public PayRunListEndpoint(AdminClient client) {
        this.client = client;
    }

    public void listPayRuns(Exchange exchange) {
        String search = Strings.nullToEmpty(exchange.getQuery().getString("search"));
        String listName = "pay runs with " + search;
        int limit = exchange.getQuery().getLimit();
        boolean allowsPartial = exchange.getQuery().getBoolean("allow_partial");
        AdminRequest request = AdminRequest.newBuilder()
                .setListPayRuns(PayRunListing.newBuilder()
                        .setSearch(search)
                        .setAfterPayRunId(Strings.nullToEmpty(Cursors.decode(listName, exchange.getQuery())))
                        .setLimit(limit))
                .build();
        exchange.reserveItems(limit);
        exchange.continueAfter(
                ShardReplies.askAllShards(
                        client,
                        shard -> client.sendInSession(exchange, shard, request, AdminClient.TIMEOUT_MS)
                                .map(AdminReply::getPayRunPage)),
                shards -> {
                    Optional<Problem> problem = shards.findProblem("the pay runs cannot be listed");
                    if (problem.isPresent() && !allowsPartial) {
                        throw problem.get();
                    }
                    MergedPage page =
                            PayRunPageMerger.mergePages(shards.replies().values(), limit);
                    String nextAfterId = page.nextAfterPayRunId();
                    exchange.replyArray("data", page.runs(), PayRunListEndpoint::writePayRun, json -> {
                        json.writeStringField(
                                "next_cursor", nextAfterId == null ? null : Cursors.encode(listName, nextAfterId));
                        if (allowsPartial) {
                            shards.writeUnavailableShards(json);
                        }
                    });
                });
    }

    private static void writePayRun(JsonGenerator json, List<PayRunPage.Part> parts) throws IOException {
        json.writeStartObject();
        json.writeStringField("pay_run_id", parts.getFirst().getPayRunId());
        json.writeBooleanField("has_cancellation", parts.stream().anyMatch(PayRunPage.Part::getCancelled));
        JsonValues.writeArray(json, "totals", sumTotals(parts, PayRunPage.Part::getTotalsList), JsonValues::writeTotal);
        JsonValues.writeArray(
                json, "owed", sumTotals(parts, PayRunPage.Part::getOwedTotalsList), JsonValues::writeTotal);
        json.writeEndObject();
    }

    private static List<Total> sumTotals(List<PayRunPage.Part> parts, Function<PayRunPage.Part, List<Total>> selector) {
        return Totals.mergeGroups(
                parts.stream().map(selector).flatMap(List::stream).toList());
    }
}
