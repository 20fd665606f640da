# History IDs

## Problem

A cluster was rehearsed, wiped and formatted again with the same topology, and one standby kept its directory. Its log
ended at epoch 1 and a position that the new log also reached, so it matched. After a failover the ledger was complete and
signed off, and a second run of the payroll paid 480 of 480 twice. PostgreSQL prevents the same mistake with the system identifier
that `initdb` generates.

## Options

| Option | Result |
|---|---|
| A random ID in the topology file, written by `init` | Rejected: a rehearsal keeps the file |
| An ID written by `format` | Rejected: each witness is formatted alone, and nodes are not formatted |
| An ID in the connection's handshake | Rejected: one connection to a witness carries many shards, and the simulation would not cover it |
| An ID in the first epoch start, sent in each envelope | Chosen. Messages to routers carry none, which spares the read path. |

## Decisions

- **Every epoch start proposes an ID, and applying the log keeps the first.** The first plan had a candidate search the
  selected evidence for its predecessor's uncommitted ID. Deciding at the apply step gives the same result with no search, and
  a store can only ever adopt a committed ID. If a witness adopted a proposal, a first candidate's death would exclude that witness.
- **A restore's history does not match its parent.** The first design was a lineage, in which a prefix matches. It fails for
  the most likely foreign directory of all: that of a restore drill, which descends from production and has a far higher
  epoch. So a restored state has no ID and only a parent, and matches only stores with the same parent. Data of format
  version 1 is the same case, with the parent 1.
- **The node, and not the router, guards reads.** A read with a token needs no contact with the primary, so a foreign node
  could answer it by position. A router that starts while the primary is down does not know the history. The node
  instead answers no read until a primary or two witnesses confirm it. That costs the token reads of a node that restarts while cut off from all of them.
- **An empty node copies only a history that a primary or two witnesses have confirmed.** At first it trusted the majority of
  the peers that it had heard, which just after a restart can be one foreign process. In 3 of 100,000 simulated runs, it then stored a
  foreign node's late fetch reply. It now drops fetch replies and snapshot pages until their history is confirmed.
- **A gateway tags its rows instead of going absent.** Its rows are independent facts, and an absent gateway would
  stop payments for no gain.
- **Coordinators compare an ensemble ID before ZooKeeper starts.** A check afterwards is too late, because the database with
  the highest transaction ID wins the election. A first version also started when the peers had no ID yet, which is exactly the state of
  two newly formatted members beside a rehearsal's third.

## Clones

A copy of the primary on other ports has the right history. It connected to the witnesses, took an epoch that no router
could reach, and stopped the shard. A self-check by dialing its own address passes, because the clone's file has the clone's address.
Dialing back before every new process's first message would exclude a node from any witness whose file has a typo. The
chosen rule acts only on a conflict: connections carry a random instance ID, and the instance that answers a dial wins. A node
also takes no epoch until it has been dialed. With a clone running, 4 of 4 writes then succeeded.

## A witness's directory of release 0.3.0

Such a directory has no ID, so it matched every cluster that began with 0.3.0. Its records then passed as the shard's own wherever epoch and position agreed. A node can be compared by its first
ledger, but a witness trims its first epoch start. I first took that for the lack of any trace. There are two.

| When it arrives | Trace | Rule |
|---|---|---|
| After the upgrade | The first ID follows a seal of all three witnesses, so each of the cluster's own has since been written by a later release. | Data that no later release has sealed is incompatible with every ID. |
| Before the upgrade's first epoch | Each chunk has the time at which its primary created it, and copies keep that. | The witness reports the time of the oldest chunk that the asking node has too, and the node compares it. |

In both cases the witness counts as absent, keeps its files, and `status` names it. The first rule also refuses the cluster's own copy from before the upgrade, which is worth no more than an empty disk.
Emptying the witness automatically was rejected, because the directory may be another cluster's only copy. Its salvage is still read, because a forced failover can exclude a witness from the upgrade.

A node names a witness only while two others do not contradict it. Otherwise a foreign node would advise emptying all three.

The comparison needs a position that both logs have. A log that ends before the nodes' bases is replaced unread, and one that begins after
their ends continues no node, so no candidate copies it.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### History IDs

Epochs and positions start again when a cluster is formatted, and a person types `cluster_id`. So each shard's first epoch
also draws a random **history ID**, as does a restore. Nodes and witnesses store it, and send it with their messages.

| Store from another history | Result |
|---|---|
| A node's or a witness's | The process counts as absent, and keeps its files. `status` names it and both IDs. |
| Only the journal or only the state of a node | The node refuses to start, and names both IDs. |
| A gateway's | The gateway works, and serves those receipts to nobody. |
| A coordinator's | The ensemble has an ID of its own. The coordinator does not start its ZooKeeper member, and `status` names it. |

- A restarted node answers no read until a primary or two witnesses have confirmed its history, and that it is no fork.
- A new cluster's shard starts only when all its nodes answer and are empty. A replica that was not wiped therefore stops
  the start, and `status` names it.
- Data of release 0.3.0 has no ID until its first new epoch. A cluster that 0.4.0 formatted refuses such a directory. In an
  upgraded cluster, nodes compare their first epoch start instead, so another cluster's node counts as absent too. So does a witness whose
  records differ from the nodes' copies. After the upgrade, every witness directory of 0.3.0 counts as foreign, this cluster's old copy too.
