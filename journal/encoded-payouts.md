# Payouts that stay serialized

## Problem

With UUID keys, a looked-up key cost 44 µs against PostgreSQL's 15: 11 in the router, and 31 in the followers. The store was the largest part, and has its own entries. The rest was
conversion. A follower parsed the stored row, looked for amendments, and serialized it again. The router parsed the row, then the body within it, and encoded each string back to UTF-8.

The profiles are async-profiler's, of a whole cluster on 8 vCPUs of a shared machine, at 50,000 keys a second in lookups of 100. Its load average was 27 to 160, and the CPU time of an unchanged
process differed by up to 40% between runs. So this entry gives shares of a process's samples, one run each.

| Share of the samples | Before | After |
|---|---|---|
| Follower: parsing the row | 9% | 5% |
| Follower: serializing the row and the reply | 10% | 5% |
| Follower: garbage collection | 3% | 1% |
| Router: parsing the reply and its rows | 9%, and the body's 4% within the JSON | 10% |
| Router: writing the JSON | 23% | 16% |

## Roofline

A row of 400 bytes becomes about 600 bytes of JSON, in 27 fields. Copying those bytes takes well under 0.1 µs. The sockets and TLS take about 1.3 µs a key in the router and 1 µs in the follower, and
the store about 3. So the floor is about 6 µs a key, to which the cluster's idle processes add 2.3 at 100,000 keys a second.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| What a node sends | The stored bytes, unless a ledger or an action amends the row (`ShardState.findShownPayout`) | JSON from the node. It would move work to the process that cannot be multiplied. |
| How the router reads them | One pass of Protobuf's `CodedInputStream`, which records offsets (`EncodedPayout`) | A parser of our own |
| Rare fields | Any field that the pass does not know makes it parse the whole row. So a new field is slow, and never missing. | A second writer for ordinary rows, which would state the format twice |
| The JSON | Jackson's generator, with encoded names, and `writeUTF8String` for texts | A byte template. I estimate 0.7 µs less, but it would bypass the generator that removes an employer's prefix. |
| The reply to a write | The whole row, which is now a copy of bytes | Leaving out the body, which the router has. It is a third of the row, and the router would have to join the two. |

The test for an amendment could drift from the code that amends. So wherever assertions are enabled, as in the simulation, each row that is shown unchanged is compared with the amended one.
The mutant `unamended-row` shows that this fails.

## Results

One thread decodes 1,000 rows and writes their JSON, the best of 40 rounds:

| | Time a row | Garbage a row |
|---|---|---|
| Messages | 1.8 µs | 2,330 bytes |
| In place | 1.4 µs, and 1.6 in a later run at a higher load | 1,450 bytes |

I had expected 0.8 µs. The new profile is flat: no method has more than a tenth. The larger gain is the follower's.

With [fewer wake-ups](router-wake-ups.md) but before any change to the store, one run on an idle machine took 19.7 µs a key: 7.8 in the routers, 7.9 in the followers and 4.0 elsewhere. JIT compilation is 2.5 of it.
That run had 200,000 payouts and a window of 10 s, so its followers' part is not comparable with the baseline's, and the routers' part (10.9 before) is.

## What gained nothing

The router's profile has many first touches of new objects, so I suspected that a large young generation defeats the processor's cache. The same loop, one run each:

| Collector | G1, 1 GiB | G1, 16 MiB | Parallel, 1 GiB | Serial, 8 MiB | Serial, 64 MiB |
|---|---|---|---|---|---|
| µs a row | 1.61 | 1.81 | 1.59 | 1.75 | 1.55 |

The router keeps G1, whose pauses are bounded while it holds a failover's writes.
