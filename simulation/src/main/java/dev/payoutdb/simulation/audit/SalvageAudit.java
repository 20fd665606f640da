package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;
import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.payoutdb.core.payout.RequestHash;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.SalvageStatus;
import dev.payoutdb.core.proto.StoredLedger;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.simulation.cluster.Machine;
import dev.payoutdb.simulation.cluster.SimulatedCluster;
import dev.payoutdb.simulation.history.KnownChunk;
import dev.payoutdb.simulation.history.ShardHistory;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** Checks that a forced failover has lost no payout that a running witness or node still had, and that the salvage invents none. */
final class SalvageAudit {
    private SalvageAudit() {}

    static void verifySalvage(SimulatedCluster cluster, int shard, ShardListing listing) {
        Map<String, StoredPayout> stored = Maps.uniqueIndex(
                listing.payouts(), payout -> payout.getEvidence().getIdempotencyKey());
        Map<ByteString, StoredPayout> salvaged = new HashMap<>();
        for (StoredLedger ledger : listing.ledgers()) {
            List<StoredPayout> payouts = requireNonNull(listing.salvage().get(ledger.getNewEpoch()));
            long missingCount = payouts.stream()
                    .map(StoredPayout::getSalvageStatus)
                    .filter(status -> status != SalvageStatus.STORED && status != SalvageStatus.DISMISSED)
                    .count();
            verify(
                    ledger.getSalvage().getCount() == payouts.size()
                            && ledger.getSalvage().getMissingCount() == missingCount,
                    "salvage-miscounted",
                    "%s, but it lists %s, and %s as missing",
                    ledger.getSalvage(),
                    payouts.size(),
                    missingCount);
            for (StoredPayout payout : payouts) {
                verify(
                        salvaged.put(payout.getEvidence().getRequestHash(), payout) == null,
                        "salvaged-twice",
                        "%s",
                        payout);
                verifyPayable(cluster, payout, stored);
            }
        }
        for (ShardHistory.LostPayout lost :
                cluster.getMonitor().getHistory(shard).getLostPayouts()) {
            PayoutEvidence evidence = lost.evidence();
            StoredPayout payout = stored.get(evidence.getIdempotencyKey());
            boolean isStored =
                    payout != null && payout.getEvidence().getPaymentHash().equals(evidence.getPaymentHash());
            StoredPayout entry = salvaged.get(evidence.getRequestHash());
            for (KnownChunk.DiskId holder : lost.holders()) {
                Machine machine = cluster.getMachine(holder.processName());
                verify(
                        isStored
                                || (entry != null && !entry.getBody().isEmpty())
                                || !machine.isRunning()
                                || !machine.getDiskId().equals(holder),
                        "lost-payout-not-salvaged",
                        "%s has returned with key=%s, which is neither stored nor salvaged",
                        holder.processName(),
                        evidence.getIdempotencyKey());
            }
        }
    }

    private static void verifyPayable(SimulatedCluster cluster, StoredPayout payout, Map<String, StoredPayout> stored) {
        cluster.getWorld()
                .trace()
                .countPath("final.salvaged-" + payout.getSalvageStatus().name().toLowerCase(Locale.ROOT));
        verify(
                payout.getSalvageStatus() != SalvageStatus.PAYABLE
                        || (RequestHash.compute(payout.getBody())
                                        .equals(payout.getEvidence().getRequestHash())
                                && !stored.containsKey(payout.getEvidence().getIdempotencyKey())),
                "salvage-not-payable",
                "%s",
                payout);
    }
}
