# A corrected file paid a too-late replacement again

**Found by** a model, testing the pay command.

**Symptom.** A declined 1,500.00 was replaced with the right 1,650.00, which was paid. The run was cancelled, and its corrected file paid that worker 1,650.00 again, with exit code 0.

**Cause.** [The check](corrected-file-repeats-too-late-rows.md) ignored replacements, and judged a wage by its first payout.

**Fix.** `PayoutChain` joins a payout and its replacements. A row matches the amount of any of them. The last one decides whether the wage was stopped, unless an earlier one may be paid after all.

**Rejected.** Comparing a replacement like any other payout. The late replacement of last month's equal wage would then look like a later period, and end the check. Chains are ordered by their first payouts instead.

**Test.** `CorrectedFileIT`, in `checkTooLateReplacement`. `checkReplacementOfEarlierWage` guards against the rejected fix.
