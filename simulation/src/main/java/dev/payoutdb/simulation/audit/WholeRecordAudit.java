package dev.payoutdb.simulation.audit;

import static dev.payoutdb.simulation.runtime.Violation.verify;

import dev.payoutdb.core.proto.GapStatus;
import dev.payoutdb.core.proto.StoredPayout;
import dev.payoutdb.simulation.workload.WriteHistory;
import java.util.List;

/** Checks what whole records at the witnesses promise: no acknowledged payout needs a receipt or a client to be restored. */
public final class WholeRecordAudit {
    private WholeRecordAudit() {}

    public static void verifyEntriesRecovered(List<ShardListing> listings, WriteHistory writes) {
        for (ShardListing listing : listings) {
            for (StoredPayout payout : listing.payouts()) {
                verify(
                        payout.getLedgersCount() == 0
                                || payout.getGapStatus() == GapStatus.RECOVERED
                                || !writes.isAcknowledged(payout.getEvidence().getIdempotencyKey()),
                        "entry-not-recovered",
                        "%s",
                        payout);
            }
        }
    }
}
