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

Of the 1.5 s, 700 ms is the silence limit (`tickTime` 100, `syncLimit` 7), 200 ms is ZooKeeper's fixed wait at the end of
an election, and the rest is round trips. A pause of the leader over 700 ms therefore causes an election, which costs
time only. A longer limit would miss the target. Other values were not timed.

## The leader belongs in the third site

With the leader in central, the loss of a region needs no election: about 0.1 s instead of 1.5 s. The highest server ID
wins a tie, but the order of starting usually decides. So any other leader steps down when all three are synced and
nothing has been written for 2 s, at most once a minute.

## Continuity

A member's count of synced followers is known only at the leader, and a stored flag can come from an old disk. Each
member therefore writes a new random nonce at start, and the others copy it into their own znodes through their own
servers. `continuous` is sampled before the read that it accompanies.

It speaks only for the member that answers. A member that never restarted can still form a quorum with one that came
back from an old disk, and lose a write that only the third has. Witnesses also keep the epochs for that reason.

## Failures on the way

- The barrier first wrote the root znode. ZooKeeper then logged a digest mismatch when a child of the root was
  created. It now has its own znode.
- On Netty 4.2 the client verifies the host name although ZooKeeper's `hostnameVerification` is off. Coordinator
  certificates must name 127.0.0.1.
