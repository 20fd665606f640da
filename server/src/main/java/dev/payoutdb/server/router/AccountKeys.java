package dev.payoutdb.server.router;

import java.util.List;

/** The keys of an account's newest payouts, newest first, and of its last payouts in cancelled pay runs. */
public record AccountKeys(List<String> newestKeys, List<String> cancelledRunKeys) {}
