# Write grants

## Problem

Only the gateway incarnation that a batch names could attest that it never wrote it. When it died, all that it had pulled stayed
`uncertain` until an operator compared it with the bank's statement. One SIGKILL during a backlog left 12,000 such payouts, of
which none had reached the bank. [send-timing.md](send-timing.md) had already cut the loss to one pull cycle.

## Options

| Option | Covers | Result |
|---|---|---|
| An intent file on the gateway's disk | A crash | Not built. Restored from an old disk, it denies a write and pays twice. |
| Shared memory on the gateway's machine | A crash of the process | Not built. It dies with the machine. |
| One recorder in the gateway's site | The machine | Not built alone. The loss of the site would cost a pull cycle, as before. |
| One recorder in another site | The site | The fallback. At a round trip of 12 ms, one request at a time would cap delivery at 83,000/s, so requests overlap. |
| **Both, the remote one first** | Both | A write needs both grants, so either recorder's attestation is enough. Requests overlap at the remote one and take turns at the local one. |

The price is the round trip to the next site on every payout's way to the bank: 12 ms from central, and 60 ms while east is down.

## Decisions

- **The adapter asks for the grant.** It encodes the request and waits for `100 Continue` first, so neither lies between the grant
  and the write. The encoding moved off the I/O thread for the same reason. Neither gain was measured by itself.
- **A turn is counted in payouts,** 1,000, so that a bank with small requests is not limited to one for each round trip.
- **A batch that is in a request leaves the pull pipeline,** or the remote grant would lengthen every pull cycle. It can still be abandoned.
- **Each table has its own incarnation.** With one for the whole recorder, an evicted table would look like one without grants.
  Now an eviction is a restart for that gateway only.
- **The floor is a sliding window** of 4,096 pulls with two bits each. It needs no message, and bounds the memory.
- **Recorders are chosen by measured round trip,** so no topology file changes. Silence is counted in probes and not in time,
  because a pause of the gateway would otherwise drop all of them.
- **An orderly stop waits for its open pulls.** A primary holds a pull for 400 ms, and could commit a batch for a gateway that had
  just exited. Only that gateway's disk could then free it. This works without recorders too.

## The first measurement

At commit `113abfe`, on separate machines, 100 deaths at 12,000 payouts/s left a median of 0, a mean of 34 and at worst 615 payouts
uncertain and unsent. 45 deaths of the gateway with its witness left 199, 203 and 537. 59 deaths during a backlog left 0, 186 and
1,000, without delay between the sites, and without a check that the dying gateway was sending.

The mean loss is the delivery rate times the time from a grant to the end of its write. While a backlog drained at about 100,000/s, the time from the last grant
request to the end of the write averaged 3.0, 3.0 and 4.4 ms in three runs. At that rate a mean under 100 needs under 1 ms, so
that goal is missed during a backlog. The grant's reply passes through the gateway's loop, which also parses receipts, and then to
the I/O thread. That path was not profiled.

Delivery, in alternating runs, was 79,533, 104,133 and 116,188 payouts/s before, and 89,460, 98,577 and 106,818 after. The
median is 5.3% lower, against a goal of 5%, and lies inside the earlier range. The newer commit also sends whole records to the
witnesses, so the cost of the grants alone is not known.

## The second measurement

[docs/performance.md](earlier-performance.md#a-gateways-death) has the results. The build was `50d252d` with the three changes below:
`cce8b37`, `5ebed52` and `7b9793e`. Six clusters ran at once, with 53 deaths each. A script read the gateway's count of sent payouts
every 100 ms, and it had risen over the last three readings before all 318 deaths. At the end, each uncertain key without a receipt
was assigned to the last death before its `updated_at`. No write exceeded its turn of 200 ms.

### Why a backlog loses a request so often

During a backlog every request is full, and one turn follows the other. A turn took a median of 9 ms at 76,000 payouts/s, so some request
held the turn for about two thirds of the time. A SIGKILL therefore loses 0 or 1,000 payouts, and lost 1,000 in 58% of the deaths.
A mean under 100 at that rate needs 1.3 ms from the grant to the bank. These machines have round trips of at least 2 ms, and
the write alone took 1.1 ms, so the goal is out of reach on them without a lower rate.

Timestamps in one gateway, and its collection log, showed one avoidable part. A new gateway had a heap of 96 MiB, and under a backlog it
paused for 11 to 39 ms about every 85 ms. It now starts with a young generation of 256 MiB and a parallel collector, and pauses for about 14 ms
every 250 ms. The price is memory: every gateway now touches that young generation sooner or later.

| | Before | After |
|---|---|---|
| Mean from the permission to the I/O thread; the write; back to the loop | 1.3; 1.9; 2.1 ms | 0.7; 1.1; 1.2 ms |
| Deaths by SIGKILL, on the same machines | 23 | 43 |
| Median turn | 14.6 ms | 7.3 ms |
| Median delivery rate before a death | 56,000/s | 79,000/s |
| Mean loss | 696 | 488 |
| Mean loss when the whole site is killed, in 19 and 43 deaths | 4,053 | 1,349 |

The runs were consecutive, not alternating. The later ones also have the read-ahead below, and were killed earlier in each drain. A second
cluster with slower turns raised the published mean to 581. **Halving the turn did not halve the loss,** because delivery became faster too.

Not built:

- **Processing receipts outside the gateway's loop,** where a grant's reply waits for them. It would shorten the turn further.
- **A lower rate during a backlog.** It divides the loss by the same factor by which it lengthens the drain, and so the time in which a death
  can happen. The expected loss of a payroll stays the same.
- **Ending a turn only when the bank has acknowledged the bytes.** A turn ends when the kernel has them, so a power loss can take several
  requests: 2 of 20 left 2,000 and 3,000, which none of 86 SIGKILLs did. Waiting would limit delivery to one request for each round trip to the bank.

### More than one request on a starved machine

A local recorder whose least round trip reached 5 ms counted as distant, and requests then took no turns at all. A simulation that delays
its probe replies by 10 ms showed three requests granted at once. The limit within a site is now 50 ms, which still permits the peak rate.
Without any limit, one slow witness could hold delivery below 12,000/s.

This explains how the loss of 2,548 below can happen, but does not prove that it did. Whole clusters on 4 cores, at a load average of 15, did
not reproduce it: 25 deaths left at worst 873 before the change, and 25 left at worst 1,000 after it.

### The delivery rate

| Alternating runs against `5eb0dfb`, payouts a second | `5eb0dfb` | New | Ratio of the medians |
|---|---|---|---|
| `a09d94b` | 98,526; 106,960; 108,810 | 84,503; 83,978; 96,671 | 0.79 |
| `5ebed52` with `7b9793e` | 96,757; 108,576; 110,090 | 95,706; 91,839; 99,713 | 0.88 |

We expected the grants or the gateway to be the limit. But at `a09d94b` the gateway's loop was busy for 23 to 25% of the time, and a primary's for
69 to 75%, beside its collections. `5eb0dfb` had 72 to 82% at its higher rate, so the primary's cost for each payout has grown. Which of the new
features added it was not isolated.

The largest item in the primary's profile was RocksDB's `get`, with 119 of the 691 samples of delivery. The loop read each payout of a backlog twice: to
reserve it, and to apply its batch. `SendQueue` now has other threads read the next two batches, which left 56 of 660 samples. The rest of the
profile is flat: hash lookups of rows, and packing the finished ones.

By itself, switched on and off between rounds of 300,000 on three clusters of separate machines without standbys, the read-ahead changed the
median from 75,800 to 75,500, from 86,200 to 96,600, and from 63,800 to 70,900 payouts/s, in 14, 17 and 12 rounds. It probably needs a free core. A whole cluster on
8 cores fell from 16,600 to 12,900, in one run each, with the read-ahead and the gateway's new collector together.

## What failed

- **One oversubscribed machine measures its scheduler.** At a load average of 160 on 32 cores, 12 deaths at 12,000/s left a median
  of 0, a mean of 507 and at worst 2,548. Whole clusters on 8 cores, at load averages of 24 to 30, left a mean of 400 in 15 deaths,
  and 10,571 payouts in 5 losses of the site. More than one request was exposed when the local recorder seemed over 5 ms away, or a
  write took over 200 ms: the gateway then preferred delivery to the bound. Which of the two happened was not recorded.
- **Recorders hid the gateway's own fence from its tests.** They attested a held batch first, and another gateway paid it. Those
  three tests now drop the queries to recorders.
- **Seven of 100,000 seeds left unsent payouts uncertain after an orderly stop.** In five, the salvage of a damaged store dropped the intact final
  list with its page, so it now retries row by row. Seeds 23384 and 99514 still fail: the gateway is cut off from the bank, and its drain of 5 s
  ends with a request unsettled, probably a refusal that awaits its lookup. Such a refusal is not stored, so no successor can verify it.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Write grants

A dead gateway cannot say which batches it had written. So every witness also runs a **recorder**: a table in memory of the
pulls that a gateway was permitted to write. It needs no configuration.

1. Each pull names up to two recorders that answer the gateway: the nearest in another site, and the nearest in its own. The
   committed batch names the same ones.
2. When a request is ready to be written, the gateway gets a **grant** for its pulls from the remote recorder, and then from
   the local one. If a grant is refused or takes over 400 ms, it abandons the batches.
3. The primary asks the recorders about any batch that is late. A recorder that never granted the pull says so, and refuses
   it from then on. The payouts then return to the outbox.

A gateway holds local grants for at most 1,000 unwritten payouts, or for one larger request. That limits what its crash leaves uncertain. A restarted recorder has
lost its table, so it neither grants nor attests a pull that names its earlier incarnation. While no recorder answers, pulls name none and payouts are
still sent. The code is in `gateway.WriteGrants` and `witness.Recorder`.

### A gateway's crash

A crash leaves unsent and `uncertain` only the payouts that had their write grants and were not
yet written. Performance has the measurements.

| What survives | What can stay uncertain |
|---|---|
| A witness of the gateway's site, less than 50 ms away | One request. After a power loss, also those that the gateway's operating system had not yet transmitted, which can be several during a backlog. More if a write had stalled for over 200 ms, or a grant had just timed out. |
| Only a witness that is further away, as after the loss of the gateway's site | Every request that had its grant and was not yet written. During a backlog, or while the gateway is slow, that can be several requests. |
| Neither recorder, as after a power cut of the whole cluster, or none was reachable | All that the gateway had pulled and not written: up to 16 batches for each shard |

A request that the bank has refused also stays uncertain, if the gateway dies before a primary has committed its report of the refusal.
