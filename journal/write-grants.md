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

## Measurements

[docs/performance.md](../docs/performance.md#a-gateways-death) has the results on separate machines. The mean loss is the delivery
rate times the time from a grant to the end of its write. While a backlog drained at about 100,000/s, the time from the last grant
request to the end of the write averaged 3.0, 3.0 and 4.4 ms in three runs. At that rate a mean under 100 needs under 1 ms, so
that goal is missed during a backlog. The grant's reply passes through the gateway's loop, which also parses receipts, and then to
the I/O thread. That path was not profiled.

Delivery, in alternating runs, was 79,533, 104,133 and 116,188 payouts/s before, and 89,460, 98,577 and 106,818 after. The
median is 5.3% lower, against a goal of 5%, and lies inside the earlier range. The newer commit also sends whole records to the
witnesses, so the cost of the grants alone is not known.

## What failed

- **One oversubscribed machine measures its scheduler.** At a load average of 160 on 32 cores, 12 deaths at 12,000/s left a median
  of 0, a mean of 507 and at worst 2,548. Whole clusters on 8 cores, at load averages of 24 to 30, left a mean of 400 in 15 deaths,
  and 10,571 payouts in 5 losses of the site. More than one request is exposed when the local recorder seems over 5 ms away, or a
  write takes over 200 ms: the gateway then prefers delivery to the bound. Which of the two happened was not recorded.
- **Recorders hid the gateway's own fence from its tests.** They attested a held batch first, and another gateway paid it. Those
  three tests now drop the queries to recorders.
