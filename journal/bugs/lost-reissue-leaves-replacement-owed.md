# After a restore, a declined replacement stayed owed although a correction had paid its wage (open)

**Found by** a model, testing [the reissue of a rebuilt replacement](reissue-of-rebuilt-replacement-joins-no-run.md).

**Symptom.** A replacement was declined and reissued. Its run's cancellation stopped the reissue, and a corrected file paid the wage. A restore lost the reissue and the cancellation.
The operator repeated the cancellation first, so the reissue was refused, and the replacement stayed owed.

**Wrong guess.** We feared that `reissue` would then pay twice. It refuses every row of a cancelled run. Only a new key with `replaces` pays the wage again. In the original order, nothing is owed.

**Cause.** The stopped reissue never reached the bank, so no evidence of it survives.

**Why it is open.** Accepting the late reissue as stopped would also accept a first reissue of a too-late row. The corrected file has left that wage out, so nobody would pay it. We did not build that.

**Tests.** `LostActionsTest.owesNoWageWhoseReissueIsRepeatedAfterItsPayRunsCancellation` is expected to fail. The two tests before it show what works.
