# Rejected payouts kept every circuit breaker open

**Found by** a model, testing the sending path.

**How it showed.** 30 payouts that the bank rejected with 422 opened all circuit breakers. After a switchover, 200 valid payouts behind them were never sent.

**Cause.** A recovering breaker probes with one payout, and opens again if that is rejected. The probe was always the oldest payout. Only new payouts went first, and a new primary has none.

**Fix.** Each row counts the refused batches that it has returned from. A recovering gateway says so in its pull, and gets the payouts with the lowest count among the oldest 5,000, or new ones.

| Option | Why not |
|---|---|
| Count in the primary's memory | A new primary would learn of each rejected payout by a probe, up to 30 s apart. |
| Probe with a random payout | Each miss costs up to 30 s, and the larger requests after a hit miss more often. |
| Always send refused payouts last | Isolating a rejected payout needs it at the head, and throttled ones could starve. |

**Cost.** While a breaker recovers, forming a batch may read 5,000 rows.

**Test.** `BankBehaviorTest.paysThePayoutsBehindRejectedOnesAfterASwitchover`.

**Superseded.** Such rejections [no longer open the circuit breaker](unsent-rejected-payouts-block-recovery.md).
