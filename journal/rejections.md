# Rejected payouts stay pending

**Problem.** After five rejections by itself, a payout became `uncertain`, so that an operator would see it. A lack of funds gives the same replies, so two classes guessed the cause from amounts and from the order of
acceptances. They were wrong in both directions: one unfunded wage needed a reissue, and 32 bad payouts passed for a lack of funds. And the state was false, because a verified rejection proves that the payout is unsent.

**Decision.** The cause is not classified. The row gets the bank's error and a count, the shard counts such rows, and an operator reads the error. Splitting a rejected batch stays, because it needs no cause.

| Question | Chosen | Rejected |
|---|---|---|
| When the row changes | At the rejection, and again at its verification | Only at the verification, which delays the alarm for a lack of funds by the lag bound of 5 minutes |
| The backoff | A quarter of the time since the first rejection, from 1 s to an hour | Doubling from 1 s. Beside a verification of 5 minutes, the first eight waits are too short to cancel in. And after a deposit, a payout can wait as long again as the shortage lasted. |
| Its clock | The chunks' wall-clock times, in the row | The primary's memory. Each failover would send every rejected payout at once. At first a wrong clock could move an attempt by an hour: the simulation stepped one between a rejection and its verification, and the first wait was 11 minutes. So the wait now at most doubles, and one that begins in the future is skipped. |
| After a deposit | A resume ends all backoffs | Ending them at any acceptance, which is a guess again: ordinary payouts are accepted all day. |
| A rejected payroll of single payouts | Batches double after 64 acceptances, for every row | No growth. At 60 requests/s, a million payouts would take 4.6 hours. |

## Refusals after a restore

A restore can lose the finding that the bank processes requests which it refuses. Setting that finding at every restore would make each later 429 `uncertain`. So the refused batch stays open and its payouts stay `pending`,
until an operator confirms. The alarm appears only when such a batch exists, and the lookup is repeated after the confirmation. A forced failover needs no confirmation, because the surviving gateways and the other shards keep the finding.

## A deadline that the backoff does not keep

`BankBehaviorTest` lets the bank reject everything for 90 s, and then expected all payouts to be paid within 30 s. One payout was rejected in the last second. Its verification and a backoff of 24 s
took over 30 s together, and it was paid within 35 s. That is the design: recovery takes up to a quarter of the time for which the bank rejected.

My first replacement read the rows without a router, which ended the fault 1.1 s earlier, and passed. A model reviewed it, and rejected it as a change of the timing that hid the slower recovery.
The test now keeps its reads, bounds each backoff by a quarter of the elapsed time, and requires every receipt within 2 s of the last stated attempt, as that review proposed.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Rejected payouts

A 401 and the statuses of `not_processed_statuses` are verified like a 429. A 400, 403, 422 or 451 among them may be caused by one payout, or by a lack of funds. The cluster does not guess which.
Each payout of the request stays `pending`, and shows the bank's error and a count in `rejection`. `status` reports `rejected_payouts`, and `payoutdb rejected list` lists them. Other payouts are sent as usual.

The payouts of a rejected request are sent again apart from all others: each shard's by themselves, then at most 32 in a request, then singly. So the valid payouts of a request with one bad payout wait for one lag bound,
and up to 31 of them for two. A request of several shards adds one bound on the bad payout's shard.

A payout that is rejected by itself waits after each verification, for a quarter of the time since its first rejection. The wait starts at a second, at most doubles each time, and never exceeds an hour. During that wait it shows `next_attempt_at`, and can be cancelled.
A resume of the outbox ends all these waits, after one lag bound. After 1,000 rejections in succession, the cluster sends rejected payouts in only 4 requests a second, until the bank accepts a request.
