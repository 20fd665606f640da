# Receipts without the employer's prefix

## The problem

The bank sees an employer's IDs with a prefix. An earlier system, or an operator who delivers by hand, uses them without it. Such a receipt matched no payout, so the wage was paid again:
[at the first start](bugs/go-live-under-employer-pays-twice.md), and [after a manual delivery](bugs/manual-delivery-without-prefix.md).

The receipt is routed by its account ID to the shard that also has the payment's claim. The payout is on another shard. Either can come first, and the bank may mask its numbers.

## The options

| Option | Result |
|---|---|
| Let the receipt claim its payment for `default` | It refuses the paid rows of a rerun, and so the whole file. It does not stop a payout that exists already, and a masked receipt has no claim's hash. |
| Match both forms in the lifecycle | It changes how records are applied, so it would wait for the finalization. The receipt would still be on the wrong shard. |
| Send each such receipt to all shards | Each would search its pending payouts for every page of an earlier system's log. |
| List the employers in one row for each key and account | Employers share IDs such as `january:w1001`, so that row grows with their number, and every claim would read and rewrite it. |
| **Translate the receipt at the claim's shard** | Chosen |

None but the last was built, so there are no measurements of the others.

## The design

- The finding of such a receipt keeps the payment's fields, because the hash of the prefixed payment needs the bank numbers.
- A receipt with an exact claim belongs to that claim's employer. Otherwise `PaymentIndex` names the employers with this key and account, and by the end of the account number, and else by the amount.
  A masked receipt matches as usual if it has one candidate. With several, or with other content, it becomes a conflict. Another amount to another number is another employer's worker.
- A receipt without a candidate, or an unreadable one, is sent to all shards, which search their index by its key alone. What they find gets a conflict.
- The shard sends a copy with the stored IDs to the payout's shard, which stores it as a finding without a second alarm. The existing rules apply it, before or after the payout's creation.
- A scan forwards before it commits its cursor, and a claim before its reply. Each reads the other's table after its own record is applied, so the later of the two sees the earlier.
- Returns and dishonors of that key follow the same way. Lookups, and so the check before a replacement, ask the bank for the key that it knows. `audit` does the same.

No record is applied differently, so nothing waits for a cluster version.

## What failed

A model tested the first version, and found four faults:

| Fault | Correction |
|---|---|
| An equal amount sufficed, so one receipt with hidden numbers marked two employers' wages as paid. | The number decides first, and several candidates all get a conflict. |
| The index hashed key and account together, so an unreadable receipt, or one with another account ID, stopped nothing. | The key's hash comes first, which permits the search by key. |
| Claims of 0.7.0 had no index row, so a masked delivery was paid again after the upgrade. | `PaymentIndexBackfill` claims that release's unsent payouts again. Only that tester's reproduction with both releases covers it. |
| A restore without origin tags rebuilt masked receipts as payouts of `default`, whose destinations then equalled no claim. | The visible end of the number is compared, so the employer's rerun is refused. |

One case of its reproduction demanded that the other employer's worker is paid although the bank hides all numbers. No evidence tells the two apart, so that case was changed to demand that neither is marked as paid.

## Cost and limits

- Each claim writes a second row of about 30 bytes and the IDs of the employer and the account, without a read. Its effect on throughput was not measured.
- A finding of 0.7.0 has no bank numbers, so its payout gets a conflict instead of the result.
- A receipt without the prefix that also has another account ID, or is unreadable, stops only a wage that was claimed before it was read, and only if the receipt's shard has any claim. It raises the usual alarm.
  While such a receipt is broadcast, a shard that is down stops that scan.
- If the bank hides all numbers, the first employer to claim a key, account and amount takes the receipt. A later one gets a conflict.
- If the bank's lookups omit returns, the check before a replacement does not find such a payout's return in its shard's part of the log, and reports it as deleted. An operator settles that.
- A shard that alone is restored, to a point between a payout's creation and the copy's arrival, does not get the copy again unless the payout is submitted again. This was not tested.
