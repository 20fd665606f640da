# The employer default held rows that another employer had claimed

**Found by** a model, testing holds.

**Symptom.** Another employer's file was admitted into an approved run of `default`. That voided the approval, and every row then conflicted.

**Cause.** A held file of `default` reserved its keys without reading the payment claims.

**Fix.** Its seal reads them like that of any employer, and a reservation reports a conflict too.

**Rejected.** Reading them for every file of `default`, which would then need every shard.

**Cost.** One more round trip for each 4,000 rows of a held file.

**Tests.** `PayableFileTest.keepsNoClaimOfAFileWithAnotherEmployersRow`.
