# An audit during payments reported double payments that did not exist

**Found by** a model, running `audit` under load.

**How it showed.** Beside 40 old uncertain payouts, 40 others were returned and reissued during an audit. It reported over 30 of them as `paid_and_replaced`.

**Cause.** The uncertain payouts used up `--settle-timeout`, so later partitions got one round. That round read the payout last, and so made it newer than its receipts.

**Fix.** After the timeout, a key gets a further round whenever its payout has just changed. That ends, because states only move forward.

**Cost.** One or two more lookups for such a partition.

**Test.** `AuditorTest.readsTheReturnOfAPayoutThatChangesInTheLastRound`.
