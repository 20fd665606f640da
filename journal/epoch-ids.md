# Epoch IDs, and one comparison of histories

## Problem

A record was identified by `(epoch, position)`. The epoch is a counter at the coordinators, so old disks repeat it, and one pair then names two records.
Release 0.6.1 listed five known issues with that cause. On its real processes, a lost session token got `not_found` for its own payouts, a node with the abandoned
history answered that token, and after the advised forced failover the shard had no primary.

Each earlier fix had added its own test of "is this the same history": a hash of the epoch starts for fetches, a list of verified incarnations for freshness proofs, a comparison of
epoch numbers for candidates, and a fingerprint for tokens. The witnesses had none. The fix for candidates had [caused two regressions](bugs/old-node-promoted-over-old-witnesses.md),
because a node that is *ahead* of old witnesses and a node that is *beside* current ones look alike by their numbers.

## Options

| Option | Result |
|---|---|
| The Unix time as the epoch after every power cut | [Undone](bugs/reused-epoch-passes-as-current.md): a gateway's later epoch no longer revealed a rollback. |
| 20 random bits inside the epoch number | Tried in a patched copy. One of the five tests passed, and 5 of 13 cases of `AbandonedHistoryTest` regressed when the abandoned nonce was the larger, because about 120 comparisons order epochs. |
| A hash chain over the epoch starts, in every message | A witness trims the epoch starts and parses no record, so it would store the hash beside each run. That is an ID with more steps. |
| **A random ID in its own field** | Chosen. Redis's replication ID and Couchbase's failover log do the same. |

The ID is derived from the candidacy's random ID, so it costs no message and no wait. It has 28 bits, so that a token can carry all of it in four bytes. A 64-bit ID would have
needed a second, shorter form for tokens. Two epochs of one number collide once in 268 million undetected rollbacks.

## Decisions

- **One function.** Logs that share a record share all before it, so `Ancestry.compare` looks at one position: the end of the shorter log. It needs a fourth result, `UNKNOWN`, for a log that ends
  before the other's base. A node's ledgers list all its epochs, so nodes get that result only beside a witness.
- **Exact in logs, lenient in tokens.** The plan was that ID 0, of released data, matches any ID. That fails for the likeliest rollback, to the copy taken before the upgrade: the old release
  then starts an epoch without an ID, with the number of one that has one. So in logs 0 matches only 0. A stored token or cursor without an ID still matches by number.
  Two histories of epochs without IDs are still compared by the old hash.
- **Two witnesses make a fork.** The plan compared a node with the selected evidence. But the evidence can be one witness's uncommitted tail, or one witness that has returned with the abandoned history.
  A node with records that the evidence lacks now blocks every candidate, unless two witnesses contradict it. This one rule replaced the filter by the coordinators' epoch, and covers both regressions.
- **A refusal needs a proof too.** With IDs, a forked follower finds every current token on a fork, and would tell clients to drop valid tokens. It now says `token_lost` only with a freshness proof.
  That proof names a record of the primary's own epoch, which a fork never has, so the list of verified incarnations could go. A repairing node had been missing from that list, and now gets its proofs.
- **A starting node answers no read until it is compared.** Otherwise it accepts a lost token until its first fetch. Its first report carries its history, so the wait is one round trip.
- **The router keeps each shard's epochs.** A lookup of an absent key reads only the key's shard, and used to ignore the token. Asking every shard of the token would let one outage block all lookups.
  The router gets the list once for each epoch, and asks only the shards whose entries it cannot find there.
- **The origin fingerprint stays in tokens.** The epoch ID alone also detects a token of an earlier cluster, but cannot tell it from a lost one, and the two have different errors.
- **The journal's index has the ID in each run.** A map from number to ID would keep 32 bytes a run instead of 40. But a replay that has skipped a damaged truncation sees two epochs of one number, and the map would relabel the first.

## What the tests found

The simulation's monitor forgot a rolled-back branch, so no test could restart a node that had one. It now keeps a tree. A tenth of the seeds roll back every disk but those of a few nodes. Of the first 60, 28 failed.

| Finding | Fix |
|---|---|
| The harness named the committed epoch in a forced failover, and not the node's (14 seeds) | In the harness |
| A lost token of the present epoch number, beyond the log's end, got `invalid_token` (11 seeds) | The router compares the ID before it decides. |
| A returning witness with a higher abandoned epoch fenced the primary for good (3 seeds, of which one was traced). The primary took that log for a successor's, and dropped its own restart. | Only a readmitted witness, or a descendant, shows a successor. |
| Later: **one key on two shards.** A node kept shard 0's payouts through a forced failover. Shard 1 had no such node, lost their claims undetected, and gave a key to another account. | The shards share their witnesses, which now pass the evidence on. If all three lack a committed record of any shard, every shard with an open assumption starts a restore. |

One later seed timed out without a fault of the protocol. A restoring shard read pages of 14 receipts while the harness had already resumed another shard under load, so one pass over two banks' logs took over 30 s. The harness now stops the load before it resumes.

Another seed left a shard without a primary. The evidence reaches back as far as any witness's log, and showed a returned node on a fork. But two witnesses had trimmed beyond that fork,
so only one contradicted the node, which blocked every candidate. Each log is now extended backward by the others before it is counted.

One seed stalled for a cause that needs no rollback. Nine retained positions, six of them large updates of the home shard, exceeded the witnesses' capacity. Writes were refused, so the trim position never advanced.
A full witness now keeps no retention, which no safety rule needs. `WitnessSpaceTest` had used the retention to keep an idle shard's chunks in the oldest segments, and now stalls that shard's replication instead.

Two mistakes were found in other ways.

- **A surviving mutant showed a needless rule, and a missing one.** A fork with a higher epoch ignores the primary's announcements, so two special cases let it follow a lower epoch. Removing one failed no test, because
  the node also fetches from each peer in turn. The test for the remaining case, a fork that was only cut off, then failed for another reason: that node had shown its epoch to the routers, which ignored the real primary.
  Both special cases are gone. The primary takes a number above the fork's instead, which is what fencing is for.
- **The first version halted upgraded witnesses.** Background verification encodes each segment's header again, and the encoder wrote the new fields into an old header's buffer. The simulation never has an old journal, so only `UpgradeIT` saw it.

On real processes, a forced failover to the only running node, a fork, was refused with `version_conflict` forever, because the router ignored that node's epoch. It now ignores a fork only beside a reachable current node.

## A primary that outlives the rollback

Three of 250 seeds failed for one cause, in the product. A switchover in the lost history had made a spared node the primary, and it kept running while cut off.
The others were rolled back, and continued under a lower epoch number. When the link returned, its appends raised all three promises, it registered the witnesses anew, and it overwrote
their logs. Payouts that were acknowledged after the rollback were then lost, and the current nodes were told to reload. Every comparison had been on the path of a candidacy, and this node needed none.

| Option | Result |
|---|---|
| A primary without a quorum steps down after some time | Rejected. Only a running primary can readmit a restarted witness while another is down. |
| The primary overwrites a forked witness only once another has confirmed its epoch | Too late. The first append has already raised the promise and replaced the membership, so the current nodes have no seal quorum. |
| A witness takes no new grant from a primary without a quorum | It also refuses a current primary that needs the witness which its seal had missed. |
| **That primary sends its history, and a witness takes a new grant unless it contradicts that history** | Chosen. Nothing is added while heartbeats complete. Nodes apply the same test to announcements, which would depose the current primary. |

One more seed then failed: before it was fenced, that primary had given its epochs to a router, which answered lost tokens with `not_found`. A primary without a quorum now withholds them, so the router asks the shard.

A readmitted witness compares its committed position. One that has restarted has forgotten it, and compares its log's end. So it wrongly refuses a current primary if it has an uncommitted tail, has missed the seal,
and a second witness is down. The shard then waits for that witness. No check of the simulation was changed.

## Costs

| | 0.6.1 | Now |
|---|---|---|
| A token of 40 shards, at most | 560 characters | 780 |
| A chunk, or a log point in a message | | 6 bytes more |
| A run in the journal's index | 32 bytes | 40 |
| A follower's report while it suspects the primary | | About 17 bytes more for each epoch that the shard has had |
| Messages and waits of an ordinary failover | | None more |

A running node that continues old disks used to start a restore, and archive its payouts. It now stops the shard until an operator acts, and the payouts stay. `RestoreTest` hides that node's reports until the promotion, to keep testing the restore.

## What remains

- A rollback that no running node, gateway or receipt contradicts. Its tokens are refused, and a node that returns later is salvaged.
- A fork that runs and is cut off from the primary and the witnesses still answers a lost token. It has no evidence of the rollback.
- A primary that has outlived a rollback is still accepted by a witness that has no record from after it, or if its monotonic clock was stopped, or if its history has a later forced epoch.
- A token of an earlier release has no ID, and can pass on a reused number.
- An operator who waives the witnesses to force a failover to a fork revives payouts whose claims other shards may lack, until their receipts restore those claims.
