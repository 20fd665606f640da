package dev.payoutdb.server.node.state.rows;

import dev.payoutdb.core.proto.HoldPart;
import dev.payoutdb.core.proto.HoldRelease;
import dev.payoutdb.core.proto.PayoutEvidence;
import dev.payoutdb.core.proto.StoredPayoutOrBuilder;
import dev.payoutdb.server.node.state.StateTables;
import dev.payoutdb.server.node.state.store.RecordStamp;

/** Keeps the index of held payouts, and each hold's count of them. */
final class HoldRows {
    private HoldRows() {}

    /** Adds ({@code change} 1) or removes (-1) a payout whose hold is not released. */
    static void countHeldPayout(StateTables tables, StoredPayoutOrBuilder payout, int change) {
        PayoutEvidence evidence = payout.getEvidence();
        HoldPart part = tables.payRuns.getHoldPart(
                evidence.getPayRunId(), evidence.getHold().getId());
        long heldCount = part.getHeldCount() + change;
        tables.payRuns.putHoldPart(
                evidence.getPayRunId(), part.toBuilder().setHeldCount(heldCount).build());
        tables.header.setHeldCount(tables.header.getHeldCount() + change);
        if (change > 0) {
            tables.held.insert(payout.getCommitPosition(), evidence.getIdempotencyKey());
        } else {
            tables.held.delete(payout.getCommitPosition());
        }
        if (part.getHeldCount() == 0) {
            tables.holds.insert(part.getHoldId(), evidence.getPayRunId());
        } else if (heldCount == 0) {
            tables.holds.delete(part.getHoldId());
        }
    }

    static void advanceRelease(StateTables tables, HoldRelease.Part release, RecordStamp stamp) {
        HoldPart part = tables.payRuns.getHoldPart(release.getPayRunId(), release.getHoldId());
        tables.payRuns.putHoldPart(
                release.getPayRunId(),
                part.toBuilder()
                        .setReleasedAtMs(part.getReleasedAtMs() == 0 ? stamp.timestampMs() : part.getReleasedAtMs())
                        .setReleasedThroughPosition(
                                Math.max(part.getReleasedThroughPosition(), release.getThroughPosition()))
                        .build());
    }
}
