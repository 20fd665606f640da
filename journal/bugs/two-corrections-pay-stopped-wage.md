# Two corrections of one run both paid its stopped wages

**Found by** a model, testing corrections in several files.

**Symptom.** Two overlapping files had `--corrects january` and different run IDs. Both paid the common rows, with exit code 0.

**Cause.** A file's rows were counted against the stopped wages together with the payouts of its own run only.

**Fix.** The check also counts the wages of the runs that the cancelled run's closures name, and of their corrections. A row is refused if the account would get more wages than were stopped, in all or of one amount that is already paid.

**Cost.** Some correct rows are refused if an earlier correction has paid their account: a further amount, a second stopped wage under a respelled ID or of an equal changed amount, and [some wages of another run](corrections-of-two-runs-refused.md) that the earlier file also corrected. The refusal says how to pay them.

**Still open.** Only a closure links a correction to the run. A correction without `--pay-run` leaves no ID in it, and one with a rejected or unsent row writes none.
Writing the closure before the rows was rejected without a trial: it would end the check for the rerun of an interrupted file without the option. A link that does not close the run needs a new stored record.

**Test.** `CorrectedFileIT.refusesWageThatAnotherCorrectionHasPaid`. `refusesWageThatIncompleteCorrectionHasPaid` is expected to fail.
