# Lists and exports of an unfinished restore looked complete

**Found by** a model, testing restores.

**How it showed.** Before a restored shard had read the bank's log, its list had one of two paid payouts, and ended as usual. An export would have got its digest.

**Cause.** A pay run's sums and "not found" waited for the receipts and the key claims. The listing of payouts did not.

**Fix.** The primary refuses it for as long as the sums. Ledger entries, uncertain payouts and conflicts are still listed, because an operator reviews them meanwhile.

With only that change, `export` on a local cluster ended with `connection_failed`, because the router waited 45 s for the first page. The router now refuses before it starts the stream.

**Cost.** `export` and `audit` are unavailable until the bank's lag bound has passed after the fence confirmation, and for as long as the bank's log cannot be read.

**Reads of one account or payout** had the same fault: a payout that had been resolved as paid was shown as `pending`. Every node now refuses them for the same time, and the refusal names the cause.
Payouts that are uncertain, have a conflict or are known only from a receipt are still shown, because the review of contradictions needs them. The cost is that no account of the shard can be read meanwhile.

Lists, sums and known rows are still answered until old disks have been detected.

**Tests.** `UnfinishedRestoreTest` and `RestoreExportTest`.
