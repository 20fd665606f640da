# `cancel` reported an amended row as cancelled, and its wage was paid

**Found by** two models, testing holds and the clients.

**Symptom.** A held row was amended, and then cancelled by the key in the payroll file. The command exited with 0, and the amendment paid 2,000 USD.

**Cause.** Cancelling a cancelled payout succeeded, whatever had replaced it.

**Fix.** The primary answers 409 and names the chain's last payout while that is open or may be paid. An exact repetition of the request that cancelled the payout still succeeds, so retries are safe, and `cancel` then follows the chain itself, and exits with 4.
A first version only printed the replacement there, and a second model showed that a script with a fixed reason got exit code 0.

**Rejected.** Cancelling the replacement too. A delayed retry would stop a correction that was submitted in between.

**Tests.** `ReplacedCancellationTest`, `CancelPayrollFileTest.succeedsOnlyIfTheLastReplacementIsStoppedToo`.
