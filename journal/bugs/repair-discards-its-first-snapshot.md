# A repair discarded a complete snapshot

**Found by** simulation seed 11032578 at `a32115fe`.

**How it showed.** A node had not repaired its damaged state 60 s after the faults. It loaded a snapshot for 18 s, refused it, and was still loading a second one 41 s later.
Meanwhile it could neither answer reads nor be promoted. No data was lost.

**Cause.** A snapshot with unresolved payouts may replace a log only after the primary has searched that log for their bodies. A node that has lost its state reports and fetches
only once a complete snapshot has shown that it needs the search. It ended the transfer at that same moment, and started another 17 ms later. So the first snapshot was always refused,
although the search takes a few round trips. The second sends only changed rows, but under load those were more than the whole first snapshot. The seed's 844-byte pages only magnified this.

**Fix.** The node keeps the complete copy for up to 5 s while it asks for the search, and checks every condition again before it installs. After 5 s it loads again, as before.
The safety rule is unchanged. With only this change, the seed has the same trace until the first snapshot is complete, installs it 200 ms later, and passes.

**Not chosen.** A longer limit or larger pages would have hidden the second load. Waiting without a timeout would outlast the log that the source retains, and a newer snapshot may need no search.

**Cost.** If the search takes more than 5 s, each further attempt starts 5 s later.

**Test.** `StateRepairTest.installsItsFirstSnapshotAfterTheBodySearch`, which sees two snapshots without the fix. It was not tried on real processes.
