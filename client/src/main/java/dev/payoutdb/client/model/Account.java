package dev.payoutdb.client.model;

import java.util.List;

/** An account's totals. An account exists from its first payout. */
public record Account(String accountId, int shard, long payoutCount, List<Total> totals) {}
