# A false refusal that a later request overtakes was paid twice

**Found by** a model, reviewing the [fix for deferred payouts](deferred-payout-verifies-false-429.md).

**How it showed.** On real processes, a mock bank with a lag bound of 15 s answered 50 payouts with 429, logged them 10 s later, and logged later requests at once. All 50 were paid twice.
The simulation shows the same after a 422. Its bank had always logged a falsely refused request before the reply, so no seed could find this.

**Cause.** The primary accepted a missing receipt `refusal_lookup_delay_ms` after a later request is visible. That assumes that no request overtakes another by more than this delay, 1 s by default.

**No evidence separates the two banks.** Take one bank that drops the refused request, and one that logs it just before the lag bound. Until then they give the same refusal, lookups, log and
receipt IDs. So any rule that resends to the first before the bound pays twice at the second. Only waiting for the bound is safe at both.

**The first attempt.** We removed the later request as evidence, so that every refusal waits for the bound of 300 s. Both tests of this bug then passed, and 8 cases of `RefusalTest` that require progress failed.
These are simulated times from the end of the writes until the last valid payout arrived, on one shard at a bank whose refusals are true, for seeds 2, 3 and 4:

| The bank | With later requests | Always waiting | Unpaid after 60 s, with later requests | The same, always waiting |
|---|---|---|---|---|
| Throttles 10% of requests, with 600 payouts | 3, 3, 5 s | 599, 898, 571 s | 0, 0, 0 | 50, 65, 56 |
| Throttles 50% | 12, 306, 907 s | 1,517, 2,076, 2,375 s | 0, 54, 20 | 267, 303, 294 |
| Rejects one of 150 payouts with 422 | 12 s each | 1,203 s each | 0 each | 148 each |

It was not kept. It delays wages by 10 to 40 minutes at each of these correct banks. Refused payouts also count toward `max_in_flight_payouts`, so a large payroll would stop altogether during each wait.

| Other option, by reasoning | Why not |
|---|---|
| Require several later requests, or one as large as the refused one | The second bank shows them too. |
| Read the log as well, or look for a gap in the receipt IDs | The request has no entry and no ID yet. |
| Wait for the bound once, and then trust the bank | A proxy can refuse falsely only under load, after any number of true refusals. |
| Wait only after a rejection, and not after a 429 | It has the cost of the last row above, and leaves the 429 open. |
| A longer default delay | It moves the limit, and slows every refusal. |

**Fix.** Every refusal now waits for the lag bound, because a late wage is better than a double one. The later request as evidence is deleted, and so is the deferred last payout that only produced one.
The first attempt's other effects were removed one by one:

| Effect of waiting | Change |
|---|---|
| Refused payouts filled `max_in_flight_payouts`, and stopped the shard | Only those since the bank last accepted a request count. A full shard probes with one payout a second. |
| They became `uncertain` after 3 s, which pages after 5 minutes and invites a resolution | They stay `pending` unless their lookup is late. `refusal_unverified` is only a note. |
| Pending payouts would raise `payments_stalled` | They count only once the bank has accepted nothing for three waits. |
| `pay --wait` gave up after 120 s | Its default is 960 s. |
| Each split by 10 of a rejected request cost a bound | [Two splits](unsent-rejected-payouts-block-recovery.md) reach single payouts. |

Lookups that failed for ten minutes, as under long throttling, also left the payouts to an operator. They now go on once a minute.

**Cost.** Each refusal of a written request delays its payouts by the lag bound: 5 minutes, unless the bank states less. The delays under throttling in the table above remain.
A false refusal leaves all waiting payouts `uncertain`, and those are now the refusals of 5 minutes instead of 2 s.

**Tests.** In `RefusalTest`: `paysOnceIfALaterRequestOvertakesAFalselyThrottledOne`, `paysOnceIfALaterRequestOvertakesAFalselyRejectedOne`, `paysOtherPayoutsWhileARefusedOneIsPending` and
`resendsARefusedPayoutAfterLookupsHaveFailedForAnyTime`. Three tests had required a resend before the bound, which is the bug, and now require it right after the bound.
