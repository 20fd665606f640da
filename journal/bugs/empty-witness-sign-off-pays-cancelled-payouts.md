# The sign-off after an empty witness paid a cancelled payout

**Found by** a model, reading the fix of [a restore's sign-off](restore-sign-off-pays-cancelled-payouts.md).

**Symptom.** In the simulation, one witness was empty and the others had old disks, which lacked a cancellation. The ledger was incomplete and waited for an operator, whose sign-off paid the payout.

**Cause.** Only the sign-off of a forced ledger paused the outbox, although this ledger can lack orders too.

**Fix.** `Ledger.mayHaveLostActions` decides both that a ledger needs an operator, and that its sign-off pauses the outbox.

**Cost.** One more command after a seal that needed an empty witness.

**Test.** `LostActionsTest.holdsPayoutsAfterTheSignOffOfASealThatNeededAnEmptyWitness`.
