# Before old disks were detected, a lost key went to another account

**Found by** a model, turning the manual's limits into tests.

**How it showed.** Old disks were put back. Before the shard had read the bank's log, another account got 201 for a key that the bank had paid. If that account's shard
finished its own check first, the key reached the bank again.

**Cause.** Only sending waited for the check. A new claim also relies on the absence of a key.

**Fix.** Until the check ends, the primary refuses claims and new payouts, with the cause `restore_check_pending`. `pay` waits for that, as it already did for "not found".

| Rejected | Why |
|---|---|
| Accept the payout, and delay its send until the key's shard has finished | The 201 is still wrong, and every payout would have to store the state of its claim. |
| Refuse only until the first scan ends | The receipts within the lag bound are still hidden then. |
| Refuse only new claims, and let the router pass the rest | Nearly every write has a new claim. They would wait for their timeout in the router's buffers, and end with an unknown outcome. |

The first version also refused replays at the primary, which `CatchUpTest.replaysARetryOfAPayoutInTheUnappliedTail` caught.

**Cost.** After a power cut, or a restart of two witnesses with the primary, writes are refused for the lag bound, and for as long as the bank is unreachable. The upgrade from 0.3.0 still
accepts payouts at once, as its manual promised. A lost key that never reached the bank leaves no evidence, and can still be used again.

**Test.** `RestoreTest.givesNoLostKeyToAnotherAccount` and `refusesAReplacementBeforeTheLostOneIsFound`. Four tests of that class had advanced the log with writes during the check, and now use operator actions.
