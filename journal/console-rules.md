# The console shows what the API decides

## Problem

A model used the console of 0.6.1 in Chromium, and compared it with the CLI and the exports.

- After a cancellation with 5 paid, 2 uncertain and 3 unsent rows, the CLI said 5 too late and 2 undecided. The console said 7 too late and 2 undecided, which is 12 outcomes for 10 rows. It had its own rule, and so had the SDK.
- A run of 20 rows and 33,615.34 USD showed 34,559.83 USD after one reissue, because the table added up payouts and not wages.
- It offered a reissue in a cancelled run, where the server refuses it. Its five predicates for the buttons were copies of the server's rules.
- The action log had no reissues, no tile had the stopped amount, and no interface could list the pay runs.

## Decisions

**The buttons come from `allowed_actions`,** and the four groups of a cancellation from four counts of the API. `too_late_count` is new.

**The amounts of a run are stored.** A table reads only the screens that the operator visits, so it cannot sum a large run. These options were considered, and none was measured:

| Option | Verdict |
|---|---|
| Derive the amounts from `totals` and `owed` | Impossible. Their difference mixes replaced, cancelled and written-off payouts. |
| Scan the run's failed payouts for each request | A cancelled run can have 1.5 million, and the page polls every second. |
| Totals for all ten wage statuses | Two more updates for each change of an ordinary payout, for sums that exist already |
| Totals for the three kinds of payout that are neither paid nor owed | Chosen. An ordinary payout touches none of them. The upgrade reads every payout once, which raises the version of the state rows to 5. |

**A reissue enters the list of actions when its replacement is applied.** A second record, sent by the router, could be lost while the payment is made. Reissues from before
this release stay out of the list, because their records were applied under the earlier rules. Their replacements still have `submitted_by`.

**The list of runs is in the order of their IDs,** with a search for a part of the ID. Newest first would be more convenient, but a run's row has no time, and the shards would need an index that agrees on one.
Each shard reads at most 2,000 IDs for a page. The router ends the page where the slowest shard ended, so that no run is shown without one shard's part.

**A replayed reissue is an error in its dialog.** The API answers it with 200, which is right for a client that retries. The console closed the dialog, and the operator believed that the wage was paid.

**A failed request keeps the token.** The sign-in cleared it after any error, also when a reload had aborted the request, so the next page had neither a token nor a message.
