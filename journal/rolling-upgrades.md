# Rolling upgrades

## Problem

Releases 0.4.0, 0.5.0 and 0.6.0 each stopped the whole cluster. A full stop restarts all witnesses, so every shard must then wait for the bank's lag bound: 335 s if the bank states none.
Three things prevented a rolling restart. A first start converted the data directory. A candidate wrote its own build's `rules_version` into the epoch start, so one upgraded standby
could change the rules under old followers. And a relayed message was authenticated by serializing it again, which two builds do differently.

## Design

There is one cluster version, which continues `rules_version`. A build supports its own and the previous one, and writes the previous one until an operator finalizes.
0.7.0 has the mechanism and no gate. The options below were compared by reasoning, and only the chosen ones were built.

| How a process learns the version | Why not |
|---|---|
| From ZooKeeper | A quorum with an old disk rolls back. |
| From the copies of the site declarations, by polling | Only coordinators and routers have them. And a message in a new format could overtake the poll. |
| A field in every envelope | Every message would be built twice. |
| An announcement on each connection, repeated ahead of the first message after a change | Chosen. A send costs one more read of a volatile field. |

The receiver stores the version before it handles the next frame. So no process has data of a version that its `identity.properties` lacks, relays included, and one surviving
disk completes a finalization. The price is that the finalization has no quorum: an operator must not roll back after a failed `finalize`. Any process with a certificate can also finalize,
but only a version that the receiver supports.

| Where a shard's rules change | Why not |
|---|---|
| When a node learns the version | Nodes would change at different positions. |
| Only at an epoch start | Every shard would need a switchover. |
| At a `VersionChange` record, or at an epoch start that names the finalized version | Chosen. It is a new type, because a build stops at an unknown type and ignores an unknown field. |

### Drafts that were wrong

- **`format` writes the newest version,** so that a new cluster needs no finalization. But a replacement witness that is formatted by mistake, which is harmless today, would then finalize a half-upgraded cluster.
  A new cluster therefore starts at the older version.
- **A process announces only the version in force.** A build that skips a release starts at a higher one, and would raise the whole cluster. The announcement now separates what an operator
  finalized from what the build needs, and only the first spreads.
- **An old build exits whenever it meets a finalized peer.** Suppose that one disk got the version before a power cut, and the operator rolled the rest back. That machine's return would stop every
  process. Now only a process that has accepted no peer exits. The others close the connection, which is a partition.
- **A restore needs nothing.** A restored cluster has new directories, but its rows can have the newer rules. A node now finalizes the version that its state has.

The simulation's first model let a refusing process send nothing. An old build on an empty disk then ran forever in two of three seeds. The transport flushes its own announcement before it closes.

### A new cluster's version

Release 0.8.0 is the first with gates, and they guard fixes of double payments. A new cluster that started at the older version would have had those bugs by default, until someone finalized it.

| Who raises a new cluster's version | Why not |
|---|---|
| `format` | As above: a replacement witness that is formatted by mistake would finalize a half-upgraded cluster. |
| `cluster up` and the deployment guide, with `upgrade finalize` | A step that can be forgotten is not a default. |
| The candidate of a shard's first epoch | Chosen. It has positive evidence: no node, witness or coordinator knows any epoch of the shard. One empty disk in a running cluster does not give that. |

A restore has an applied epoch, so it keeps the backup's version. The simulation's old build is now this code with its gates closed, so its upgrades cross the real gates.

Eight of 300 seeds then finalized by themselves. The guess was a candidate on an empty disk, but the cause was the fault "a disk of an earlier cluster": the harness now built that cluster at version 7, and its disk spread the version.
The harness gives such a disk the older version. A directory of a *later* cluster with the same ID and certificates still finalizes the cluster that it is put into, as any finalized disk always did.

## Hashes

Protobuf writes unknown fields last, so a build that lacks a field serializes a message differently. Every hash of the servers was checked for that.

| Hash | Change |
|---|---|
| A relay's MAC | The relay carries bytes, and the MAC covers those. |
| The digest of site declarations and revocations | It covers values. Two builds would have exchanged equal records forever. |
| A file's confirmation, a salvaged part's ID, a keyless receipt's fingerprint | They hash messages that were built or parsed on another machine, with no original bytes. `serializeForHash` sorts unknown fields by number. |
| Request hashes, rows of a snapshot, backups, exports | None: they cover stored or transmitted bytes. |
| Payment hashes, receipt digests, epoch hashes, cursors, agreed values | None: they cover values. |

## The archive

The testbed's jar moved to `lib/testbed/`, and the launcher leaves it off a server's class path. The root command had loaded every subcommand's class, so it now looks among the process
commands first. A second archive without the testbed was rejected, because the manual's drills need `cluster up`.

## Tests

`RollingUpgradeIT` compiles a second build from a patch of four source files, which adds a gate and a record type. The type is written as an unknown field, which has the same bytes and needs no `protoc` in the test.
It restarts several processes at a time, and rolls back only one site, because each restart costs a JVM's start.

Two of seven simulation seeds have an upgrade. 140 such seeds passed. Of the first 20, 19 finalized, 11 with a power cut, and 14 started an old build on a finalized directory. `RollingUpgradeTest` caught each of four mutants.

## How long writes are held

Two unpacked archives, 0.7.0 and the patched build, ran one shard under 100 payouts and 100 reads a second. All 16 processes were restarted one at a time, three times over: upgrade, rollback and upgrade. Then the upgrade was finalized.
The cluster and its generator had four cores, which other work shared (a load average of 110 to 220 on 32 cores). So the JVMs ran without C2, and routers without their warm-up.

None of 53,064 payouts failed, the history checks passed, and all six promotions were switchovers, so none waited for the lag bound.

| Step | Count | Slowest acknowledgement |
|---|---|---|
| No restart | | 319 ms |
| A primary's restart | 6 | 311 to 705 ms |
| The restart of a follower, witness, gateway or coordinator | 36 | 504 ms |
| The finalization | 1 | 459 ms |
| A router's restart | 6 | 365 to 1,327 ms |

The target is 1 s, and one router's restart missed it. The writes wait in the first second in which a new router takes all the traffic, and not during the stop. Eight further restarts of the
busy router gave 590 to 2,097 ms. The first guess was that the router listens before its warm-up has ended, but a `router_warm_up_wait_ms` of 60 s changed nothing, because no warm-up had run.
An earlier run of the test's own cluster, without class archives, held a write for 2.9 s at a primary's restart. Its successor took 625 ms to apply two records.

A last run gave the routers C2 and their warm-up, as a deployment does, at a load average of 40 to 80. Five restarts of routers between the two builds held writes for 160 to 285 ms, and four of primaries for 165 to 459 ms.
Before its first restart, the generator itself fell 3 s behind its schedule. The run changed two conditions at once, so it does not show which of them mattered.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### A process with the wrong release

Two processes exchange messages only if they use the same cluster version.

| A process lacks the finalized version, and | Result |
|---|---|
| Its data directory has that version | It exits with 1, and leaves the directory untouched. |
| It starts on an empty or old disk, or is a router | It exits with 1 when it first meets a finalized process. |
| It has already talked to another process of its own version | It keeps running, but the finalized processes close its connections. `status` shows `version_refused`. |

In each case, start it with the release that the cluster runs. To restore a backup, use a release that supports the version at the time of the backup, or a later one.
