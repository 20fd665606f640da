# A credentials file with a second JSON value was accepted

**Found by** a model, testing credentials.

**Symptom.** A copy with a revocation was installed with `>>`. The revoked token went on paying, and nothing was reported.

**Cause.** The parser read the first value, and ignored the rest.

**Fix.** Trailing content and repeated fields make the file invalid, which `status` reports.

**Tests.** `CredentialFileTest.refusesAFileWithASecondValue`.
