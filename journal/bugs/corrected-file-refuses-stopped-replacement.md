# `pay` called a stopped wage paid, and advised removing its row

**Found by** a model, testing the pay command.

**Symptom.** Two failed payouts were reissued, and the run's cancellation stopped the reissues. `pay` refused their rows in the corrected file. Without those rows, both workers were unpaid, and nothing was owed.

**Cause.** Any payout with `replaced_by` counted as one that may pay its worker, whatever had become of the replacement.

**Fix.** The check [follows the chain](corrected-file-repeats-replacement.md).

**The same mistake elsewhere.** The comparison of similar keys and that of `--add-rows` also refused a row whose earlier chain was cancelled on request. Both now read the chain before they refuse.

**Cost.** One lookup for each replacement of a payout that would refuse a row.

**Test.** `CorrectedFileIT`, in `checkStoppedReplacement`, `checkSimilarKeyOfCancelledChain` and `checkAddedRowOfCancelledChain`.
