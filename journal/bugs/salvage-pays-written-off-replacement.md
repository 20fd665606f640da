# The salvage paid a replacement that a write-off had stopped

**Found by** a model, testing the operator's tools.

**Symptom.** Reissues were stopped by write-offs of their originals, and a forced failover lost both. The salvage listed the reissues as `payable`, and 5 of 5 were paid. It also listed replacements whose lost originals made them unpayable.

**Cause.** A write-off stops the last payout of a chain, and the salvage knew only the key that it names.

**Fix.** Every salvaged payout with `replaces` is `needs_review`.

**Rejected.** Salvaging the write-offs, and following each chain. That is exact, but needs a record that 0.7.0 cannot apply.

**Cost.** A salvaged replacement that is still owed is not exported, so its request must be repeated.

**Tests.** `SalvageTest.listsAReplacementThatAWriteOffHasStoppedForReview`.
