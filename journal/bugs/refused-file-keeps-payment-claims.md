# A refused file and a dry run kept payment claims

**Found by** a model, testing holds, and another by reading.

**Symptom.** A file was sent under the wrong employer, and refused. That employer kept the claims of its new rows, so the right one's file was refused for good. The dry run of a correction claimed its originals.

**Cause.** The seal learned of a conflict by claiming.

**Fix.** The seal reads all claims first, and a dry run ends there. A correction claims its originals only in a second comparison, after the first has passed.

**Rejected.** Releasing claims, for the reasons in [holds.md](../holds.md#the-claims-of-a-failed-seal). A shard that fails during the claims still leaves some, which is a known issue.

**Cost.** [The design](../payable-files.md) has it.

**Tests.** `PayableFileTest.keepsNoClaimOfAFileWithAnotherEmployersRow` and `claimsNoOriginalOfACorrectionThatIsNotAdmitted`.
