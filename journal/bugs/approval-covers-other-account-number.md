# An approved row was paid to another account number

**Found by** a model, testing holds.

**Symptom.** A file was approved before its rows were submitted. Its rerun had lost the leading zeros, and `123456781` was paid in place of `000123456781`. Another `account_type` passed too.

**Cause.** A row matched its admitted claim by the hash that finds repeated wages, which ignores both on purpose.

**Fix.** A claim also has an exact hash, which a match needs. A row that changes a held one is refused, also after the release, because the threshold might let it pass as a new row.

**Rejected.** Making the one hash exact. A file whose zeros a spreadsheet has dropped would then repeat no wage.

**Cost.** Nine bytes in each copy of a claim. A claim of 0.7.0 has no exact hash, and matches as before. So does a rebuilt one, whose payout refuses other numbers itself.

**Tests.** `PayableFileTest.refusesAnUnsubmittedHeldRowWithOtherBankNumbers`.
