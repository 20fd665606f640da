# A session saw `cancelled_run_keys` disappear

**Found by** a model, testing account key lookups under replication lag.

**How it showed.** The primary listed a too-late payout in `cancelled_run_keys`. A follower answered the next five lookups, which had that reply's token, without it.

**Cause.** The token advanced only to the versions of the listed payouts, and a too-late payout gets no new version. The [earlier fix](follower-omits-cancelled-run-keys.md) covered budgets, but not tokens.

**Fix.** A reply that shows such keys advances the token to the position of the node that answered. The list of an account's payouts uses the same query but does not show the keys, so its token and cursor are unchanged.

**Rejected, without a trial.** A version for these keys in the account's row is exact, but existing rows have none.

**Cost.** Such a token can name records that the session did not see. So more of its reads may need the primary while followers lag, and a forced failover that discards only those records gives it `token_lost`.

**Test.** `CancellationTest.keepsListingATooLatePayoutToASessionThatHasSeenIt`.
