package dev.payoutdb.simulation.audit;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.LedgerView;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.server.router.Result;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.workload.Operator;
import dev.payoutdb.simulation.workload.Results;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * All that a shard's primary lists for an operator.
 *
 * @param entries each ledger's entries, by the ledger's epoch
 * @param salvage each ledger's salvaged payouts
 */
public record ShardListing(
        List<StoredPayout> payouts,
        List<StoredLedger> ledgers,
        Map<Long, List<StoredPayout>> entries,
        Map<Long, List<StoredPayout>> salvage) {
    private static final int PAGE_SIZE = 150;

    /** Reads the listings through a router, and returns nothing if a request fails. */
    public static Optional<ShardListing> read(SimulatedCluster cluster, Operator operator, int shard) {
        Optional<AdminReply> ledgerReply = awaitReply(cluster, onResult -> operator.listLedgers(shard, onResult));
        Optional<List<StoredPayout>> payouts = readPayouts(cluster, operator, shard, PayoutListing.newBuilder());
        if (ledgerReply.isEmpty() || payouts.isEmpty()) {
            return Optional.empty();
        }
        List<StoredLedger> ledgers = ledgerReply.get().getLedgersList().stream()
                .map(LedgerView::getLedger)
                .toList();
        Map<Long, List<StoredPayout>> entries = new TreeMap<>();
        Map<Long, List<StoredPayout>> salvage = new TreeMap<>();
        for (StoredLedger ledger : ledgers) {
            PayoutListing.Builder filter = PayoutListing.newBuilder().setLedgerEpoch(ledger.getNewEpoch());
            Optional<List<StoredPayout>> ledgerEntries = readPayouts(cluster, operator, shard, filter.clone());
            Optional<List<StoredPayout>> salvaged = ledger.hasSalvage()
                    ? readPayouts(cluster, operator, shard, filter.setSalvaged(true))
                    : Optional.of(List.of());
            if (ledgerEntries.isEmpty() || salvaged.isEmpty()) {
                return Optional.empty();
            }
            entries.put(ledger.getNewEpoch(), ledgerEntries.get());
            salvage.put(ledger.getNewEpoch(), salvaged.get());
        }
        return Optional.of(new ShardListing(payouts.get(), ledgers, entries, salvage));
    }

    private static Optional<List<StoredPayout>> readPayouts(
            SimulatedCluster cluster, Operator operator, int shard, PayoutListing.Builder listing) {
        List<StoredPayout> payouts = new ArrayList<>();
        listing.setLimit(PAGE_SIZE);
        while (true) {
            Optional<AdminReply> page = awaitReply(cluster, onResult -> operator.listPayouts(shard, listing, onResult));
            if (page.isEmpty()) {
                return Optional.empty();
            }
            payouts.addAll(page.get().getPayoutsList());
            if (!page.get().hasNextPosition()) {
                return Optional.of(payouts);
            }
            listing.setAfterPosition(page.get().getNextPosition());
        }
    }

    private static Optional<AdminReply> awaitReply(
            SimulatedCluster cluster, Consumer<Consumer<Result<AdminReply>>> request) {
        return Results.findValue(cluster.awaitResult(2 * Operator.TIMEOUT_MS, request))
                .filter(reply -> reply.getResult().getCode() == AdminResult.Code.OK);
    }
}
