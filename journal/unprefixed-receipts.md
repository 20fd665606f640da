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
- A receipt with an exact claim belongs to that claim's employer. Otherwise `PaymentIndex` names the employers with this key and account, and with the same amount or the same end of the account number.
  A masked receipt then matches as usual, and one with other content becomes a conflict. Another amount to another number is another employer's worker.
- The shard sends a copy with the stored IDs to the payout's shard, which stores it as a finding without a second alarm. The existing rules apply it, before or after the payout's creation.
- A scan forwards before it commits its cursor, and a claim before its reply. Each reads the other's table after its own record is applied, so the later of the two sees the earlier.
- Returns and dishonors of that key follow the same way. Lookups, and so the check before a replacement, ask the bank for the key that it knows. `audit` does the same.

No record is applied differently, so nothing waits for a cluster version.

## Cost and limits

- Each claim writes a second row of about 30 bytes and the employer's ID, without a read. Its effect on throughput was not measured.
- A finding of 0.7.0 has no bank numbers, so its payout gets a conflict instead of the result. A claim of 0.7.0 has no index row, so only an exact receipt finds it.
- A receipt without the prefix that also has another account ID, or is unreadable, names no wage. It raises the usual alarm.
- If the bank's lookups omit returns, the check before a replacement does not find such a payout's return in its shard's part of the log, and reports it as deleted. An operator settles that.
- A shard that alone is restored, to a point between a payout's creation and the copy's arrival, does not get the copy again unless the payout is submitted again. This was not tested.
