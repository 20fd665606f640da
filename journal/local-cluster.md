# Starting and owning a local cluster

## Problem

One command must start 18 to 222 JVMs, on 2 cores or on 32, and leave none behind, however it ends. Other commands and
other JVMs must be able to inject faults into the same cluster.

All figures are single runs on 32 vCPUs that other work kept at a load average of 60 to 215. CPU seconds can be
compared. Wall times are upper bounds.

## Ownership

A supervisor daemon was the alternative to keeping all state in `cluster.json` under a file lock. It was not built: it
is one more process that can die and orphan the others.

- A PID is stored with the boot ID and the start tick, so that a reused PID is never signalled. The JDK's
  `startInstant` is derived from the boot time, which moves when the clock is stepped.
- A shutdown hook covers Ctrl-C. A watchdog process, which reads a pipe from the owner, covers SIGKILL.
- A port range is reserved by binding a lock port for each block. The kernel releases it when the holder dies.

## The cost of a start

Two shards on two pinned cores took 140 s and 250 CPU seconds to start. By thread, 79 s were C2, 37 s C1, and 59 s the
main threads, which load the classes.

| Change | Result | Kept |
|---|---|---|
| C1 only, and nodes started with the other processes instead of after them (measured together) | 72 s instead of 140 s | Yes. C1 only applies on at most 4 processors, in the demo and in tests. |
| One class-data-sharing archive for all process kinds, 1 shard | 48 CPU seconds instead of 76 | No. The dump takes 17 CPU seconds and a class list from an earlier run, so a first start gains nothing. |
| 40 shards: batches of 32 processes, routers last, instead of all at once | 2,850 CPU seconds instead of 4,460; 177 s instead of 185 s, under a higher outside load | Yes |

Under that load, followers outran their shard's first node: 40 shards had 68 first candidacies (111 without batches).
`up` then switches the primaries back to east.

## False failovers on two cores

With the default failure timeout of 1.4 s, the demo passed on two pinned cores in 190 s, but JVMs that were warming up
starved the primaries. One shard went through five unplanned epochs in 14 s. Every promise held, but a scene cannot say
what its ledger will contain if a failover comes before its fault. So the demo and the tests use a timeout of 5 s on at
most 4 processors, and the demo says so. The test of pauses under 1 s would prove nothing with that timeout, and is
skipped there. `cluster up` keeps the defaults.

## A three-minute stall, and a cut between the regions

Two shards, with `bench load --dir D --warm-up 40 --duration 340 --reads-per-shard 300` (600 payouts/s), and
`cluster fault` beside it. The load average was 80 to 120. Percentiles are the medians of the per-second values.

| Phase | Acknowledgement p50, ms | p99, ms | Maximum, ms |
|---|---|---|---|
| Before | 45 | 64 | 126 |
| Both standbys stalled for 186 s, up to 54,832 payouts at risk on a shard | 54 | 82 | 469 |
| After | 41 | 53 | 307 |
| East and west cut for 65 s | 56 | 90 | 264 |
| Healed | 52 | 76 | 537 |

No payout failed, nothing failed over, and the checker passed. The phases without a fault range from 41 to 52 ms at the
median, so this run cannot resolve an effect of a few milliseconds. It needs repeating on an idle machine.

## Forty shards under load

`bench failover --region --shards 40 --connections 1024 --provider-setting max_requests_per_second=100 --payouts-per-shard 100
--reads-per-shard 100`, on an otherwise idle machine with 32 vCPUs (`fed525e`, one run). The cluster started in 76 s, and took
52 GiB. Its cold JVMs saturated the machine, at a load average of 85 to 117. Nodes used 3,329 of the product's 4,217 CPU
seconds, 13 unplanned promotions occurred, and the generator dropped requests.

P1 to P4 held for 2,879,288 payouts, of which 2,460,180 were in the gaps, and none was left uncertain. The last shard paid
again 31.5 s after the loss. That measures the machine: the same loss takes 6.5 s on [separate machines](separate-machines.md).

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Starting and stopping

`cluster up` returns when every shard takes writes in east, with its witnesses readmitted and its followers attached. After a stop, that includes
the wait for the bank's lag bound, but not for an incident that needs an operator. If
a process fails to start, it prints the end of that process's log and stops the others. So does Ctrl-C.

`cluster down` stops the routers, lets the gateways drain, and then stops the rest, paused processes included. `up` on
the same directory resumes with its data and its earlier options, without faults, and switches primaries back to east.

| Option of `up` | Default | Effect |
|---|---|---|
| `--shards N` | 2 | Fixed when the cluster is created. |
| `--base-port P` | a free range in 12000–19999 | East's API is on `P`, and west's on `P+1`. The cluster uses 46 ports, 10 more for each shard and 6 for each further witness group. |
| `--sign-off auto\|manual` | `auto` | Who signs off gap ledgers. |
| `--provider-url U`, `--provider-token-file F` | the simulated provider | Uses a provider that is already running. A local cluster sets `assume_unused_bank`, so add `--setting assume_unused_bank=0` if another system has just used that provider. |
| `--rail http\|nacha` | `http` | With `nacha`, the gateways pay through ACH files. It is fixed when the cluster is created. `demo` and `chaos` have it too. |
| `--provider-setting NAME=VALUE` | | A setting of the simulated provider, such as `settlement_delay_ms=30000` for a bank that settles later. The gateways keep to `max_payouts_per_request` and `max_requests_per_second`. |
| `--witness-layout three-sites\|one-region` | `three-sites` | `one-region` runs `witness-<group>-east-<0..2>`, and the group `<group>-spare` in west for a forced failover. Fixed at creation. |
| `--shards-per-witness-group N` | 10 | Fixed at creation. |
| `--router-loops N` | one for 5 shards | Event loops of each router. |
| `--setting NAME=VALUE` | | Overrides a setting of the topology file, as in `failure_timeout_ms=2000`. |
| `--no-latency` | | Removes the latency between sites. Faults still work. |
| `--pin GLOB=CPUS` | | Runs the matching processes under `taskset`, as in `'node-*-0=4-7'`. |
| `--jvm-options GLOB=OPTIONS` | | Adds JVM options to the matching processes. |

On at most 4 processors, the JVMs run without the optimizing compiler. A starved primary can still be taken for dead
there, which `--setting failure_timeout_ms=5000` prevents.

40 shards are 222 processes, and their proxy holds about 17,500 file descriptors, two for each connection. Each further
router loop adds at least 800. The hard limit (`ulimit -Hn`) must be above that.

### Faults

Each is an argument of `cluster fault --dir D`, and has taken effect when the command returns. `TARGET` is one or more
process names, or `--site S`.

| Fault | Effect |
|---|---|
| `kill TARGET [--silent]` | SIGKILL. Bytes that the proxy still holds from the process are dropped. With `--silent`, as after a power loss, no reset reaches the peers and their new connections hang. |
| `destroy TARGET [--silent]` | Kills the process and deletes its data directory. |
| `terminate TARGET` | SIGTERM, and waits for the exit. |
| `pause TARGET`, `resume TARGET` | SIGSTOP and SIGCONT. |
| `start TARGET` | Starts a stopped process, with whatever its disk holds. |
| `partition A B [--one-way]` | Blocks the traffic between two sites or processes. No reset or FIN crosses, and new connections hang. Partitions add up. |
| `slow-link A [B] [--delay-ms MS] [--loss-percent N]` | Slows what A sends to B, or to everyone. Each loss delays the connection by a retransmission timeout of at least 200 ms. |
| `slow-disk TARGET --fsync-delay-ms MS` | Delays each fsync of a journal or of ZooKeeper, but not those of the key-value store. 0 or a restart ends it. |
| `slow-process TARGET --cpu-percent N` | Lets the process run for N ms of every 100 ms. 100 or a restart ends it. |
| `heal` | Ends every partition and slow link. Held bytes are delivered, as TCP would retransmit them. |
| `stall-replication [--shard N] [--node NAME]` | Blocks both replication paths and the snapshots to the followers, and the confirmations of what they copy from a witness. So every later payout is in the next ledger. |
| `limit-replication [--shard N] [--node NAME] [--delay-ms MS] [--bytes-per-second N]` | Slows that stream. It replaces an earlier stall or limit of the same followers. |
| `resume-replication [--shard N] [--node NAME]` | Ends the stall or the limit. |

A killed process loses nothing that it has written, fsynced or not, because the page cache survives. Lost writes are
covered by the simulation.

### Files

| Path in the directory | Content |
|---|---|
| `cluster.json` | URLs, tokens, active `faults` and `processes`. It is replaced atomically, and only its owner can read it. |
| `logs/<name>.log` | Each process's output, across restarts. |
| `data/<name>/` | Each process's disk. |
| `config/`, `secrets/` | The stored options, and the topology files, certificates and credentials made from them. |

`cluster.json` has `api_urls` by site, `client_token`, `auditor_token`, `operator_token`, `backup_token`, `provider_url`,
`provider_token` and `shard_count`. Each of `processes` has `name`, `kind`, `site`, `shard`, `pid` (null while stopped),
`data_directory`, `log_file` and `monitoring_url`.

### From Java

```java
try (LocalCluster cluster = LocalCluster.up(new ClusterOptions(directory).setShardCount(1))) {
    cluster.stallReplication(ReplicationScope.ALL);
    cluster.destroy(Death.SILENT, "node-0-0");
    cluster.awaitReady();
}
```

Such a cluster reserves its ports against parallel test runs, and is killed when the JVM exits, also by SIGKILL.
`LocalCluster.attach(directory)` controls a cluster that another process has started. The `*IT` classes are tests of this
kind. `mvn verify` runs them, and `-DskipITs` skips them.
