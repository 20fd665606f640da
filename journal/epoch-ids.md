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

### Comparing histories was the wrong test

That rule left three cases open, which we had only reasoned about. Each got a test, and each test failed on the old code in 3 of 3 seeds.

| Case | Why the comparison missed it | What the test saw |
|---|---|---|
| The primary's clock was stopped | It saw no silence, and sent no history. | It overwrote the committed records. |
| It had a forced epoch | A forced epoch may contradict a witness, so it was exempt. | The payouts since the rollback were gone. |
| One witness had no record from after the rollback | That witness was an ancestor of both sides. | It accepted the grant, and the fork was never salvaged. |

What the three have in common is not in the logs: the grant is older than the witness's process. A witness adopts the newest epoch when it starts. So a higher grant
was either issued since, or lost in a rollback, and a rollback restarts every witness.

| Option | Result |
|---|---|
| Send the history always | It fixes only the clock, and adds bytes to every append. |
| Only a seal raises a promise | A witness that missed the seal would cost a second epoch. |
| The witness asks the coordinators | It could not join while they are down. |
| An append raises a promise only if its registered membership has the witness's process | Planned first. But a replaced witness learns from an accepted append that it must not be registered, and a registration also stores its grant at coordinators that lack it. |
| **The primary names the witness process for which it has confirmed its grant** | Chosen. It knows the sealed and the registered processes, so an ordinary failover waits for nothing. Any other costs one round trip to two witnesses, or a read through the coordinators, as after a forced failover to spare witnesses. |

The first version asked only for a grant above the promise. But a witness that returns with the lost disk already has that promise, and a second one adopts it when it restarts. So every witness process
now needs the confirmation for each grant that it has not accepted itself.
The test of that case also found an older fault: such a witness kept the lost history's commit position after its log was replaced.

The history in appends and announcements is gone, and with it the false refusal by a witness with an uncommitted tail. `UncommittedTailTest` showed that stall before this change, with each of its seeds. The price: if all witnesses and coordinators are put back beside a running primary, that primary
used to heal them. It now steps down, and an operator forces a failover to it, as to any node that is ahead of old witnesses.
After the coordinators have lost their data, a running primary likewise needs two witnesses that have not restarted to readmit the third.

Two tests held back exactly the messages that were expected, and were adapted. One now also hides the routers' queries from the current primary, which would otherwise depose the fork early. The other lets the confirmation pass.

## A fork with a forced epoch

A node ignored every witness that lacked its own last forced epoch, because a group that a forced failover has left contradicts the rightful nodes too. After a rollback no witness has that epoch, so the fork was never proven.
Dropping the filter would let a deposed primary reload the rightful nodes once the coordinators have lost data. But a committed forced epoch is on two witnesses of some group. So the node now
distrusts its own forced epoch once the coordinators and two witnesses of every group lack it. A candidate asks the same question before it trusts a group.

## Routers that outlive the rollback

A router never lowers its epoch, so it ignored the primary of the old disks.

| Option | Result |
|---|---|
| The router lowers its epoch for a primary that proves a quorum | A primary that a forced failover has deposed can prove one too. The router's cache also relies on the order. |
| A router's later epoch starts a restore, as a gateway's does | It works only while the seal's assumption is open, and a router may be cut off until later. It could be added for that period. |
| **The primary takes a higher number** | Chosen. Forks already cause that, and each status query already carries the router's epoch. It now also names the primary, for an equal number. |

The primary waits until the assumption is settled, because a higher number would hide a gateway's evidence. It raises `abandoned_history` only after the new epoch has started, which a deposed primary's never does.

## The home shard

The bank's log reveals a rollback to the shards of a lost payout's key and account. The home shard may be neither. It then lost the file undetected, while another shard restored the payout, and the same wages
under another run ID were paid twice in 3 of 3 seeds.

| Option | Result |
|---|---|
| Rebuild the claims after every power cut | It reads 35 days of payouts and all runs, while no file is admitted. |
| Look for unknown runs in the receipts | It needs origin tags. |
| A restoring shard tells the home shard | It misses a rollback of the home shard alone, and a file can be admitted first. |
| **Ask every shard for its payouts since the home shard's last surviving record, and rebuild if one has no file** | Chosen. After a real power cut those are the payouts of 10 s, which is the margin for the clocks. |

A shard answers only after its own check, so after a power cut files wait for every shard. Payouts without a run do not.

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
- A token of an earlier release has no ID, and can pass on a reused number.
- An operator who waives the witnesses to force a failover to a fork revives payouts whose claims other shards may lack, until their receipts restore those claims.

## A stale readmission

A restarted witness's refusal of an unconfirmed grant made it reachable again, and left its previous process's `readmitted` in the primary's status. A cluster test waited for that flag, destroyed a
site 0.6 s after the restart, and had no seal quorum. An operator could have done the same. The status now shows no readmission while a witness refuses the grant.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Forks

Old disks make the coordinators issue an epoch number again. So the number only fences, and each epoch also has a random **epoch ID**, which chunks, session
tokens and cursors carry. Two logs that share a record share all before it. One function, `protocol.Ancestry`, therefore tells whether one history is an ancestor of another, a
descendant, or a **fork**.

| Who is compared | Result |
|---|---|
| A node has committed records that restarted witnesses lack, and fewer than two of them contradict it | No node is promoted without an operator. If all three witnesses lack the records, they tell their other shards, which start a restore. |
| Two witnesses, or the primary, contradict a node | The node is never promoted automatically, and blocks no other. It answers no read, serves no copy, and reloads once a primary tells it to. That primary then takes an epoch number above the fork's. A fork with a forced epoch also needs two witnesses of every other group to lack that epoch. |
| A primary meets a witness process that it does not know | It first has its epoch confirmed by the coordinators or by two witnesses. Until then that witness refuses its appends. So a primary that has outlived a rollback steps down. It also confirms its epoch before it announces itself to a fork or a silent node. |
| A router or a gateway knows an epoch that the confirmed primary lacks | They never lower their epoch, so the primary takes a higher number. |
| A witness has a fork | The primary replaces its log. A seal with two readmitted witnesses does not rank it. |
| A token names a record on a fork | `token_lost`. A node says so only with a freshness proof, because it could be the fork itself. |

A node that has just started answers no read until it has been compared. Epochs of releases before 0.7.0 have no ID, and nodes compare those by a hash of their starts.
The code is in `shard.ForkDetector`, `failover.PeerHistories` and `commit.GrantConfirmation`.
