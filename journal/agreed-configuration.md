# Values in force

## Problem

Every process trusted its own copy of the topology. In a trial of 0.3.0 by a model, one wrong `site` in a primary's file
let the witnesses trim what west lacked, and east's loss then lost 18,000 of 18,000 payouts. One gateway with a sandbox's
URL marked 1,000 payouts `paid`. `status` named neither.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not |
|---|---|
| Refuse connections between processes whose files differ | A rolling edit would partition the cluster, and a typo in the third site's file would remove a witness just before a region is lost. |
| Keep the topology in ZooKeeper, changed by a command | Deployments change by editing files, and ZooKeeper can roll back (see [cluster-records.md](cluster-records.md)). |
| Witnesses vote on a hash of the file | With one typo and one edit in progress, no two files are equal. |
| Witnesses vote on each field, and the shard's log holds the result | Chosen. The values survive a failover, and are ordered with the batches that depend on them. |

## Details that needed a decision

- **Only answers to one poll are combined.** Otherwise the same mistake on two machines at different times is a majority.
- **The first configuration** has no older value to keep, so the primary's file decides between two witnesses that differ.
  The primary is not active before it, which costs a new shard one round trip and one commit.
- **After a forced failover every field is frozen,** until two witnesses agree with it or an operator confirms theirs. The
  first design froze only the differences seen at that moment. It fails when a second stale spare starts later.
- **A follower's position permits trimming only if its file has the same nodes and sites.** Comparing all fields is wrong:
  while a new provider waits for a gateway, every file differs from the value in force, and the witnesses would fill.
- **A witness ignores a sender that has it in another group.** A node on an empty disk has no values in force, and could
  otherwise commit with one real witness and one spare.
- **A gateway has one channel for each provider.** Shards with different witness groups change at different times. A
  gateway that switched as a whole would stop some shards, and draining the old adapter first could leave payouts uncertain.
- **A gateway opens only providers of its own file.** It never sends a credential to a URL that a peer supplied.
- **A forced failover reads every provider that two files name.** The lost part of the log may have changed the provider,
  also back to a retired one. One file is not enough, because a sandbox's receipts would then mark payouts as paid.

## Limit

If the provider changed twice in a lost part of the log, and no file lists the middle one in `provider.retired`, nothing
knows of it.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Values in force

No single machine's file decides what a promise depends on. Each shard's log holds its nodes and witnesses with their
sites, the provider, `same_bank_urls`, `not_processed_statuses`, `sign_off`, `provider_request_bound_ms`, `receipt_lag_bound_ms`, `refusal_lag_bound_ms`, `refusal_trust_version` and `remote_bodies_enabled`. These are its
**values in force**. One changes when the files of two of the shard's witnesses agree on a new value.

| A process whose file differs | Effect |
|---|---|
| Node | It uses the values in force, and can be promoted. If its nodes or sites differ, the records that it holds do not permit the witnesses to trim theirs. If its file leads to a replaced witness, its promotion needs both other witnesses. |
| Witness | It counts in every quorum, and the other two outvote it. |
| Gateway | It gets no payouts unless it has the provider in force. |

A forced failover or a restore can install witnesses whose files are out of date. So afterwards, a differing value applies
only once you confirm it. If the files list the provider in force as `retired`, nothing is sent until then. `status` shows the command:
