# A reissue did not count as a wage

**Found by** a model, testing the clients.

**Symptom.** A payment was returned after the window and reissued. An equal row in a new run was paid seconds later. In the other order, a confirmed repayment was followed by a reissue, which paid again.

**Cause.** A reissue has no run in its request, so it never reached the home shard.

**Fix.** The router sends reissues to the home shard, also in a dry run. `ReissueAdmitter` compares each like a replacement, and indexes it. A refused one can be paid with `replaces` and a confirmation.
It passes if the files of both wages had waived the finding. A payout without a file or a run is still protected only by its key, and so is its reissue.

**Rejected.** Sealing the reissues as an implicit file. One finding would refuse 10,000 unrelated reissues, and a threshold would hold them.

**Cost.** A reissue needs its employer's home shard, and a lookup from there at the account's shard. During an upgrade, it is compared only if its router and that primary are both new.

**Tests.** `RepeatedWageTest.countsAReissueAsAWage` and `refusesAReissueOfAWageThatAnotherRunHasPaid`.
