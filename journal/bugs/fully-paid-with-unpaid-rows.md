# A run was "fully paid" with a row unpaid

**Found by** a model, following the manual through a payroll day.

**Symptom.** Two cases, both with exit 0 from `pay-run show`. A run had two files, and the server rejected one row. And a payout was resolved as cancelled, the bank then logged its key as
paid to another account number, and `conflict settle` recorded the review. The opposite error also occurred: a corrected row that was appended to the run's file kept the run from ever being fully paid.

**Cause.** The router compared the number of payouts with the largest file, and took a lower bound of 0 for proof. A failed payout with a conflicting receipt was neither owed nor withdrawn, and "nothing owed" was taken for "all paid".

**Fix.** A failed payout stays owed until a payout of its chain has the state `paid`, or an operator closes it. A conflicting receipt forbids a replacement, and no more.

A manifest key is on its claim shard and its payout on its account's, so no shard can count the missing ones. These options were compared by reasoning.

| Option | Verdict |
|---|---|
| Subtract the payouts from the number of distinct keys | A replacement row, or a payout that no file lists, hides a missing row or invents one. |
| Mark the key when it is claimed | A lookup on every write, and a claim does not prove a payout. |
| Read the run's keys on each request | Exact, but the console polls runs of 2 million rows. |
| Sums of key hashes on both sides, and read the keys only if the sums decide nothing | Chosen. The router caches that count under the sums. |

`--add-rows` now records all keys of the file before its digest, and waits for their shards.

**Cost.** One hash for each payout of a run, and one lookup for each manifest key. A payout whose duplicate receipt did pay the worker now needs a write-off.

A first version of the fix left a gap. If a run's first file is interrupted before its keys are recorded, only its size is known, and added rows hid the missing ones. Adding the
sizes would be wrong for files that overlap. So `--add-rows` is refused until that file is paid again, or replaced by one that is as large and has every recorded key.

**Tests.** `PayRunOutcomeIT`, `WagePropertyTest`, `ReplacementRulesTest`.
