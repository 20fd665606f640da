package dev.payoutdb.client.model;

import java.util.List;

/**
 * One page of the change feed.
 *
 * @param data the present state of payouts that were created or have changed
 * @param hasMore false once the shards that answered have no further change
 * @param unavailableShards the shards whose changes follow in a later page
 */
public record ChangePage(List<Payout> data, String nextCursor, boolean hasMore, List<Integer> unavailableShards) {}
