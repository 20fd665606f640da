# Witness membership

## Problem

A seal must intersect every commit quorum. Release 0.4.0 took "two of the three" to mean two of three names. A name leads to whichever process
a node's topology file says, and a replaced witness can go on running. It then calls itself readmitted for the rest of its life. See
[the bug](bugs/seal-of-a-replaced-witness.md).

## Options

All were judged by reasoning. Only the last was built.

| Option | Result |
|---|---|
| Use only the witnesses' names in force | Misses a witness that keeps its name at a new address, and a node whose state is behind. |
| Count a readmission only in the newest epoch | A witness can be replaced within an epoch. |
| A store ID, which the other two witnesses learn with the appends | Fails if the west witness is cut off during the replacement: it and the old central witness then both have the old list. A copied directory also has the same ID. |
| As before, but a new witness counts only once both others know it | Safe. But no commit is possible while one witness is down and another has restarted, which the guarantees tolerate. |
| Register each incarnation at the coordinators | Chosen. A starting witness needs the coordinators anyway. |

## The rule

The coordinators' record of a shard has a **membership**: a store ID, an incarnation and a random admission ID for each witness, and a version.

- A primary counts a witness's replies, and readmits it, only once the coordinators have stored a membership with that incarnation. They store it only
  while the primary's epoch is the newest.
- A candidate takes its epoch only with the newest membership. Both changes are a compare-and-set of one record, so it knows every process on which an earlier primary can commit.
- In a seal, only a member counts as readmitted. A process with another store counts as empty, and so does a readmitted one that a copy of its store has replaced.
- A witness loses its readmission when its entry changes. Otherwise a primary with an old file could return to a replaced witness, which would count before its refill.
- Each witness stores a copy, and the newest version wins. So coordinators that have lost data do no harm while a reachable witness has the version.

A first draft registered the witnesses one by one as they answered. A crash after the first registration would have left two intact witnesses that counted as empty, so a
primary now starts with all the witnesses that it has sealed.

The registration also delayed the admission of a forced epoch's witnesses until just after its first commit, so a power cut at that moment left no seal quorum.
`ForcedFailoverTest.survivesAPowerCutBeforeAWholeGapIsApplied` found that. A forced epoch now commits nothing until two witnesses are admitted.

## Costs and limits

- A restarted witness counts one coordinator write later, and not while the primary reaches no coordinator quorum. A promotion with unchanged witnesses has no extra step.
- A node whose file leads to a replaced witness needs both other witnesses for a promotion. As the primary it commits on those two, and reports `witness_not_in_use`.
  The first version let it register the replaced process, which [blocked the next failover](bugs/old-file-evicts-a-witness.md).
- A member has the hash of its host name and addresses. A restarted witness with another store at another location [knows that it was replaced](bugs/restarted-leftover-evicts-a-witness.md).
  One on an empty directory cannot be told from a further replacement. A primary with the old address registers it, and the other nodes then need both other witnesses.
- A store gets a new ID at another host name or address, and keeps its earlier ones. So a copy is known as the member until it is registered, and its original is not known afterwards.
- The restarted original of a clone with the same host name and addresses cannot be told from an old disk. [Two such stores count as empty](bugs/originals-of-two-cloned-witnesses.md), and three as an undeclared restore.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Old and empty disks

Any process may start from an old or empty disk.

- A starting **witness** first adopts the highest epoch known to the coordinator and to both other witnesses. It cannot tell
  whether its disk is old, so the absence of a record there proves nothing. A primary refills it, and then **readmits** it.
  It starts without one peer if two coordinators have run since all three were in contact or since its own orderly stop, or if that peer's site is declared lost.
- A starting **node** is a follower. It catches up from the log, or loads a snapshot. Its old state stays in use until
  the snapshot is complete.
- An empty **coordinator** does not vote until it has synced.

A **seal quorum** is therefore two readmitted witnesses, or all three, of which at most one was empty. For example, position 105 is
committed on the east and central witnesses, and central restarts from a disk that ends at 100. A seal of central and west alone
would miss 105. So until central is readmitted, a failover also needs east.

### Replaced witnesses

A replaced witness may still run, and a node with an old topology file still reaches it. So the coordinators store each shard's **membership**: the store and the incarnation
of each witness in use. A primary registers a new incarnation there before it counts it, which succeeds only while its epoch is the newest. A candidate gets the membership with its epoch.
In its seal only members are readmitted, and a replaced witness counts as empty. No primary registers that witness again until it starts on an empty directory, and its name is in force.
Each store also lists its recent incarnations. Two stores that lack their member's incarnation, such as the originals of two clones, count as empty beside a third that has it. The code is in `commit.WitnessRegistration` and `failover.MemberStatuses`.
