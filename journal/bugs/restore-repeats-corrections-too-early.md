# The restore procedure ran correction files before the orders that they depend on

**Found by** a model, counting what each worker nets across restores.

**Symptom.** The manual said to run every file again, and then to repeat the cancellations and write-offs. A correction of five cancelled wages was refused, because they were pending again. The repeated
cancellation then left those workers with nothing. A row for a written-off wage, which the first run had refused, was now accepted. The write-off was refused because of it, and the wage was paid beside its cheque.

**Cause.** A replacement depends on the orders before it, and the procedure ignored that. A write-off also lost against a replacement that was not even sent.

**Fix.** A write-off stops an unsent replacement, and closes a failed one, so their order no longer matters. The procedure, `status`, `ledger show` and the console say to repeat everything in its original order. Until the resume,
the refusal to replace a pending payout says to cancel it and to repeat the request.

**Correction.** My first procedure put all corrections after all orders. A second model cancelled a correction, whose repeated cancellation then got `not_found`, and it was paid. Each kind can depend on the other, so
only the original order is right. That error now says to submit the payout again.

**Rejected.** Accepting such a replacement and cancelling its original at once. The lost history may have refused it too, and the user may have paid the difference in another way.

**Cost.** One more step in the procedure. The product cannot check that it was done, but the correction's run is not fully paid without it.

**Tests.** `ReplacementRulesTest.writesOffAReplacedPayoutOnlyTogetherWithItsUnsentReplacement`, `WagePropertyTest`, and the advice in `BackupIT`.
