package dev.payoutdb.client;

import dev.payoutdb.client.model.GapLedger;
import dev.payoutdb.client.model.Payout;
import dev.payoutdb.client.model.TimeRange;

/**
 * Lists ranges of log positions that belong together. A forced failover or a restore gives payouts other positions, so
 * the scan then fails with {@code token_lost} instead of skipping or repeating them. It is thread-safe.
 */
public final class PayoutScan {
    private final RequestExecutor executor;
    private final SessionTokens tokens = new SessionTokens();

    PayoutScan(RequestExecutor executor) {
        this.executor = executor;
    }

    /** Lists the payouts of {@code shard} after {@code afterPosition}, up to and including {@code throughPosition}. */
    public Listing<Payout> listRange(int shard, long afterPosition, long throughPosition) {
        return listRange(shard, afterPosition, throughPosition, TimeRange.ALL);
    }

    /** As {@link #listRange(int, long, long)}, for the payouts that were created in {@code times}. */
    public Listing<Payout> listRange(int shard, long afterPosition, long throughPosition, TimeRange times) {
        String target = "/v1/payouts?after_position=" + afterPosition + "&through_position=" + throughPosition
                + "&shard=" + shard;
        return executor.list(ApiRequest.addCreationRange(target, times), tokens, Payout.class);
    }

    /** Throws unless the primaries still have every record that a range reflected. Call it after the last range. */
    public void verifyPositions() {
        executor.list("/v1/gap-ledgers", tokens, GapLedger.class).forEachPage(Listing.PAYOUT_PAGE_SIZE, page -> {});
    }
}
