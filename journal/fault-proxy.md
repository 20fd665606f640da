# The latency and fault proxy

## Problem

The local cluster needs three sites with real round trips, silent partitions, and a stall of the log stream alone. The
product must contain no test switches, the user has no root, and 40 shards at full load must fit through whatever does
it.

## Options

| Option | Why not |
|---|---|
| `tc netem` and network namespaces | Needs root and Linux. It is the only option that loses real packets. Not built. |
| Toxiproxy | One more program to install, which neither Debian 12 nor conda-forge packages. One port for each ordered pair and lane would be thousands of ports at 40 shards. Not built. |
| Delays inside the transport | A test switch in the product, and a killed process would take its packets in flight with it, whatever the test intends. Not built. |
| One Netty process, routed by a plaintext preamble | Chosen. |

Every product connection starts with one line that names its source, destination and lane, so one port serves all
pairs, and TLS stays end to end. ZooKeeper has no such line. It gets a port for each ordered pair of members and each
of its two protocols, and each coordinator gets a topology file with its own view of the others.

Faults are one declarative value, stored in `cluster.json` and sent whole at each change. The proxy has no commands
whose order could matter, and any process can add a fault under the directory's lock.

## Measurements

A client and a server in one JVM, 200 connections, Poisson arrivals of 500-byte messages at 100,000/s in all, a one-way
delay of 6 ms, 3 s of warm-up and 6 s measured. 32 vCPUs, shared with other work (load average 5 to 13). "Excess" is the
measured delay minus the configured one, and includes the harness's own two system calls and thread wakeup.

Due times are rounded up to a timer tick, so that one wakeup serves many connections. Eight threads, three alternating
runs each:

| Tick | Proxy CPU, cores | Excess p50, ms | Excess p99, ms |
|---|---|---|---|
| none | 5.22–5.30 | 0.26–0.29 | 1.5–2.8 |
| 0.25 ms | 5.13–5.17 | 0.41–0.46 | 1.2–3.2 |
| 1 ms | 4.46–4.57 | 0.86–0.89 | 3.0–21 |

The guess was that timers would dominate, and that a tick would save much. It saves 2% at 0.25 ms and 14% at 1 ms.
Without any delay the same traffic costs 4.31 cores (one run), so over 80% is the read and the write of each message.
The tick stays at 0.25 ms: 1 ms would add 7% to the 12 ms round trip that every acknowledgement waits for. The p99.9
was 24–72 ms with a delay, whatever the tick, and 6 ms without. Its cause was not found.

Fewer threads cost less CPU only because they queue, and then read several messages at once (one run each):

| Threads | Proxy CPU, cores | Excess p50, ms | Excess p99, ms |
|---|---|---|---|
| 2 | 2.00, saturated | 3.0 | 8.0 |
| 4 | 3.55 | 0.97 | 5.6 |
| 8 | 5.13 | 0.43 | 1.9 |

So the proxy takes one thread for 20 processes, up to a quarter of the processors. Its CPU time is not the product's,
and must be left out of any figure per CPU second.

| Other cases, one run each | Result |
|---|---|
| 400 messages/s, 6 ms delay | Excess p50 0.92 ms, p99 1.5 ms. Without a delay, 0.53 and 0.97 ms: idle vCPUs wake slowly. |
| One bulk connection, 6 ms delay | 625 MB/s, which is the 4 MiB window divided by the delay |
| Eight bulk connections, no delay | 10 GB/s on 7 cores |

## What went wrong

- A kill first applied the new conditions and then dropped the dead process's bytes. If the same update also lifted a
  delay, the held bytes escaped. `dropsHeldBytesOfKilledProcess` caught it on its first run.
- ZooKeeper answers an election connection from a lower server ID by dialing the address that the other member
  announces, which is its real port. Election traffic would have crossed every partition. The coordinator now dials
  only configured addresses (`EnsemblePeer`).

## Differences from a real network

- `connect` succeeds during a partition, because the kernel accepts for the proxy. The TLS handshake hangs instead.
- After `heal`, held bytes arrive at once. Real TCP would first wait for its retransmission timer.
- A one-way partition blocks data in one direction. A real one also blocks the acknowledgements of the other.
- There is no slow start, so a cold connection is faster than a real one.
- A connection carries both directions, so a replication fault applies to all that a node *receives* on that lane. A
  stalled follower that is promoted receives no fetches until the stall ends.
