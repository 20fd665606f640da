# The steps of a failover on real processes

A scratch build logged every message, phase and long task of each process, and sampled the standby's event loop. The runs had 32 AMD EPYC vCPUs and no other work, unless stated. The tracing slows them a little.

## The timeline

A crash with a gap of 50,000, in ms after the death. "Before" has five runs with 200,000 preloaded accounts. "After" is one run without a preload, and includes the faster application of records and its warm-up.

| Step | Before | After | Floor | What the floor is |
|---|---|---|---|---|
| The gap is requested | 80 | 75 | 36 | The first report of the exit. The benchmark's clock starts about 13 ms before the process ends. |
| Its first page is there | 143 (one run) | 99 | 38 | |
| Sealed | 179 to 236 | 217 | 120 | The application hides it. |
| The gap is applied, and the primary is active | 436 to 521 | 331 | 180 | The commit of the epoch start |
| The held writes, the open batches' receipts, the result and a batch are sent to the witnesses | + 30 to 55 | + 38 | + 0 | |
| They are committed and applied, and the batch is handed over | + 88 to 123 | + 111 | + 60 | One round trip to central |
| The bank has it | + 72 to 88 | + 78 | + 62 | 30 ms to the gateway, two grants and the bank |
| **Paying again** | **679 to 733** | **558** | **302** | |

So the 200 ms from the sign-off to the first receipt are 122 ms of distance, and about 60 ms in which the loop applies that commit with a primary's listeners for the first time. No timer and no extra fsync is on that path.

## Changes

| Change | Its own gain |
|---|---|
| The copy starts at the first witness's report of an exit, and the candidacy takes over the running read. | The request left 6 to 38 ms before the candidacy in four of five runs, and before that 4 ms after it. |
| The standby reads one page from the nearest witness each minute, so that the witness has linked that code. | Request to first page: 24 to 36 ms in four runs and 104 in one, against 39 and 63. Those runs made the read after the standby's warm-up, and it now comes at its start. |
| A gateway sends its first pull ahead of its fence report. | Not timed. See below. |
| Only the first 200 held writes share the commit of the sign-off. The others are handled during its round trip. | Not timed. With a gap of 500,000, all of them had delayed that commit by 108 ms. A request is not split, so it gains nothing after a silent death, when a router sends its backlog as one. |
| An inconclusive probe for an exit is repeated twice. An exiting process can still accept the first dial. | A failure timeout, in the rare crash that hits the race |

**The first batch after a silent death went to the wrong gateway.** The gap is applied by then, so the recovery ends with the fence report of the third site's gateway. That gateway pulled only at its next tick. So the batch went to
another one, which had never sent, and even to one in the dead primary's site. The only silent death on the idle machine took 170 ms from the handover to the bank, instead of 80, and 1,819 ms in all. Which gateway it used was not recorded. A run on a busy machine and the simulation showed the wrong choice.

**What failed.** With the earlier start, the candidate was often reading from a far witness when it sent its seal, and so asked for no tail. If that witness was silent, the candidacy failed. A test caught it, and the seal now asks for the tail unless the read is within the site.

## Cold code

A standby has never run a primary's code. Three variants ran in pairs on separate halves of the machine, which slows both.

| Variant | Active to the first handover, ms | The loop's CPU time in that | Paying again |
|---|---|---|---|
| The class archive, as released | 222; alone 149 | 183; 108 | 727; 558 |
| An AOT cache with method profiles, trained on simulated failovers | 178 | 142 | 669 |
| The standby runs two simulated failovers on another thread, at its start | 142, 143 | 112, 105 | 637, 601 |

The pairs were 727 against 637, and 669 against 601. Two more runs were lost to a fault of the script. On a busy machine, that CPU time was 148 to 259 ms, 85 ms and 47 to 78 ms.

**Neither was adopted.** The training takes 14 s for each JDK. The simulated failovers take 4 s and 45 MiB more resident memory, and put the whole simulation into each node, which 90 ms do not justify.
They did not slow the steady state: on a busy machine, the standby's loop took 4,129 ms in 75 s, and its peer's 4,264. [`data/simulated-warm-up.patch`](data/simulated-warm-up.patch) has that code.

## A region's loss

Six shards with gaps of 50,000 shared three witnesses, and lost east silently. With the simulated failovers, the last shard signed off after 1,451 ms and paid after 1,965 ms, in one run. No write failed.
The catch-up had applied the gaps within the failure timeout, so nothing serialized at this size. A new payout needs a claim's commit, its own and a batch's, because the surviving router is in the primaries' site and delegates no claim.

1,381 reads failed. The run did not keep their errors. A run with one shard had 1,180 without a reply, which is about what its generator sent to the lost router. No server can answer those, so `bench failover --region` now sends such a read once more, as the SDK does. A run with one shard then had no failed request.
[Larger losses](repeated-failovers.md) are bound by CPU time and by the witness.

## What stands in the way

- The application is 230 ms of the 558, and cold code about 90.
- Handing a batch over together with its commit would save 60 ms. But a batch's members are admitted when it is applied, and only a commit permits a send.
- With a gap of 500,000, the steps after the application took 359 ms of 3,551, and the cross-check 3 ms. The copy ended at 816 ms, beside the application.
