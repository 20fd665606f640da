# A switchover's ledger had entries when it raced a body search

**Found by** a model, testing evidence-only mode on real processes. It showed in 2 of 5 runs.

**Symptom.** The automatic return had a ledger of up to 24,000 entries, and under manual sign-off payments waited.

**Cause.** The drain stopped clients' writes and batches, but a body search went on appending beyond the offered end. The target copied those records from witnesses that had no bodies.

**Fix.** The commit log holds back every chunk from the first body that is appended during a drain, whoever appends it. If the offer expires, the chunks are committed. Otherwise the new primary searches again.
Delaying the return until the search ends was rejected, because it leaves the same race to an operator's switchover and to reconstruction from receipts.

**Cost.** The new primary repeats the interrupted search.

**Tests.** `WitnessQuorumTest.leavesNoRecoveredBodyInTheGapOfASwitchover` and `commitsABodyThatWasFoundDuringASwitchoverThatExpires`.
