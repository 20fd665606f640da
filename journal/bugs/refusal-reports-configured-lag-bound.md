# `refusal_unverified` gave the wrong remaining time

**Found by** a model, testing rejected payouts.

**How it showed.** `status` announced a wait of 5 minutes, although the bank stated a lag of 0.

**Cause.** The primary learned the bank's bound only from the batch's first complete lookup, which can be 16 s away, or fail.

**Fix.** The refusal carries the stated bound. It is for display only: the lookup's own bound still decides the resend. The duration of `bank_circuit_open` after rejections had the same mistake, and uses the stated bound too.

**Cost.** One optional field in the refusal's record.

**Test.** `RefusalTest.reportsTheStatedLagBoundBeforeTheFirstLookup`.
