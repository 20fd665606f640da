# Old disks on all witnesses stopped a shard with wrong advice

**Found by** a model, testing old disks under load on real processes.

**Symptom.** All three witnesses started from copies, and every node was current. `status` had only `no_primary`, and advised starting processes that ran. Each node logged that a node further ahead was needed.

**Cause.** `FailureDetector` took every committed point outside the witnesses' evidence for one before its base.

**Fix.** A node that suspects the primary, and whose committed point is past the evidence's end in the same or a later epoch, reports `candidacy_blocked` with the cause. An earlier epoch is an abandoned history.
Empty witnesses are left out, because they may belong to a new cluster or a restore, where a forced failover would be wrong advice. The wait is a safety rule, and stays.
Both remedies worked on real processes: the current disks, and a forced failover onto the same group.

**Cost.** None.

**Test.** `OldWitnessDisksTest`.

**The first advice could lose payouts.** A model that tested it followed it while the only node with 20 payouts was stopped, and lost them. The second began with starting every node, and [lost payouts too](old-node-promoted-over-old-witnesses.md).
It now begins with the current disks, and has every node started before a forced failover.
