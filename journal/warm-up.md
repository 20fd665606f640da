# A router's first requests

## Problem

A router that was restarted at 10,000 reads a second took 1 to 1.5 s for a write, and refused reads for 2 s. After a region's loss, the surviving routers have
never run their request path, and the median read once took over 1 s for 30 s.

## Options

| Option | Verdict |
|---|---|
| An AOT cache | It needs a training run for each build; see [process-start.md](process-start.md). |
| Real reads against the cluster | They would warm the nodes too, but a new cluster has no rows, and writes cannot be rehearsed. |
| **A second API server in the process, over stub nodes** | Built. It covers HTTP, TLS, JSON and the routing. It does not cover the transport or the nodes. |

The stubs also refuse some reads, because the JVM discards compiled code at the first branch that it has never seen. The router waits a bounded time for the
warm-up, since a lone router's start is downtime. The rest runs beside the clients, and their requests count toward it.

## Measurements

Two deployments ran side by side on separate machines, once, with 3 shards. Each generator sent 7,500 reads a second over TLS. The warm-up had 100,000
requests and a wait of 5 s, and took 12 to 19 s. The defaults are now 50,000 and 4 s, to halve that CPU time, and were not measured. The deployment without
the warm-up also had no delegated claims, which accounts for about 80 ms of its writes through west.

East's router got SIGTERM, so an idle router in west, on 4 vCPUs, got its load:

| Second after the signal | Reads answered, cold | Warm | Write p50, cold | Warm |
|---|---|---|---|---|
| 1 | 1,120 | 2,745 | | |
| 2 | 2,932 | 6,653 | 795 ms | 252 ms |
| 3 | 5,768 | 6,769 | 299 ms | 182 ms |

The restarted router, on 8 vCPUs, refused no read in either deployment. With the warm-up it listened 7.6 s after its start instead of 3.6 s. Its
writes had a p99 of 259 and 161 ms in the first two seconds, and 54 ms in the third. Without it, the p99 was 586 to 676 ms for three seconds. Both
include writes that still went through west.

When east was lost, the warm-up made no clear difference. In both deployments no read was refused from the sixth second on, but the median stayed above
200 ms for 8 to 10 s. That queue was in the generators: with 1,024 connections and a round trip of 70 ms, each drained it at no more than 10,400 reads a second. They
also returned to the dead router every second, and so lost 0.4 to 1.1% of their reads. They now probe it with one request. So this run does not show
whether the product meets 99.9% within 5 s. It gave no reason to warm the nodes, and that was not built.

## Stopping

Vert.x closes idle connections at once, and the others after their reply, both unannounced. A client that has just written its next request cannot tell
whether it was handled. `ConnectionDrain` holds the shutdown until a reply has said `Connection: close`. In three runs of `bench routing --scenario router_restart`
with 600 single payouts a second and no reads, none of 31,073 writes lost its reply.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Starting and stopping a router

A starting router first sends requests to a private copy of its API, so that the JVM compiles the request path. They never reach the cluster.
It waits up to 4 s for this **warm-up**, and up to 2 s more to learn a primary and the revoked tokens. Then it listens.
The settings `router_warm_up_requests` and `router_warm_up_wait_ms` change the warm-up.

On SIGTERM, a router stops accepting connections, and answers the next request on each open one with `Connection: close`. It closes
connections that stay idle for 1 s, and gives the requests in progress 12 s. Only a request that is sent at the instant of such a close
loses its reply. The SDK repeats it on another router.

## Less inlining

At [full size](payday-at-full-size.md), C2 took 15 of the 41 cores of the cold west routers after a region's loss, in spite of the warm-up. Two routers on separate machines each got 12,600 reads and 9,000 payouts a second, four times.
One had the nodes' inlining limits and an initial heap of 1 GiB, and they swapped after two runs. The first machine was the slower.

| CPU seconds | First machine: default | Limited | Second machine: default | Limited |
|---|---|---|---|---|
| C2, in the load's first 30 s | 11.1, 6.9 | 3.2, 3.6 | 6.2, 6.7 | 2.4, 2.6 |
| C2 of the west router, in the 20 s after the loss | 10.3 | 4.5 | 7.6 | |
| The loops, in 70 steady seconds | 98.3, 98.6 | 102.4, 98.3 | 80.0, 81.4 | 77.9, 80.7 |
| Collections of the west router, in those 20 s | 3.8 | 4.2 | 2.8 | |

The limits are kept. The larger heap gained nothing, and is not. A race in the sampler lost the other figures of the west routers.
