# A repeated cancellation wrote off a returned wage

**Found by** a model, testing the [fix for returned too-late payouts](returned-too-late-payout-not-owed.md).

**How it showed.** A payout and its reissue were both resolved as cancelled, and the original was then paid. The run's cancellation called the wage too late. After a return, the same
command wrote the reissue off, and the worker got nothing. A reissue that was stopped under release 0.4.0, and whose original was paid late there, was not owed after a return either.

**Cause.** That fix acted only when a row left `stopped` under this release. The first reissue was never stopped, and the second had left before the upgrade.

**Fix.** Any change to a cancelled run's row supersedes the cancellation if its wage may be paid before or after the change. So the return itself does it, and no migration is needed.

A second model then lost the cancellation in a restore, so that the return preceded it. A resolved row is therefore marked even if its run is not cancelled yet.

**Cost.** Such a row is `undecided` at a first cancellation too, until an operator replaces it or writes it off.

**Tests.** `ReplacementRulesTest.owesAReturnedWageThatWasTooLateAtTheFirstCancellation` and `owesAReturnedWageThatWasPaidLateUnderRelease040`.
