# The log cursor passed receipts that were still hidden

**Found by** a model, testing the core.

**How it showed.** A bank numbered its receipts at arrival, and showed one request's 50 after 65 s, within its bound of 70 s. Later ones showed at once. A restore waited the full bound, and paid all 50 again.

**Cause.** The preview committed its cursor behind the hidden receipts, and the scan that counted began there. The first read, the check for old disks and the periodic read
had the same fault. The gateway also served a cached page of any age, unless it was the last.

**Fix.** If the log has shown n receipts, its first n have arrived, so a scan that begins a lag bound later sees them all. Only such a scan advances `stable_cursor`, and every scan that proves an absence begins there.
Periodic scans read on from the last receipt, and from the stable cursor once in each lag bound. The times are monotonic and not stored, so a new primary starts them again.
A cached page serves no scan with an ID that began after its request, and no other scan after 5 s.

A second read of an invalid entry without a key would look like a restore after a power cut. So the progress record has the fingerprints of the last 64. Beyond those, or without a receipt ID, an operator must finish a needless restore.

| Option, compared by reasoning | Why not |
|---|---|
| Require that the log grows only at its end | A table with a sequence column and concurrent transactions breaks that, and nothing would detect it. |
| Commit no cursor in a preview | The periodic read would still miss a return. |
| One cursor that trails by the bound | With the defaults, each receipt would be read 30 times. |
| Always adopt a cursor that is one bound old | Its offset omits the hidden receipts, and a long scan that fails would keep no progress. |

**First attempt.** Each scan during a lag wait began at the stable cursor, in every round. `UnexplainedReceiptTest` counted too many pages. These previews now read only the tail, a full interval apart.

**Second attempt.** Cursors were compared by offset alone. Empty pages leave it unchanged, so the stable cursor never passed them, and each round read them again and logged its progress.
`SimulationTest` found that at seed 286. A scan that ends with no further receipt now adopts the cursor that was seen a lag bound earlier.

**Cost.** By reasoning, each receipt is read about three times, and the first read of a long log takes two passes. A bank that states a bound of 0 has neither cost.
The cursor of an earlier release is taken as stable, so only `audit` finds what that release had passed.

**Tests.** `LogCoverageTest`: the four `findsAnOvertaken...` tests, and `startsNoRestoreForAKeylessEntryThatIsReadAgain`.
