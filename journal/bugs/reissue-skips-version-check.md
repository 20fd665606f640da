# `reissue --file` paid a payout that was cancelled since its export

**Found by** a model, testing the clients. The shard was down while the command read the payouts, and back when the operator confirmed.

**Cause.** A payout that could not be read skipped the comparison with its exported version. So did a cancellation while the question was open.

**Fix.** `reissue` keeps each key's version, and reads the batch again just before it acts. A payout that cannot be read then is not reissued, and the command exits with 6.

**Cost.** One more lookup for each key.

**Test.** `UnansweredCheckTest.reissuesNoPayoutThatWasCancelledSinceItsExport`.
