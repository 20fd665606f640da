# A rejected key of `--add-rows` kept a run from being fully paid

**Found by** a model, after the fix of [false "fully paid" answers](fully-paid-with-unpaid-rows.md).

**Symptom.** An added row named a paid payout in `replaces`, and was rejected. Every wage was paid, and the run had a missing row for good.

**Cause.** `--add-rows` recorded every key of the file, also one that could never get a payout in the run.

**Fix.** `AddedKeys` selects what is recorded.

| Row | Now |
|---|---|
| A replacement | Not recorded, because its original stays owed by itself. It is recorded if that original is owed outside the run. |
| Its key has another wage's payout outside the run | The file is refused before anything is recorded. |
| Its wage is paid in another run | Refused, since [a later fix](cancellation-omits-rows-outside-run.md) |
| Its wage is in another run, and not paid | Refused, since [a later fix](fully-paid-omits-rows-of-other-run.md) |
| Any other, such as one above `max_amount_usd` | Recorded. The run is rightly not fully paid until the row is corrected under its key. |

**Rejected.** Removing a key after its rejection. A rejected wage would then leave the run "fully paid", which is the earlier bug.

**Cost.** One more lookup for each row of a file with `--add-rows`.

**Test.** `PayRunOutcomeIT`, in `countNoRejectedKeyOfAddedRows`.
