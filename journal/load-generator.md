# The load generator's HTTP client

**Problem.** One process has to offer 100,000 reads/s, or 120,000 payouts/s in batches, on schedule. In the first
failover benchmark the generator was 20 s behind its schedule at 10,000 reads/s.

**Measurement.** Against a stub server on loopback that answers at once, with six event loops and 1,024 connections, 8 s
after a warm-up of 15 s. The 32 cores were shared with other builds (load average 45 to 60), and each row is one run.

| Client | Offered | Answered | p99 behind schedule | CPU for each answer |
|---|---|---|---|---|
| Vert.x `HttpClient`, at most 200 arrivals a turn (70f87b8) | 120,000 reads/s | 38,000/s | 16.6 s | 52 µs |
| Netty `FixedChannelPool` with a preformatted request, 2 ms a turn (f8f4991) | 120,000 reads/s | 118,000/s | 80 ms | 31 µs |
| The same, four loops, batches of 500 | 120,000 payouts/s | 111,000/s of 114,000/s drawn | 2.8 ms | 8 µs |

The first two rows differ in the client and in the turn limit, which were not measured apart. At 120,000 reads/s the
Netty client still dropped 4% at its limit on requests in flight. At 10,000 reads/s its p99 was 1.3 ms from schedule to
answer, which is the floor of what a benchmark can report.

**Wrong guesses.**

- The pool looked like the whole cause. The first runs after the rewrite were no faster (20,000 answers/s), because at a
  load average of 80 to 200 the stub's threads each got 5% of a core. Most of a cold generator's CPU is the C2 compiler.
  Reports now warn when the load was not offered in full.
- Raising the turn limit to 2,000 arrivals made a starved generator worse: the read stream held the event loop, and
  4 of 600 payouts/s were started. A turn is now bounded by time.

**The history.** A payout's content derives from the seed and its index, so a row holds only the account, two times, the
commit and the open attempts: 40 bytes. Reads are sampled by session, not by request, because the session rules need
consecutive replies. A 404 that breaks its budget is recorded even outside the sample.

**Connections.** The API is HTTP/1.1, so each request in flight holds a connection. With 1,024 of them, reads for
healthy shards waited in the generator's pool behind those that a failover held, and 15% were dropped. `bench` now
defaults to 4,096.

## Requests that were lost for 41 s

In a run of one hot shard, a payout reached the bank 41.25 s after it was sent, with no fault and nothing in any server's
log. 41 s is the generator's last-resort deadline, so the request had never been written. The warm-up had opened thousands
of connections, which all closed 45 s later as idle. Netty's `SimpleChannelPool` skips a closed channel by recursion, and
a long run of them loses the acquisition, by the code through a stack overflow that it catches. `ConnectionPoolTest`
reproduces it with 4,000 connections, and the pool now skips them in a loop. A dead router closes as many at once, so this
may also have been the generator that never ended [on separate machines](separate-machines.md).

## A stuck shard must not stop the others

A router holds a write for a stuck shard for 10 s. Such writes took every pooled connection, and their retries then reached the
limit of requests in flight, so a fault of one shard was reported as an outage of all. This was found by reading.

| Option | Result |
|---|---|
| No limit on connections | Not built: 10 s of a stuck shard's traffic are sockets at the router, whose own limit then refuses other clients. |
| A pool for each shard | Not built: a write also waits for the shard of its key's claim, so every pool would still fill. |
| **A dynamic threshold** | A request counts against each shard that it needs, and a shard may hold three times the free permits. |

One stuck shard now takes three quarters of the connections, and `k` stuck shards leave about `1 / (3k + 1)` free. A batch still
waits for its slowest shard, because the router answers it as a whole.
