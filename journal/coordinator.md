# The embedded coordinator

A candidate takes an epoch before it seals, so the ensemble is on the failover path, also when the lost site held
ZooKeeper's leader. The target is a write within about 1.5 s of a silent loss, the time that detecting the primary's
death takes anyway.

## ZooKeeper's own classes, without ZooKeeperServerEmbedded or Curator

The plan was to use both. Reading ZooKeeper 3.9.6 changed it; the planned variant was not built or timed.

- Every election closes the client connections. The client then sleeps a random 0 to 1 s, and 1 s more when it has one
  server (`ClientCnxn`, `StaticHostProvider`). Curator inherits that. The store instead watches its own server and
  opens new local sessions as soon as it serves, which needs no quorum write.
- When a lower server ID connects to an election port, the higher one dials back to the address that the lower one
  binds. That bypasses a proxy, and fails behind address translation. The fix needs a subclass of `QuorumPeer`, which
  `ZooKeeperServerEmbedded` does not allow.

## Taking an epoch

It is a local read and one versioned write. After a connection loss it starts again at the read, where it finds its own
record if the write had committed. A session's reads wait behind its writes, so reads use a second session.

Time for 40 shards in parallel, with three members in one JVM, mutual TLS, proxies with round trips of 70, 60 and 12 ms
and a simulated TCP handshake, on a shared 32-vCPU guest at a load average of about 22:

| Situation | Through | ms |
|---|---|---|
| Healthy, central leads | central | 42, 49, 33, 30 |
| | east | 158, 72, 76, 96 |
| | west | 208, 205, 211, 203 |
| East has just gone silent, central leads | central | 77, 83, 72 |
| | west | 284, 139, 135 |
| Central, the leader, has just gone silent | west | 1,539, 1,596, 1,528 |
| East, the leader, has just gone silent | west | 1,495, 1,480, 1,471 |

Each healthy run through west began at the instant that another epoch had been taken through east. Its first read was
probably stale, which costs a second write. A rerun with pauses coincided with a load average over 100 and showed
nothing. A healed member rejoined in about 200 ms.

Of the 1.5 s, 700 ms was the silence limit (`tickTime` 100 and `syncLimit` 7; now 240 and 3), 200 ms is ZooKeeper's fixed wait at the end of
an election, and the rest is round trips. A pause of the leader over 700 ms therefore causes an election, which costs
time only. A longer limit would miss the target. Other values were not timed.

## The leader belongs in the third site

With the leader in central, the loss of a region needs no election: about 0.1 s instead of 1.5 s. The highest server ID
wins a tie, but the order of starting usually decides. So any other leader steps down when all three are synced and
nothing has been written for 2 s, at most [three times a minute](bugs/step-down-reelects-the-leader.md).

## Continuity

A member's count of synced followers is known only at the leader, and a stored flag can come from an old disk. Each
member therefore writes a new random nonce at start, and the others copy it into their own znodes through their own
servers. `continuous` is sampled before the read that it accompanies.

It speaks only for the member that answers. A member that never restarted can still form a quorum with one that came
back from an old disk, and lose a write that only the third has. Witnesses also keep the epochs for that reason.

## Idle CPU

The three members of a two-shard cluster used about 0.2 cores with nothing to do. Per-thread times from `/proc`, summed
over the three, in ms a second, for 10 s each. The machine was shared (load average 21 to 52) and the clusters' ages differ
(4 minutes for the first column, 20 s for the others), so compare rows, not totals.

| Threads | Before | Watches, no optimizing compiler | And `tickTime` 240 |
|---|---|---|---|
| Session upkeep and the nonce exchange | 28.5 | 2.7 | 2.7 |
| ZooKeeper's request path | 27.3 | 8.1 | 6.3 |
| ZooKeeper's pings and session tracker | 28.8 | 48.7 | 22.1 |
| The transport's event loop | 14.0 | 19.0 | 18.3 |
| Compiler | 5.5, and 35 after 2 minutes | 7.2 | 9.5 |
| Total | 108 | 92 | 64 |

- A thread woke every 10 ms to see whether the sessions had broken. It now waits on a latch.
- The nonce exchange read three znodes every 200 ms, for ever. It now runs when a persistent watch fires.
- The leader pings twice in a tick. 240 ms x 3 keeps the silence limit at about 700 ms. The cost: a pause of the leader over
  600 ms, instead of 650 ms, can cause an election.
- What remains is those pings, and the transport's keepalive on each connection once a second.

## Rebuilding the quorum

With two disks lost, the empty replacements do not vote, so there is no quorum. Formatting both lets them elect each other
without the survivor's data, which holds the lost sites and the witness group of each forced shard. Copying the survivor's
files by hand would work, but formatting **one** replacement needs no copy: its zxid is 0, so the survivor wins the election
and sends it a snapshot. The survivor can lack the last write; the witnesses keep the epochs for that case.
`ReplacementIT` does this under load with the lowest server ID as the survivor, then loses all three, and fails over after each.

## Testing the fsyncs

A killed process keeps its page cache, so no cluster test can miss an fsync. `DurableTxnSnapLogTest` records the file
writes and `FileChannel.force` calls with the JDK's flight recorder. That has no event for `FileDescriptor.sync`, which
ZooKeeper uses for a snapshot, so the test asserts the write through the temporary file that only the synced path uses.
All three tests fail when the overrides are removed.

## Failures on the way

- The barrier first wrote the root znode. ZooKeeper then logged a digest mismatch when a child of the root was
  created. It now has its own znode. ZooKeeper tracks pending changes by path, and has two paths for the root, `/` and the
  empty string, so the leader predicted the digest from a root without its pending change. A later report of "First digest mismatch"
  in `ZooKeeperStoreTest` could not be repeated in 87 test executions, 32 of them on one shared core. Writing the
  root again brought the message back in the first run. The tests now fail on it.
- On Netty 4.2 the client verifies the host name although ZooKeeper's `hostnameVerification` is off. Coordinator
  certificates must name 127.0.0.1.
