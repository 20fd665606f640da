package dev.payoutdb.server.router.api.operator;

import dev.payoutdb.core.payout.EpochStarts;
import dev.payoutdb.core.payout.ListingPlan;
import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.api.http.Exchange;
import dev.payoutdb.server.router.api.http.JsonValues;
import dev.payoutdb.server.router.api.http.Problem;
import dev.payoutdb.server.router.api.http.ProblemCode;
import dev.payoutdb.server.router.api.operator.ExportStream.Range;
import dev.payoutdb.server.router.api.payouts.LedgerId;
import io.vertx.core.Future;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The exports of payouts, ledgers and incidents. Each first asks its shards, so that an unavailable one gives a 503. */
public final class ExportEndpoints {
    /** Half a node's page, so that a range of twice the mean density still takes one request. */
    private static final int PAYOUTS_PER_RANGE = ShardScan.NODE_PAGE_SIZE / 2;

    private final AdminClient client;
    private final IncidentIndex incidents;

    record Ledger(LedgerId id, StoredLedger stored, ShardScan scan) {}

    public ExportEndpoints(AdminClient client, IncidentIndex incidents) {
        this.client = client;
        this.incidents = incidents;
    }

    public void exportPayouts(Exchange exchange) {
        OptionalLong shardFilter =
                exchange.getQuery().getLong("shard", 0, client.getTopology().getShardCount() - 1);
        List<Integer> shards = shardFilter.isPresent() ? List.of((int) shardFilter.getAsLong()) : listAllShards();
        PayoutListing filter = ListEndpoints.parseFilter(exchange).build();
        String note = "payouts of " + (shardFilter.isPresent() ? "shard " + shards.getFirst() : "all shards");
        exchange.continueAfter(
                readLedgers(exchange, shards).map(ledgers -> requireRebuiltClaims(ledgers, filter)),
                ledgers -> startStream(
                        exchange,
                        filter,
                        List.of(note),
                        ledgers.stream()
                                .map(Ledger::scan)
                                .distinct()
                                .map(scan -> new Range(scan, filter))
                                .toList()));
    }

    /** Returns {@code ledgers}, or throws if a primary would refuse the pages of {@code filter} once the stream has begun. */
    private static List<Ledger> requireRebuiltClaims(List<Ledger> ledgers, PayoutListing filter) {
        List<Integer> shards = ledgers.stream()
                .filter(ledger -> EpochStarts.hasUnknownRange(ledger.stored().getStart())
                        && ledger.stored().getSignedOffAtMs() == 0
                        && !ledger.stored().getClaimsRebuilt())
                .map(ledger -> ledger.id().shard())
                .distinct()
                .toList();
        if (!shards.isEmpty() && !ListingPlan.isNeededForRecovery(filter)) {
            String detail =
                    "After a restore or a forced failover, shards %s cannot tell yet which payouts were sent. See: payoutdb ledger list --open"
                            .formatted(shards);
            throw new Problem(ProblemCode.SHARD_UNAVAILABLE, detail).setUnavailableShards(shards);
        }
        return ledgers;
    }

    public void exportLedger(Exchange exchange) {
        PayoutListing filter = ListEndpoints.parseFilter(exchange).build();
        exchange.continueAfter(selectLedger(exchange), ledgers -> exportEntries(exchange, filter, ledgers));
    }

    public void exportIncident(Exchange exchange) {
        PayoutListing filter = ListEndpoints.parseFilter(exchange).build();
        exchange.continueAfter(selectIncident(exchange), ledgers -> exportEntries(exchange, filter, ledgers));
    }

    /** Returns the ledger that the path names. */
    Future<List<Ledger>> selectLedger(Exchange exchange) {
        LedgerId id = LedgerId.parse(
                exchange.getPathParameter("id"), client.getTopology().getShardCount());
        return selectLedgers(exchange, List.of(id.shard()), id::equals, "There is no gap ledger " + id);
    }

    /** Returns the ledgers of the incident that the path names. */
    Future<List<Ledger>> selectIncident(Exchange exchange) {
        String incidentId = exchange.getPathParameter("id");
        return selectLedgers(
                exchange,
                listAllShards(),
                id -> incidents.getIncidentId(id).equals(incidentId),
                "No gap ledger has this incident_id.");
    }

    private List<Integer> listAllShards() {
        return IntStream.range(0, client.getTopology().getShardCount()).boxed().toList();
    }

    private Future<List<Ledger>> selectLedgers(
            Exchange exchange, List<Integer> shards, Predicate<LedgerId> selector, String notFoundDetail) {
        return readLedgers(exchange, shards).map(allLedgers -> {
            if (shards.size() == client.getTopology().getShardCount()) {
                allLedgers.forEach(ledger -> incidents.add(ledger.id().shard(), ledger.stored()));
            }
            List<Ledger> ledgers = allLedgers.stream()
                    .filter(ledger -> selector.test(ledger.id()))
                    .toList();
            if (ledgers.isEmpty()) {
                throw new Problem(ProblemCode.NOT_FOUND, notFoundDetail);
            }
            return ledgers;
        });
    }

    private void exportEntries(Exchange exchange, PayoutListing filter, List<Ledger> ledgers) throws IOException {
        startStream(
                exchange,
                filter,
                ledgers.stream().map(ExportEndpoints::describeLedger).toList(),
                ledgers.stream()
                        .flatMap(ledger -> splitLedger(ledger, filter).stream())
                        .toList());
    }

    /** Every shard has at least the ledger of its present epoch. The replies fix the origins of the scans. */
    private Future<List<Ledger>> readLedgers(Exchange exchange, List<Integer> shards) {
        List<Future<AdminReply>> replies = shards.stream()
                .map(shard -> client.sendInSession(exchange, shard, AdminClient.LIST_LEDGERS, AdminClient.TIMEOUT_MS))
                .toList();
        return Future.all(replies).map(_ -> {
            List<Ledger> ledgers = new ArrayList<>();
            for (int index = 0; index < shards.size(); index++) {
                AdminReply reply = replies.get(index).result();
                for (LedgerView view : reply.getLedgersList()) {
                    ledgers.add(new Ledger(
                            new LedgerId(shards.get(index), view.getLedger().getNewEpoch()),
                            view.getLedger(),
                            ShardScan.create(shards.get(index)).fixOrigin(reply)));
                }
            }
            return ledgers;
        });
    }

    private static String describeLedger(Ledger ledger) {
        return "ledger %s, %s, %s"
                .formatted(
                        ledger.id(),
                        !EpochStarts.isComplete(ledger.stored()) ? "INCOMPLETE" : "complete",
                        ledger.stored().getSignedOffAtMs() != 0 ? "signed off" : "not signed off");
    }

    /** The last range has no end, because a forced failover's ledger has entries after its end position. */
    private static List<Range> splitLedger(Ledger ledger, PayoutListing filter) {
        long readCount = ListingPlan.createForLedger(filter, ledger.stored()).estimateReadCount(ledger.stored());
        long afterPosition = ledger.stored().getStart().getReplayPosition();
        long endPosition = ledger.stored().getEndPosition();
        long positionsPerRange = Math.max(
                PAYOUTS_PER_RANGE,
                Math.ceilDiv(endPosition - afterPosition, Math.max(1, readCount / PAYOUTS_PER_RANGE)));
        PayoutListing entries =
                filter.toBuilder().setLedgerEpoch(ledger.id().epoch()).build();
        List<Range> ranges = new ArrayList<>();
        for (; afterPosition + positionsPerRange < endPosition; afterPosition += positionsPerRange) {
            ranges.add(new Range(
                    ledger.scan().startAfter(afterPosition).endAt(afterPosition + positionsPerRange), entries));
        }
        ranges.add(new Range(ledger.scan().startAfter(afterPosition), entries));
        return ranges;
    }

    private void startStream(Exchange exchange, PayoutListing filter, List<String> subjectNotes, List<Range> ranges)
            throws IOException {
        List<String> notes = new ArrayList<>(subjectNotes);
        if (filter.getGapStatus() != GapStatus.GAP_STATUS_UNSPECIFIED) {
            notes.add("only status " + JsonValues.getLabel(filter.getGapStatus()));
        }
        if (filter.getState() != PayoutState.PAYOUT_STATE_UNSPECIFIED) {
            notes.add("only state " + JsonValues.getLabel(filter.getState()));
        }
        if (!filter.getEmployer().isEmpty()) {
            notes.add("only employer " + filter.getEmployer());
        }
        if (filter.getOwed()) {
            notes.add("only payouts that are owed");
        }
        if (filter.getConflict()) {
            notes.add("only payouts with an open conflict");
        }
        if (!filter.getPayRunId().isEmpty()) {
            notes.add("only one pay run");
        }
        if (filter.hasCreatedSinceMs()) {
            notes.add("only payouts created since " + Instant.ofEpochMilli(filter.getCreatedSinceMs()));
        }
        if (filter.hasCreatedBeforeMs()) {
            notes.add("only payouts created before " + Instant.ofEpochMilli(filter.getCreatedBeforeMs()));
        }
        String search = exchange.getQuery().getString("key_or_account");
        if (search != null) {
            notes.add("only one key or account");
        }
        PayoutExport.Format format = exchange.getQuery()
                .getEnum("format", List.of(PayoutExport.Format.values()))
                .orElse(PayoutExport.Format.CSV);
        PayoutExport export = new PayoutExport(
                format, exchange.getScope(), notes, client.getTopology().getShardMap());
        new ExportStream(
                        exchange,
                        client,
                        export,
                        ranges,
                        payout -> search == null
                                || hasKeyOrAccount(payout, search)
                                || hasKeyOrAccount(payout, search.strip()))
                .start();
    }

    private static boolean hasKeyOrAccount(StoredPayout payout, String text) {
        return payout.getEvidence().getIdempotencyKey().equals(text)
                || payout.getEvidence().getAccountId().equals(text);
    }
}
