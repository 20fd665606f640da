# Site declarations and token revocations

## Problem

A coordinator with an old disk and one that was down form a ZooKeeper quorum that lacks an acknowledged write. When the
third returns, ZooKeeper truncates its log, so a withdrawn site was declared lost again. Separately, each router had its
own credential file, so a router that was added later accepted a revoked token.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Revocations in ZooKeeper | They would roll back in the same way. |
| Both in a shard's log | A router could not start while that shard is down. Declarations are needed when shards are full. |
| Trust a declaration only after all three coordinators were in contact | A site is declared lost when one of them is gone. |
| Copies that only grow, beside ZooKeeper | Chosen |

Each coordinator stores a copy in a file. Revoked hashes merge as a union, and a site's history by version. Coordinators and
routers compare digests twice a second. ZooKeeper still orders concurrent declarations, and gets back what it has forgotten. A
declaration is acknowledged once two coordinators have stored it.

The first design let routers carry sites too, as further copies. A router that outlives a rehearsal would then bring its
declarations into the new cluster, so they carry only revocations.

Only an explicit entry in a credential file revokes a token. If a missing entry did, one wrong file would lock everyone out permanently.

## Costs

- A starting router accepts no token until it has the revocations from a coordinator that has heard from another.
- A withdrawal needs [both coordinators outside its site](bugs/old-coordinator-revives-declaration.md). At first any two sufficed, and the site
  counted as lost while the one surviving copy was down.
- While the one surviving copy of a declaration is down, and the other disk that had it is old, the site does not count as lost. The witnesses then keep more, and not less.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Configuration

Each machine has its own topology file, and any one may be wrong. So the fields that a promise depends on are stored in each
shard's log, as its values in force. The primary polls its witnesses, and commits a new value when two of their files
agree on it. Each batch records its provider, so that its receipts are sought at the right bank after a change.

Site declarations and token revocations apply to the whole cluster. Each coordinator keeps a copy that only grows, and the copies are
merged twice a second, so one old disk cannot undo a declaration or a revocation. A withdrawal is acknowledged once both coordinators outside its site have it. After a
restart, a declaration is in force only once those two have compared their copies, or it is repeated. The code is in `configuration.ConfigurationUpdater` and `protocol.RecordReplica`.

### Coordinator

The directory holds ZooKeeper's `myid` and `version-2/`, and the file `cluster-records` with the site declarations and token revocations. Formatting adds `initialize`, which ZooKeeper deletes at its
first start. An empty member without that file does not vote until it has synced from a quorum of the other two.
