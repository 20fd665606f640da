# A withheld account's payouts were sent after its release

**Found by** a model, testing restores.

**How it showed.** During the pause after a restore, a withheld account's payouts stayed `pending`, and could not be cancelled. After the release and the resume, 6 of 6 were paid against their lost cancellations.

**Cause.** Only a batch made such a payout `uncertain`, and a paused outbox forms none.

**Fix.** They become `uncertain` when the account is withheld, when they arrive, and when it is released. The last covers rows that release 0.4.0 left pending.

Permitting the cancellation was rejected. It would allow a reissue while the bank may have paid a lost replacement.

Withholding an account also searched a list of all withheld accounts, which took quadratic time. A set now answers for new accounts.

**Cost.** Withholding or releasing an account reads all its payouts.

**Test.** `ForcedContradictionTest.sendsNoPayoutThatAWithheldAccountReceivedDuringAPause`.
