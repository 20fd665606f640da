# A dishonor without a key was ignored if it preceded its return

**Found by** a model, testing with a mock bank.

**Symptom.** The bank listed the return of a return 3 s before that return. The payout became `failed`, and `reissue` paid it again.

**Cause.** A shard searched for the payout of an entry without a key once, and forgot an entry that named no known receipt. Only the rescan, one to two lag bounds later, saw both entries, and only if they were that close.

**Fix.** Each shard stores such an entry under the ID that it names, without an alarm. Whenever it verifies a return, with or without a key, it verifies the entries stored under that return's ID too.
The check before a replacement also verifies all entries of its keys on the pages that it reads. It had passed over a dishonor beside the return.

**Rejected.**

- A list in the primary's memory. A failover would lose it.
- Asking the shard that raises the alarm for entries without a key. Every return would depend on that shard, which may also have read less.
- A new kind of finding. Release 0.7.0 would raise an alarm for it, so the row has the kind `MATCHED_RETURN`, and needs no version.

**Cost.** At a bank whose returns have no key, each shard stores one small row for each return of every other shard. Entries that 0.7.0 passed over are stored only if the log is read again.

**Tests.** `DisputedFailureTest.disputesAReturnWhoseDishonorWithoutAKeyWasListedLongBefore` and `sendsNoReplacementIfTheReturnsPageHasAnUnreadDishonor`.
