# Rejected payouts that were never sent block the valid ones (open)

**Found by** a model, testing the [earlier fix](rejected-payouts-block-recovery.md).

**How it shows.** The bank rejected one employer's 8,000 payouts. 200 valid ones behind them were not paid after 90 s, and would have waited about an hour. Nobody is paid twice, and `status` reports the stall.

**Cause.** A circuit breaker's probe takes the oldest of the payouts that were refused least often. All unsent ones tie, so every probe comes from the rejected run.

| Failed attempt | Result |
|---|---|
| Each rejection moves a recovering breaker's probes to the newest payouts, or to a point in between, with up to 8 payouts each | 88 of 200 were paid on a real cluster. Then one rejected payout was sent a second, apparently under the shard's own limit, which the attempt did not cover. |
| The same with one payout each | The test still failed. |
| After three successive rejections, a batch is one of the newest unsent payouts, and every second batch is while the bank accepts them | The test passed, but only 1 of 200 was paid on a real cluster. The cause was not traced. The gateway may have merged such a probe with a rejected batch. |

**Next to try.** The last attempt, with a flag in the handover that gives the probe a request of its own.

**Test.** `BankBehaviorTest.paysThePayoutsBehindRejectedOnesThatWereNeverSent`, which is expected to fail.
