package dev.payoutdb.server.node.admin;

import dev.payoutdb.core.proto.AdminReply;
import dev.payoutdb.core.proto.AdminResult;
import dev.payoutdb.core.proto.PayoutListing;
import dev.payoutdb.core.proto.PayoutState;
import dev.payoutdb.core.proto.SalvageRow;
import dev.payoutdb.server.node.state.SalvageRules;
import dev.payoutdb.server.node.state.ShardOperation;
import dev.payoutdb.server.node.state.ShardState;
import java.util.Optional;

/** Lists a ledger's salvaged payouts, in the order in which they were found. */
public final class SalvageListing {
    /** The event loop reads two rows for each. */
    private static final int MAX_PAGE_ROWS = 500;

    private SalvageListing() {}

    /** While the primary {@code isReadingSource}, a payout may look payable only because its cancellation is on a later page. */
    public static AdminReply.Builder listPayouts(ShardState state, PayoutListing listing, boolean isReadingSource) {
        AdminReply.Builder reply = AdminReply.newBuilder().setApplied(state.getApplied());
        if (state.getLedgers().find(listing.getLedgerEpoch()) == null) {
            return reply.setResult(AdminResults.createLedgerNotFound(listing.getLedgerEpoch()));
        }
        Optional<AdminResult.Builder> refusal = isReadingSource
                ? Optional.of(AdminResults.create(
                        AdminResult.Code.NOT_PRIMARY, "The shard is still reading a returned witness or node."))
                : AdminResults.findRefusal(state, ShardOperation.TRUST_ROWS);
        if (refusal.isPresent()) {
            return reply.setResult(refusal.get());
        }
        long throughPosition = listing.hasThroughPosition() ? listing.getThroughPosition() : Long.MAX_VALUE;
        long position = listing.getAfterPosition();
        for (SalvageRow.Entry entry : state.getSalvage()
                .scanEntries(position, throughPosition, Math.clamp(listing.getLimit(), 1, MAX_PAGE_ROWS))) {
            position = entry.getPosition();
            if (entry.getLedgerEpoch() == listing.getLedgerEpoch()) {
                reply.addPayoutPositions(position)
                        .addPayoutsBuilder()
                        .setEvidence(entry.getPayout().getEvidence())
                        .setBody(entry.getPayout().getBody())
                        .setCreatedAtMs(entry.getPayout().getCreatedAtMs())
                        .setGapSource(entry.getSource())
                        .setState(PayoutState.PENDING)
                        .setSalvageStatus(SalvageRules.getStatus(state, entry));
            }
        }
        if (!state.getSalvage().scanEntries(position, throughPosition, 1).isEmpty()) {
            reply.setNextPosition(position);
        }
        return reply.setResult(AdminResult.getDefaultInstance());
    }
}
