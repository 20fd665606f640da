# A cancellation that precedes a change of bank ignores the new bank's log (open)

**Found by** a model, reading the [deferral of cancellations](cancellation-confirmed-before-first-read.md) and then testing it.

**Symptom.** Another system paid a key at bank B. The cluster, still at bank A, confirmed the cancellation of that key. After the change to B, a correction under a new key without `replaces` paid the wage again.
The same holds while a change is pending, because A is then still in force.

**What works.** The first read makes the payout `paid`, opens a conflict, and stops a replacement that names it in `replaces`.

**Cause.** B's log is read only once B is in force, and nothing links the correction to the cancelled payout.

**Why it is open.** No check can precede a bank that no file names yet. Holding the account's later payouts would also hold its next wages, and is too late for a correction that A has paid.
Deferring while a change is pending would cover only that interval, and needs a new `rules_version`. We built neither.

**Tests.** `FirstReadTest.sendsNoCorrectionOfACancelledPayoutThatTheNewBankPaid` is expected to fail. `stopsAnAcceptedReplacementAndOpensAConflictIfTheNewBankPaidItsCancelledOriginal` shows what works.
It restores the assertions that the deferral had removed from `stopsTheReplacementOfACancelledPayoutThatAnEarlierSystemPaid`, whose replacement is now refused.
