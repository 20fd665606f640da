# A second actor's cancellation was not recorded

**Found by** two models, testing the router and checking a record of requests.

**Symptom.** An operator cancelled a payout that a client had already cancelled. The reply was 200, and the action log had neither the operator nor the reason.

**Cause.** The primary appended a cancellation only if it would change the payout, and answered with success for any payout that was stopped.

**Fix.** It appends every cancellation that will succeed, unless the row has the same actor and reason. If the payout is stopped by something else during an unrecorded request, the
client is told to retry. The same mistake lost the cancellation of a replacement that was stopped automatically, so a later return of its original made it owed again. That row now keeps the cancellation.

**Cost.** A second actor's retry adds another record.

**Tests.** `CancellationTest.recordsTheCancellationOfASecondActorButNoRepetition`, `ReplacementRulesTest.keepsTheCancellationOfAReplacementThatWasAlreadyStopped`.
