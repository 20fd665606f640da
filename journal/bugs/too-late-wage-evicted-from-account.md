# A correction repeated the too-late wages of an account with over 16 rows

**Found by** a model, testing corrected files.

**Symptom.** A run had 22 daily wages for each of 1,000 workers, and paid three days before its cancellation. `--corrects` paid all 3,000 again.

**Cause.** An account keeps its last 16 keys of cancelled runs. The oldest are evicted, and those are the too-late ones.

**Fix.** If the list is full, `pay` reads the account's whole history. Listing the named run instead would need every shard, and would not cover a file without the option.

**Cost.** The list never shrinks, so every later `pay` reads such an account's history once, or once in each batch while it has an open run. For the 22,000 rows above, at a load average near 180, one `pay --wait` exceeded 90 s.

**Test.** `CorrectedFileIT.checkEvictedCancelledRunKey`.
