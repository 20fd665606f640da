# Rejected payouts that were never sent blocked the valid ones

**Found by** a model, testing the [earlier fix](rejected-payouts-block-recovery.md).

**How it showed.** The bank rejected one employer's 8,000 payouts. 200 valid ones behind them were not paid after 90 s, and would have waited about an hour. Nobody is paid twice, and `status` reports the stall.

**Cause.** A circuit breaker's probe takes the oldest of the payouts that were refused least often. All unsent ones tie, so every probe comes from the rejected run.

| Failed attempt | Result |
|---|---|
| Each rejection moves a recovering breaker's probes to the newest payouts, or to a point in between, with up to 8 payouts each | 88 of 200 were paid on a real cluster. Then one rejected payout was sent a second, apparently under the shard's own limit, which the attempt did not cover. |
| The same with one payout each | The test still failed. |
| After three successive rejections, a batch is one of the newest unsent payouts, and every second batch is while the bank accepts them | The test passed, but only 1 of 200 was paid on a real cluster. The cause was not traced. The gateway may have merged such a probe with a rejected batch. |

**Fix.** All three attempts guessed where the valid payouts are. But a rejection of a request's content leaves nothing uncertain, so it need not open the circuit breaker at all. Every payout now gets its first
request at full speed. The isolation moved from the gateway's memory into the rows: each rejected payout stores its next batch size, and `SendQueue` never mixes it with others. The two kinds of batch take turns.

| Rule of `RejectionPolicy` and `IsolationQueue` | Reason |
|---|---|
| The least often refused payouts go first, alternately the oldest and the newest | The valid neighbors of a rejected run are at its ends. |
| A sole rejection does not count while the bank rejects every request | A lack of funds must leave payouts `pending`. |
| After 1,000 different rejected requests in succession, 4 isolated batches a second | A lack of funds would otherwise cause one request for each payout of the backlog. |
| Batches that were split during such an outage grow after 64 acceptances | The backlog would otherwise be paid singly. |

**Wrong guess.** We first limited the rate after 32 rejected requests, and expected the test's 10 valid payouts to fill requests of their own. All 122 first requests were rejected, so
the valid payouts had to be found singly, and 4 requests a second were too few.
We also took any acceptance since a payout's commit as proof that the bank works. On a real cluster, 29 of 30 payouts then became `uncertain` although all were rejected. Counting only those since its first return to the outbox
still failed `keepsTheRestOfABacklogPendingOnceTheBankRejectsEveryRequest`, because a primary can learn of an acceptance late. Now the accepted batch must have been formed after that return.

**Cost.** A bank that rejects everything gets each payout once, up to `max_in_flight_payouts` of each shard in a lag bound. A rejected run that is larger delays the shard's other payouts by a bound for each such part.
Valid payouts that shared a request with a rejected run, and are rarer than 1 in 1,000 there, are found at the limited rate.

**Tests.** `BankBehaviorTest.paysThePayoutsBehindRejectedOnesThatWereNeverSent` and `keepsPayoutsPendingAcrossAFailoverWhileTheBankRejectsEveryRequest`.
