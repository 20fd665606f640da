# The failure timeout, against false failovers

## Problem

Detection is about half of the 3 s from a primary's death to paying again, so every 100 ms of `failure_timeout_ms` counts.
But no pause under 1 s may start a failover. A false one loses no payout; it costs a failover's delay, and leaves the
primary in the other region, where [acknowledgements take four times as long](witness-placement.md).

## Simulation

`tools/simulate experiment failure-timeout` runs the production code in virtual time, and pauses the primary at a random
phase of its heartbeat, under 30 payouts a second. Failovers in 20 pauses, for a primary in east / in west:

| Timeout, ms | Pause of 200 or 400 ms | 600 | 800 | 999 | 1,200 | 1,500 | 2,000 |
|---|---|---|---|---|---|---|---|
| 600 | 0 | 3 / 11 | 20 | 20 | 20 | 20 | 20 |
| 800 | 0 | 0 | 16 / 16 | 20 | 20 | 20 | 20 |
| 1,000 | 0 | 0 | 0 | 17 / 15 | 20 | 20 | 20 |
| 1,200 | 0 | 0 | 0 | 0 | 16 / 17 | 20 | 20 |
| 1,400 | 0 | 0 | 0 | 0 | 0 | 20 | 20 |
| 1,600 and 1,800 | 0 | 0 | 0 | 0 | 0 | 0 | 20 |
| 2,000 | 0 | 0 | 0 | 0 | 0 | 0 | 16 / 17 |

Near the boundary, with pauses of 999 ms (`--pauses 999 --count 200`, and `--whole-site --count 100`):

| Case | Pauses | 1,050 ms | 1,100 | 1,150, 1,200 and 1,300 |
|---|---|---|---|---|
| East | 200 | 48 | 2 | 0 |
| West | 200 | 66 | 1 | 0 |
| East, third site lost | 200 | 34 | 0 | 0 |
| West, third site lost | 200 | 32 | 0 | 0 |
| All of east paused | 100 | not run | 1 | 0 |
| All of west paused | 100 | not run | 0 | 0 |

So the protocol's floor is **1,150 ms**: the pause, up to 100 ms since the last heartbeat, and the time to report the next.
The guess that a west primary needs 60 ms more, for its longer round trip, was wrong. Its heartbeat is more often in flight
when it pauses, and then completes as soon as it wakes.

## Real processes

One shard with TLS, fsync and the site delays, under `bench load` with 5,000 reads a second. The primary got SIGSTOP for
990 ms, 24 times in each region. After each failover it was switched back, and left for 32 s so that no damping applied.
Other work kept the 32 cores oversubscribed throughout, so this is a starved machine and not a controlled comparison.

| Timeout, ms | Payouts a second | Load average | Failovers in east | In west |
|---|---|---|---|---|
| 1,200 | 300 | 52 to 85 | 1, at a pause that really lasted 1,088 ms | 0 |
| 1,200 | 3,000 | 53 to 112 | 1 | 1 |
| 1,300 | 3,000 | 73 to 112 | 0 | 1 |
| 1,400 | 3,000 | 67 to 144 | 1 | 1 |

The load ended before the last west pauses of each run, and in the second and fourth rows before most of them. The first three
runs have no history check, because the generator of that commit never finished.
The fourth passed it, for 541,462 payouts. That cluster was overloaded: its median acknowledgement took 449 ms, and the
generator dropped requests.

The simulation leaves out what decides this: a woken primary has to be scheduled, and finds a second of requests in its sockets.
Which of the two caused the failovers was not separated.

## Decision

The default stays **1,400 ms**. The simulation alone would have chosen 1,200 ms, which failed on real processes, and so did
1,300 ms. There is no margin to spend.

On a machine that was oversubscribed about four times, 1,400 ms alone did not keep the promise either: 2 of 48 pauses failed
over. The margin was 250 ms of further delay after the pause. The next section widens it.
Not tried: a heartbeat every 50 ms, which should lower the floor by 50 ms and doubles the witnesses' idle messages.

## One more timeout after a pause

The same test, with 3,000 payouts a second, 60 pauses in each region, and 1.5 to 2 s between them. It was meant for an idle
machine, and none was available: other work shared the 22 cores. Both runs passed the history check, for 1.3 million payouts each.

| Commit | Load average, least / median / most | Longest real pause | Failovers |
|---|---|---|---|
| `b3b5f49` | 34 / 55 / 76 | 1,020 ms | 1 of 120, in west, at a load average of 74 |
| `1537d17` | 40 / 56 / 84 | 1,023 ms | 0 of 120 |

In that failover the standby stood about 400 ms after the primary had resumed. Before a witness counts a heartbeat, a west
primary must work through a second of requests, fsync, hear from central (60 ms), and report the completion (30 ms).

A dead primary sends nothing, and a resumed one sends an append at once. So a witness now restarts the timeout when an append
ends a total silence of more than a quarter of the timeout. It does that once between two completed heartbeats, so a primary
with a stuck disk gains one timeout at most, and the detection of a death is unchanged. `FencingTest` has both cases; the
first, a pause of 999 ms and then a heartbeat of 700 ms, failed over on all three seeds without the change.

One failover against none proves little, and the second run does not show this change's gain by itself. Its build also yields
the primary's loop during a burst of writes, and its slowest heartbeat took 1,242 ms, which may have been in time without the extension.

## Damping

A timeout that is right for one failover can be wrong for the next, because a new primary does its heaviest work just after
its promotion. On two starved cores, one shard went through five epochs in 14 s. `FailureDetector` therefore multiplies the
timeout by one more than the epoch changes that it has seen in the last 30 s, up to four times. The first failover is not slowed. A second
real death within 30 s is detected after 2.8 s instead of 1.4 s. The runs above avoid the damping, and do not measure it.

[A later change](exit-verdict.md#damping) limits the damping to failovers whose old primary proved to be alive.

## Down to 1,150 ms

A silent death should cost 1.6 s in all, which needs a shorter timeout. The earlier tests had used only pauses. Real packet loss showed that even 1,400 ms was
too short: TCP retransmits after about 0.2, 0.6 and 1.5 s, so a loss of 985 ms is a silence of 1.5 s.

| Option for a signal without backoff | Cost | Decision |
|---|---|---|
| UDP heartbeats | Another port and its own authentication. Where a firewall drops them, the default would silently be unsafe. | Not built |
| Spare idle connections, used in turn | Their keepalives put them into backoff too. | Not built |
| The witness dials the primary's machine | A hung process still accepts connections. | Not built |
| The primary dials every 25 ms once it has had no reply for 300 ms | Two more round trips, for TCP and TLS | Built. Commits resume on that connection too. |

Four more changes make room for the shorter timeout:

- It runs from the primary's last *message*, and an idle primary sends one every 50 ms. A completed heartbeat still has 1.25 timeouts, which is about the old 1,400 ms.
- A witness adds the two round trips of the new connection: 24 ms for a primary in east, and 120 ms in west.
- Witnesses notify the nodes after a quarter of the timeout. A follower's own suspicion takes 450 ms, which is too late for a timeout of 400 ms.
- The standby times a query to arrive just as the timeout ends, instead of up to 50 ms later.

In the simulation, `experiment failure-timeout --pauses 999 --count 100` now has 5 failovers at 1,000 ms in east, and none from 1,025 ms or in west.

The real test used 15 machines with the site delays, and 3 shards with 300 payouts and 2,500 reads a second each. Every 4 s, each primary's machine got one fault of 968 to 992 ms. Of each six, one was SIGSTOP, two a
total packet loss in both directions, one outbound, one inbound, and one a loss of 50%. Packets were dropped at the receiver, because the sender's own firewall would report the drop to TCP.

| Build | Timeout, ms | Primaries | Faults | Failovers |
|---|---|---|---|---|
| `1ccdbda6`, before these changes | 1,400 | East | 89, most after the role had left | All 3 primaries, within the first 20 s |
| `72123dac` | 1,150 | East | 89 | 0 |
| `72123dac` | 1,150 | West | 78, some after the role had left | **2** |
| The same with the fix below | 1,150 | West | 69 | 0 |

The two failovers were a defect. After a loss in both directions, the witness's retransmitted *reply* arrived during the handshake, and cancelled the new connection, while the
primary's own direction was still in backoff. Now only the reply to a recent heartbeat cancels it. The simulation could not have found this, since it has no TCP.

After the fix, the new connection to central was ready at most 1,138 ms after the start of a total loss, and 1,198 ms after that of a 50% loss. The limit there is 1,270 ms.
So 1,100 ms would leave 22 ms, and the default is **1,150 ms**.

Not measured: east again after the fix, an idle cluster with real loss, and pauses on a starved machine. There a paused primary now has about 170 ms to be scheduled, instead of about 300.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Detecting a death

Two of the three witnesses must agree that the primary is dead. A wrong decision loses nothing, because the seal fences the old
primary. If the standby does not act, the replicas follow in turn, `candidate_backoff_ms` apart.

**An exit.** When a witness loses its connection to the primary, it dials again. If that connection is refused, or is closed before
any reply, the witness tells the shard's other nodes that the process is gone. A firewall rule that resets and rejects
connections has the same effect. Any later message from the primary withdraws that report.

**Silence.** A primary sends each witness a message at least every 50 ms. Every 100 ms it also completes a heartbeat, which needs its own
disk and two witnesses. A witness reports the primary, or a candidate, as dead in any of these cases:

| The witness has not seen | For |
|---|---|
| Any message | The failure timeout, plus two round trips to the primary's second-nearest witness |
| A completed heartbeat | 1.25 failure timeouts. This time restarts once when the primary resumes after a pause. |
| Progress of a candidate | Two failure timeouts |

With the default timeout, no single pause or packet loss under 1 s causes a failover. After a packet loss, TCP can wait another
second before it retransmits. So a primary that has had no reply for 300 ms keeps dialing new connections, and uses the first that works.

A primary that still sends, but completes no heartbeat, may only be overloaded. So a lagging follower also waits for as long as its gap would take to recover, up to 10 s.
The standby applies that gap meanwhile.

A follower times one fsync of its own during the silence. If that stalls too, as on shared storage, the follower waits that much longer, up to three failure timeouts.

If a replaced primary turns out to be alive, the failover was false. Each false failover of the last 30 s adds one failure timeout to the wait, up to four timeouts
in all. That keeps an overloaded cluster from failing over repeatedly. A real death does not lengthen the timeout.

### Pauses and packet losses under 1 s

None of 158 faults of about 985 ms on a primary's machine caused a failover: 89 in east and 69 in west. They were pauses, real packet
loss in one or both directions, and a loss of 50%. The cluster had 15 machines and 3 shards, each with 300 payouts and 2,500 reads a
second, which is half of the peak reads. The journal has the method and the builds, and two failovers before a fix.
