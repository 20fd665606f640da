# When a missing receipt proves something

## Problem

After a restore, a forced failover or a restart of all witnesses, a shard read the bank's log to its end, and took each absent key as unsent. A log that
lagged by 100 s made a forced failover pay 100 of 100 twice, although the fence confirmation was true. Old disks paid 50 of 50 twice in the same way.

## Options

These were compared by reasoning. The last two were built.

| Option | Why not, or why |
|---|---|
| Send one payout, and wait until its receipt shows | It is the proof for a refusal. Here the lost history may have paid any key, so the probe itself can be a double payment. |
| Measure the lag in normal operation, and wait twice as long | The measurement is lost with the log, and a lag can begin with the incident. |
| Add the lag to the operator's fence statement | A power cut has no operator, and other words do not stop a payment. |
| Sign off at once, and delay only the sending | Meanwhile the shard would acknowledge the cancellation of a paid payout, and answer "not found" for one. |
| **Read again after a bound, 5 minutes by default** | It needs no operator and nothing from the bank. |
| **Let the bank state its bound** | A prompt bank causes no wait. The simulated provider states its own, so a local cluster neither waits nor needs a matching setting. |

The wait counts on the primary's monotonic clock, from when it first saw the confirmation or finished fencing. A successor therefore starts again. A stored wall-clock time
would avoid that, but one wrong clock would then pay twice.

The setting is a value in force, so one wrong file cannot shorten it. Its default is left out of the agreed fields. Otherwise every restore of an older backup would ask for a confirmation of it.

## Costs

With a bank that states nothing:

- A power cut, and the upgrade, delay payments by 5 minutes. Cancellations, "not found" answers and `pay` wait too.
- A restore or a forced failover refuses writes for 5 minutes more.

## Not covered

A new cluster [waits only if the log shows another system](bugs/first-read-misses-earlier-system.md), because an empty log cannot tell an unused account from a lagging one, and every first start would pay nothing for 5 minutes. A lag above the bound is not detected before the send.

Two related limits were examined by reasoning, and stay:

| Limit | Why |
|---|---|
| A bank that only the lost log used is never read | Nothing that survives has its address or credential. |
| A retired bank that does not answer stops payments after a power cut | Skipping it would pay twice if the lost history used it. `status` names it, and the remedy. |

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Receipts that appear late

A bank may show a receipt some time after it got the request. The **lag bound** is the longest such time. It is what the bank states in the header
`Max-Receipt-Lag-Ms`, and otherwise `receipt_lag_bound_ms`, 5 minutes by default. A bank that lags by more can be paid twice, and raises `receipts_missing`.
Within the bound, a receipt may appear in the log before others that are already visible. So the cluster reads the recent part of the log again once in each lag bound,
and fetches each receipt about three times. A return that appears in this way is found about two lag bounds after it arrived.

While the log grows quickly, a gateway reads up to 8 pages at once. It begins them at recent receipts, with `after` or an adapter's `readReceiptLogAfter`. Without that, a bank with pages of 10,000 receipts and 200 ms a request is read at under 50,000 receipts a second.
If the reading falls behind, it catches up after the peak. That delays returns and the payouts that an outage holds, but no others.

| After | A shard sends only once it has read the log this long after |
|---|---|
| A restore or a forced failover | The fence confirmation |
| A restart of two witnesses with the primary, as in a power cut or an upgrade | Its promotion |

Meanwhile `status` reports `receipt_log_unread` with the remaining time. New payouts, cancellations and "not found" answers are refused, and `pay` waits. A failover starts the wait again. An ordinary failover has no such wait.
A new cluster, or a change of bank, waits too, but accepts payouts meanwhile.
