# Pauses that stop the monotonic clock

## Problem

A freshness proof aged only on the monotonic clock. A hypervisor may stop that clock while it pauses a machine, so a resumed replica answered a read with a budget of 5 s
from a state that was 10 s old.

## Options

| Option | Result |
|---|---|
| Add the wall clock's jumps to the event loop's clock | Rejected earlier, and again: a step would shorten the waits that safety needs. The read scheduler would also charge a jump to the primary's share of reads, and block them for as long. |
| Discard all proofs at a jump | Safe and short. But a step of 10 ms would then refuse every read of a cut-off follower, whatever its budget. |
| **Stamp proofs with the monotonic time plus all forward jumps** | Chosen. Only the proofs use the sum, so a jump makes them exactly that much older, and no timer changes. Backward steps are ignored. |

The clocks are compared once for each batch of reads and each probe. A router's cache entries live for 1 s, so it simply drops those from before a jump.
Jumps under 5 ms count only when they have added up to that, because the wall clock has a resolution of 1 ms.

## What remains

A machine whose clocks have all stopped has no evidence of the pause until its wall clock is corrected.

## Checks

The simulation has the fault `SUSPENSION`, which stops a process's monotonic clock. A test of the routers had failed on any use of the wall clock. It now gives each process a wall
clock that is wrong by up to five days.
