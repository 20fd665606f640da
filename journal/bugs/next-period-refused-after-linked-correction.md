# February was refused after January's stopped wages were paid with `replaces`

**Found by** a model, testing the pay command.

**Symptom.** A cancellation stopped five rows, and two were then paid with `replaces`. February's file for those two was refused, because the cancellation "has not stopped it. Remove the row." That advice leaves them unpaid.

**Cause.** A chain is judged by its last payout, and a run awaits its correction until most of its stopped accounts have a later payout.

**Fix.** Only of the message. It calls the payout a replacement, advises removal only if the row is that wage, and names `--allow-repeated-wages` for the next period.

**Rejected.** Ignoring a replacement that follows the cancellation, at once or after some days. February's file equals a corrected file that repeats those rows, which would then be paid twice.

**What remains.** February needs that option.

**Tests.** `CorrectedFileIT`, in `checkRefusalAfterLinkedCorrection`. `paysNextPeriodAfterLinkedCorrectionOfFewRows` is expected to fail.

**Superseded.** [A recorded closure](../corrected-files.md) replaced this rule and its tests. `CorrectedFileIT.recordsWhetherFileCorrectsRun` has the cases that were open.
