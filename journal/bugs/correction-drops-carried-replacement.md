# A correction dropped a returned wage that its run had carried

**Found by** a model, testing the clients.

**Symptom.** A cancelled run had paid a returned wage with `replaces`. The correction's same row was admitted and then rejected, and `audit` passed.

**Cause.** The seal checked the last payout of the chain, and the write the payout that the row names.

**Fix.** The seal runs the write's own check. It refuses the file, and names the key to put into `replaces`.

**Rejected.** Linking the row to the chain's end. A payout would then replace another one than its request names, and a stale file could pay a wage that someone had stopped later.

**Cost.** None.

**Tests.** `PayableFileTest.refusesACorrectionThatReplacesAnEarlierPayoutOfTheChain`.
