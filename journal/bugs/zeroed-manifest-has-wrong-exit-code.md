# A manifest that began with zero bytes gave the wrong exit code

**Found by** a model, damaging backups.

**Symptom.** `backup verify` exited with 1 instead of 5.

**Cause.** Jackson took the file for UTF-32, and that decoding error is no `JsonProcessingException`.

**Fix.** It is reported as an unusable file too.

**Cost.** None.

**Test.** `BackupRetryTest.refusesAManifestThatBeginsWithZeroBytes`.
