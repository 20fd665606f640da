# A node with an abandoned history was never told to reload

**Found by** a model, testing undeclared rollbacks on a local cluster.

**Symptom.** Every disk but one node's was rolled back, and the shard used epoch 2 again. That node started after the sign-off. `status` said OK, while
the node answered 404 for acknowledged payouts, with any budget or token. A later failover to it lost 20 of 20 acknowledged payouts, with an empty ledger.

**Cause.** The primary saw the other epoch history, but only stopped counting the node. A fetch got `DIVERGED` only after a forced ledger,
and the restore detection ends with the seal's assumption. A freshness proof compares only epoch and position.

**Fix.** The primary also answers `DIVERGED` if the follower has another start of one of its epochs, or a committed record that its history never had.
The follower archives its data and reloads, and the primary raises `abandoned_history`. There are two exceptions:

- While the assumption is open, the follower keeps its records, because they start a restore epoch.
- A primary whose appends the witnesses do not accept tells nobody. It may be the one with the abandoned history.

The primary answers a follower's freshness probes only once a fetch or a report of that incarnation has shown the same history. Its hash must cover
the epoch of the last committed record, because a restarted node sends the hash of an older state while it replays its log.

**Not fixed here.** A node can be promoted, or answer a read that needs no proof, before it has met the primary. After such a promotion, the other nodes
are the ones that archive their data. A node whose abandoned epoch is above the primary's ignores its announcements, and is told only once the shard reaches that epoch.
A node that fetches before it has replayed the start of a reused epoch can still get records of the other history before it is told.

**Failed attempts.** At first only reports counted. A node's first report has no position, so every start delayed the first proof by 200 ms, and a node that repairs its state, and sends no reports, got none.
The simulation's monitor cannot open a log with rolled-back records. So the tests isolate the node, and its restart was checked only on a local cluster.
A reviewing model suspects that a repairing node still gets no proof after a restart or from a new primary. That was not tested.

**Cost.** A restarted node gets no proof until it has replayed the last epoch start in its log.
The condition is in the memory of the node that raised it, and ends with that process. The error stays in its log.

**Test.** `AbandonedHistoryTest`.

**Later.** [Epoch IDs](../epoch-ids.md) fixed what this entry leaves open.
