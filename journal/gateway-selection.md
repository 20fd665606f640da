# Which gateway sends

## Problem

A primary gave all batches to the best-placed gateway that had pulled in the last 700 ms. That had two faults.

- **A sick gateway still pulls.** One that received no handovers held its precedence for 700 ms of every second, and 12 payouts stayed uncertain during the cut.
- **One gateway limited delivery** to 127,000 payouts a second at 40 shards.

## Options

| Option | Result |
|---|---|
| Any gateway gets payouts that have waited 250 ms | Not built. It needs no detection. But a backlog is usually the bank's doing, and then three gateways would each lose a window to its outage, and one would send from the primary's region. |
| The primary times each gateway | Not built. It cannot tell a slow gateway from a slow bank, and has no measurement of those that get no batches. |
| Shards are spread over the gateways by hash | Not built. At the usual load it only makes more and smaller requests. |
| **Each pull says whether its gateway is impaired or saturated** | The gateway knows whether it waits for the bank, for itself or for its network. The primary only sorts. If all are impaired, the order is the usual one. |

A gateway whose pull got no answer reports it as abandoned without being asked, because the question would be lost too. It then sends
pulls for no payouts until one is answered.

## A sick gateway

Separate machines, 12 shards, 12,000 payouts a second in batches and no reads, at `e9fdc60`. Each fault lasted 7 s, and ran once. The rows are the
bank's new receipts in each half second, in thousands a second. Nothing was uncertain at the end of any fault, and none of 10.5 million payouts arrived twice.

| Fault of the sending gateway | 0.5 | 1 | 1.5 | 2 | 2.5 | 3 | 3.5 | 4 | 4.5 s |
|---|---|---|---|---|---|---|---|---|---|
| Packets from the primaries are dropped | 10 | 0 | 11 | 24 | 13 | 13 | 12 | 12 | 12 |
| Packets to them | 11 | 0 | 19 | 15 | 13 | 11 | 12 | 13 | 11 |
| Both | 10 | 0 | 21 | 14 | 11 | 12 | 12 | 12 | 12 |
| Packets to its local recorder | 11 | 10 | 13 | 11 | 11 | 11 | 12 | 13 | 13 |
| Packets from it | 10 | 9 | 15 | 14 | 11 | 12 | 11 | 12 | 12 |
| 300 ms more on all that it sends | 8 | 0 | 8 | 15 | 7 | 15 | 21 | 20 | 12 |
| Stopped for 90 of every 100 ms | 7 | 11 | 7 | 19 | 12 | 14 | 11 | 11 | 12 |

**Four more faults of that run measured nothing,** among them both cuts from the bank. The gateway was still impaired from the previous fault, so it was not sending.
`bench partial-failure` now restarts it between faults.

The remaining faults ran on one local shard at 2,000 payouts a second, at load averages of 75 to 113.

| Fault | Result |
|---|---|
| 20% of its packets are lost, at `52dc922` | **Payouts were still over 750 ms late after 9.4 s of 10.** A retransmission takes 200 ms, which is under the limit for a slow handover. |
| The same, once late replies of most recorders count as an impairment | None was that late after 2.2 s, in five runs. In one of them the primary's acknowledgements stalled, so it shows little. |
| A proxy holds what it sends to the bank | No receipt for 1 s, and the rate was normal after 2 s. 200 payouts in flight were uncertain until the cut ended. |
| The proxy holds the bank's replies | The rate was normal after 1.5 s. Lookups through another gateway settled the payouts in flight. |

Two rules keep a busy machine from moving the sending into the primary's site, whose loss would leave payouts uncertain. One pause of a primary delays all open pulls, and
counts as one slow handover. And if the gateways of two other sites say that they are impaired, the primary's own still goes last.

An impairment first lasted 3 s. A gateway that lost only its grants then got batches again too soon, and each trial delayed some payouts by
the grant's timeout. It is now 10 s.

## Several gateways

The same cluster delivered a backlog of 7.4 million payouts, while a second and then a third gateway in the third site were resumed. Each had 4 cores, as had each
machine with three nodes in the primaries' region. Thousands of payouts in each second:

| Gateways | Seconds | Median |
|---|---|---|
| 1 | 38, 86, 118, 116, 142, 148, 147, 114, 135, 170, 138, 165 | 137 |
| 2 | 143, 168, 221, 211, 254, 228, 249, 293, 232 | 228 |
| 3 | 284, 343, 296, 360, 272, 177, 209, 291 | 288 |

Each gateway began with a cold JVM. A single one used 2.2 cores, and its loop was busy for 42% of the time. So its limit is the
[turn at its recorder](write-grants.md), one request of 1,000 at a time, which bounds what its crash can cost. With three, a primary used 1.4 to 1.8 cores on
a machine that it shared with two followers, so the nodes were probably the limit. The simulated bank, on 8 cores, took at least 360,000 a second.

## The bank's rate limit

It was each gateway's own, so two senders doubled it. Gateways do not connect to each other, but each probes every recorder ten times a second.
A probe now carries its gateway's request rate and whether it is limited, and the reply carries the others' probes. A gateway takes an equal share of what the
unlimited ones leave, but nothing that is still in use, except 5% to start with. In the simulation, two senders stay within the limit of 40 requests a second, plus 5%.

`Retry-After` is not shared. One gateway behind a faulty proxy could otherwise stop all payments for a day.

## Memory

A gateway's peak had risen from 420 to 920 MiB. We blamed the larger young generation, but the sending gateway stayed under 460 MiB at its full rate.
The one that grew was the one that reads the bank's log. A cached page of 10,000 parsed receipts outlives the young generation, and the parallel collector
expands the old one to its limit before it collects it. One local shard at 8,000 payouts a second, on a busy machine, one run each:

| That gateway | Peak, MiB | After | Collector, millicores | Heap after a young collection |
|---|---|---|---|---|
| A young generation of 128 MiB | 516 | 65 s | 31 | Not recorded |
| And pages kept serialized | 391 | 100 s | 6 | 107 MiB, and growing |
| And G1 (kept) | 440 | 100 s | Under 3 | 32 MiB, in a heap that stayed at 259 MiB |

The sending gateway's median pause was 3.2 ms with the parallel collector, and 3.6 ms with G1.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Which gateway sends

Every gateway pulls from every primary, and the primary gives its batches to the gateway that it ranks first. It prefers a site without nodes, and then the other
region. Its own site comes last, because losing that site would leave the gateway's requests uncertain. Within a site, gateways are ranked by name.

| If the first gateway | Then its batches |
|---|---|
| Has not pulled for 0.7 s, or reports that it is impaired | Go to the next gateway |
| Reports that it is **saturated**: it has a backlog, and the bank could take more | Are shared with the next gateway, unless that one is in the primary's site |

So more gateways in the third site raise the delivery rate. The code is in `outbox.Pullers` and `gateway.GatewayHealth`.

### A slow or cut-off gateway

Each gateway judges itself, and its pulls say whether it is **impaired**. A primary uses an impaired gateway only if no healthy one pulls. There is one
exception: if the gateways of both other sites are impaired, they still rank before the one in the primary's site.

| The gateway | It is impaired |
|---|---|
| Reaches no recorder within 150 ms | Until one answers |
| Got 3 of a shard's last 8 handovers over 250 ms late | For that shard, while that holds |
| Has had no answer from the bank for 1 s | Until one arrives. A gateway that cannot connect to the bank does not pull at all. |
| Was stalled for 60% of the last 2 s, often gets late replies from most witnesses, or could not write 3 requests in succession | For 10 s, which doubles with each relapse up to 60 s. `status` reports `gateway_impaired` if the cause lasts 5 s or recurs. |

If a pull gets no answer, the gateway reports it as abandoned, and asks that shard for no payouts until an answer arrives.

Two kinds of payout show as `uncertain` until a cut ends:

- Those that the gateway wrote before it noticed its cut from the bank. They need an operator if the cut outlasts the request's timeout of 120 s.
- Those that a recorder granted and the gateway then abandoned, while the gateway can reach no primary to report that.
