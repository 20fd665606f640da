# Restored entries of 0.3.0 stayed uncertain after they were submitted again

**Found by** a model, testing restores.

**How it showed.** A backup had unresolved entries of 0.3.0 with `metadata`, which were paid later. After the restore and the rerun they stayed `uncertain` and owed, although their conflict
says that they are checked when they are submitted again.

**Cause.** [The earlier fix](old-entry-contradicts-its-receipt.md) assumed that the receipt would be read again. But the log's cursor was past it, and the lookups skip a payout that has a conflict and no batch.

**Fix.** The lookups include a payout with such a conflict once it has its body. A matching receipt settles it. Any other stays a conflict. No other kind of conflict waits for a body.

The lookup asked only the bank that was in force at the payout's commit. A [later fix](old-entry-paid-by-a-later-bank.md) asks the others too.

**Test.** `ReceiptLookupsTest` covers the selection. The simulation cannot write such entries, so the restore was checked on a local cluster.
