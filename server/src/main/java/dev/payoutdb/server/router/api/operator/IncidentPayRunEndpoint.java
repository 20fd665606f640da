package dev.payoutdb.server.router.api.operator;

import static java.util.Objects.requireNonNullElse;

import com.fasterxml.jackson.core.JsonGenerator;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.server.router.api.http.Cursors;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import io.vertx.core.Future;
import io.vertx.core.Promise;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Counts an incident's payouts by pay run. The primaries count each page, so that no payout travels. */
public final class IncidentPayRunEndpoint {
    private final AdminClient client;
    private final IncidentIndex incidents;

    public IncidentPayRunEndpoint(AdminClient client, IncidentIndex incidents) {
        this.client = client;
        this.incidents = incidents;
    }

    public void listPayRuns(Exchange exchange) {
        String incidentId = exchange.getPathParameter("id");
        int limit = exchange.getQuery().getLimit();
        exchange.reserveItems(limit);
        String listName = "pay runs " + incidentId;
        Tally tally =
                new Tally(exchange, requireNonNullElse(Cursors.decode(listName, exchange.getQuery()), ""), limit + 1);
        Future<?> counted = ShardReplies.askAllShards(
                        client,
                        shard ->
                                client.sendInSession(exchange, shard, AdminClient.LIST_LEDGERS, AdminClient.TIMEOUT_MS))
                .compose(shards -> Future.all(countLedgers(incidentId, shards, tally)));
        exchange.continueAfter(counted, _ -> {
            List<Map.Entry<String, Long>> page =
                    tally.counts.entrySet().stream().limit(limit).toList();
            exchange.replyArray(
                    "data",
                    page,
                    IncidentPayRunEndpoint::writeCount,
                    json -> json.writeStringField(
                            "next_cursor",
                            tally.counts.size() > limit
                                    ? Cursors.encode(listName, page.getLast().getKey())
                                    : null));
        });
    }

    private static void writeCount(JsonGenerator json, Map.Entry<String, Long> count) throws IOException {
        json.writeStartObject();
        json.writeStringField("pay_run_id", count.getKey());
        json.writeNumberField("payout_count", count.getValue());
        json.writeEndObject();
    }

    private List<Future<Void>> countLedgers(String incidentId, ShardReplies<AdminReply> shards, Tally tally) {
        shards.findProblem("the incident's ledgers are unknown").ifPresent(problem -> {
            throw problem;
        });
        shards.replies()
                .forEach((shard, reply) ->
                        reply.getLedgersList().forEach(view -> incidents.add(shard, view.getLedger())));
        List<Future<Void>> ledgerCounts = new ArrayList<>();
        shards.replies().forEach((shard, reply) -> {
            PayoutListing.Builder filter = PayoutListing.newBuilder().setCountPayRuns(true);
            for (LedgerView view : reply.getLedgersList()) {
                long epoch = view.getLedger().getNewEpoch();
                if (incidents.getIncidentId(new LedgerId(shard, epoch)).equals(incidentId)) {
                    Promise<Void> counted = Promise.promise();
                    tally.countPages(
                            ShardScan.create(shard).fixOrigin(reply),
                            filter.setLedgerEpoch(epoch).build(),
                            counted);
                    ledgerCounts.add(counted.future());
                    filter.addCountedLedgerEpochs(epoch);
                }
            }
        });
        if (ledgerCounts.isEmpty()) {
            throw new Problem(ProblemCode.NOT_FOUND, "No gap ledger has this incident_id.");
        }
        return ledgerCounts;
    }

    /** The counts of the first {@code capacity} pay runs after {@code afterPayRunId}. */
    private final class Tally {
        final NavigableMap<String, Long> counts = new TreeMap<>();
        private final Exchange exchange;
        private final String afterPayRunId;
        private final int capacity;

        Tally(Exchange exchange, String afterPayRunId, int capacity) {
            this.exchange = exchange;
            this.afterPayRunId = afterPayRunId;
            this.capacity = capacity;
        }

        void countPages(ShardScan scan, PayoutListing filter, Promise<Void> counted) {
            scan.requestPage(
                            client,
                            exchange,
                            scan.createPayoutRequest(filter, ShardScan.NODE_PAGE_SIZE),
                            AdminClient.TIMEOUT_MS)
                    .onComplete(
                            reply -> {
                                reply.getPayRunCountsMap().forEach(this::addCount);
                                scan.findRemainder(reply)
                                        .ifPresentOrElse(
                                                remainder -> countPages(remainder, filter, counted), counted::complete);
                            },
                            counted::fail);
        }

        private void addCount(String payRunId, long payoutCount) {
            if (payRunId.compareTo(afterPayRunId) > 0) {
                counts.merge(payRunId, payoutCount, Long::sum);
                if (counts.size() > capacity) {
                    counts.pollLastEntry();
                }
            }
        }
    }
}
