# Only the first log entry with neither a key nor an ID raised an alarm

**Found by** a model, testing the receipt log on real processes.

**How it showed.** An operator accepted one such entry. Five more raised no `unexplained_receipts`.

**Cause.** A finding without a key is stored under its receipt ID, so all those without an ID looked like one entry that was read again.

**Fix.** The gateway numbers such an entry with the cursor's [count of entries without a key](power-cut-taken-for-restore.md). Its finding is stored under the provider and that ordinal.
A new entry always raises the ordinal of the last one, wherever in the log it appears.

**Rejected.** A hash of the entry would hide a second payment with the same content.

**Cost.** One row for each such entry, and two optional fields of `Receipt`. An entry is reported again if it is read again after the upgrade, under another URL of its bank,
or after a late entry with an ID and no key has appeared before it.

**Limit.** If a bank rejects the cursor and has dropped old entries from its log, the count starts again. New entries that get an earlier finding's ordinal then raise no alarm.

**Test.** `LogCoverageTest.reportsEachEntryWithoutAKeyOrAnIdOnce`.
