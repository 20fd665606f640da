# A new entry without a key or an ID reuses an old finding's ordinal (open)

**Found by** a model, reviewing the [fix that numbers such entries](entries-without-id-share-one-finding.md), and reproduced in the simulation.

**Symptom.** The log has three entries with neither a key nor an ID, which an operator has accepted. The bank drops the first, and rejects the cursor. A fourth entry then raises no `unexplained_receipts`.

**Cause.** After a rejected cursor, the log is numbered again from its start. The new entry is the third again, and that ordinal has a finding. Each dropped entry without a key can hide one new entry.

**Tried.** The gateway continued the rejected cursor's count when it restarted the scan. That reported an accepted entry again, and still hid the new one, presumably because later scans from the log's start count from 0.

**Not fixed.** Every scan would need the same new base for its ordinals. That is a new stored field, and 0.6.1 keeps the formats of 0.6.0.
`audit` does not use the ordinals, and lists each such entry as an `invalid_receipt`.

**Test.** `LogCoverageTest.reportsANewEntryWithoutAKeyOrAnIdAfterAnOldOneHasExpired`, expected to fail.
