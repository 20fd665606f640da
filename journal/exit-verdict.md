# A failover without the timeout

## Problem

When a primary's process crashed on a live machine, the shard waited for the whole failure timeout, although every peer had seen its
connection close within milliseconds. A second real death within 30 s waited for two timeouts.

## The roofline

The round trips are 70 ms from east to west, 12 ms from east to central, and 60 ms from central to west. For a primary in east:

| Step | Before, ms after the death | Now |
|---|---|---|
| The second witness knows | 1,400 after the last heartbeat | 18: the close, a new connection and its refusal, at central |
| The standby knows | + 35, and up to 50 for its next poll | 48 |
| The epoch is stored, and the standby knows that | + 72 | 120 |
| Two witnesses are sealed, and the standby knows that | + 60 | 120 |
| The epoch start is committed | + 60 | 180 |

For a primary in west, the standby knows after 96 ms, and has sealed after 120 ms.

On separate machines with those delays, three idle west primaries got SIGKILL. Their candidacies began after 112, 115 and 139 ms, and were sealed
37 to 45 ms later. The first figures compare two machines' clocks, which agree only within tens of milliseconds.

## The verdict

A closed connection alone proves nothing, because a proxy or a firewall can reset it. So the witness dials again, and needs a refusal.
A TCP proxy accepts every connection and then closes it, so a close before the first byte counts as a refusal. A timeout or an unreachable host
does not: a paused process still completes TCP handshakes, and a lost machine sends nothing. Netty reports a connect timeout, local errors and a
refusal all as `ConnectException`, so the dialer has to look at the message. If it recognizes nothing, the timeout applies.

The witness pushes the verdict, because the standby polls only once it has a suspicion of its own, 450 ms later. A pushed *silence* only starts the polls: it may
have ended while the message was delayed. A true exit stays true, since no process resumes an epoch.

## Round trips from the verdict to the seal

| Option | Gain, calculated | Decision |
|---|---|---|
| Read the coordinator's record locally first. A pushed status arrives before the first read, which the old rule would then have sent through a quorum write. | At least 60 ms | Built |
| Seal while the epoch is still being taken | 60 ms | Rejected as unsafe, by reasoning |
| The coordinator forwards the seal, and the witnesses reply to the candidate | 60 ms | Built |
| The central witness asks the coordinator for the standby | 60 ms more | Not built. A candidacy would exist that its node does not know of. |

The parallel seal fails like this. Central seals, restarts from an old disk, and reads the old epoch from the coordinators, because the new one is not stored yet. The old
primary readmits it and commits a record. The candidate then uses central's earlier reply, and misses that record. Forwarding has the same gain, and keeps the order.

When all of east is lost, the coordinator's quorum write needs west, so the seal's floor is 120 ms after the decision, for one shard or for 40. The shards' writes
are concurrent, and [40 of them](coordinator.md) took 72 to 83 ms through central, against one round trip of 60 ms. That was not measured again.

## Damping

Each follower used to count epoch changes, so it could not tell a second death from a cascade. Now a deposed process tells the witnesses which epoch it has outlived. A witness
counts that only if it had sealed that epoch during a silence, so a switchover does not count. A restarted process reports nothing.

A fenced append looked like a simpler proof of life. But a resumed primary can read its successor's announcement first, and then never appends again.

## Effects on the tests

Two scripted tests relied on a crashed candidate going unnoticed for 200 ms. They now use a silent crash, which is the fault that they had before.
The test of an epoch that is issued twice must also hold the seals that coordinators send.
