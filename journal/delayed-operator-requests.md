# Delayed operator requests

A request can wait in a socket or a paused process for any time, long after its operator got "outcome unknown" and did
something else. A resolution names a version, a promotion an epoch, and a sign-off and a fence confirmation cannot be undone. A
pause or a resume of the outbox named nothing. In `SendingTest`, a resume that was held back reopened an outbox that had been
paused since.

| Option | Verdict |
|---|---|
| The client sends `expected_version` | A pause in an emergency would need a read first, and could be refused for a stale number. |
| The request expires | It compares the clocks of two machines, and leaves a window as long as the expiry. |
| The router attaches the position from its last status report | That report may predate the operator's previous request, so a correct request would be refused. |
| The router reads the primary's position, and attaches that | Chosen. It costs one more round trip. |

The primary refuses the action if the position is of another epoch, or if it has appended a pause or a resume after it. So it
needs one number in memory, and no stored format changes. A pause of a paused outbox is still appended, because it must
overtake a resume on its way. A refused request whose state already holds is reported as a success, since it may be a duplicate.

## Declarations of a lost site

These had the same defect, with a worse result. A router repeats a declaration to each coordinator in turn, so a paused
coordinator can hold a copy until after the region is back and the declaration withdrawn. The copy then lets the witnesses trim
evidence that the region lacks. In `GapLedgerTest`, the other region was lost next, and no node could be promoted.

The router now reads the site's version through a quorum write, and the store accepts only a higher one. A withdrawal keeps
its version. After a site has a version, a router of release 0.1.0 can no longer change its declaration.

## A request that is still open

That design, which release 0.2.0 has, reads the position only once the router can reach the primary. In the
[audit](promise-audit.md), a partition held a resume's read, a pause was acknowledged through the other router, and the read then
returned a position after that pause. 776 payouts were sent. The history was linearizable, and the first answer was to narrow the
promise. But an operator who is told "paused" relies on it, and cannot know of another's open request. There was also a larger hole: the SDK
repeated a resume after a 503, and each repetition counted as new.

The primary must know that the pause preceded the request. Only causality or a clock can prove that.

| Option | Verdict |
|---|---|
| The resume names the pause's version | It covers every delay after the version is read, also before the router. But a partition holds that read as well, which moves the fault into the SDK, and programs for 0.2.0 name none. Not enough alone. |
| The session token as the proof | It proves the order for the session that paused, and nothing for another operator. Not built. |
| The router's last polled position | It is up to 2 s old, so it refuses a resume that promptly follows a pause. |
| Wall-clock times | A clock that is wrong by a second reopens an outbox. |
| The primary's monotonic time from the read's reply, minus the time for which the router has held the request | A lower bound of the arrival on the primary's clock, which needs only equal clock rates. It covers nothing before the router. Not enough alone. |
| That bound, with an optional version and the caller's own elapsed time | Chosen. `elapsed_ms` covers the read of the version, and the version covers the rest. |

The bound is too early by the delay of the read's reply, which is why [it was once rejected](http-api.md): through the other
region, it refuses a resume that promptly follows a pause. Two additions remove that. A success is reported 200 ms late, as in
Spanner's commit wait, although the pause takes effect at once. And a read that took more than 200 ms is repeated once. At first I skipped that
repetition in the last 1.5 s of the timeout, and the audit saw a pause lose to a resume from 0.3 s before it.

**Earlier epochs.** A new primary has no append time for an old pause. Using its own start would refuse every resume that waited for
a failover. So every node notes when it first saw the last pause, which costs a field in the state header. A pause that waited for a
failover is accepted without such a proof, because a restarted node could give none, and paused is the safe state.

**A pause against a resume.** Comparing the pause's arrival with the resume's *append* refuses an emergency pause that was held together
with an earlier resume. I first compared the two lower bounds. `keepsTheOutboxOpenWhenAnEarlierPauseArrivesLate` failed on one seed:
a resume from west, sent just after the pause, had the lower bound. The pause is now compared with the resume's upper bound.
So a pause can lose to a resume that arrived up to one read earlier. Refusing it only with proof would fail that same test, so the SDK
sends a refused pause again instead.

**Sites.** ZooKeeper has no single clock. Each coordinator notes when it first saw a site's record, and reports that age. It reads
the sites twice a second, and the router makes all three read after a change, so that the age is not 0 at the next request.

## Every success is recorded

A request that was overtaken by an equal one got 200 without a record; the audit missed 580. Only an opposite request now
conflicts, so equal ones are all appended. So are a sign-off and a fence confirmation that come second. A site had only its
latest declaration, and nothing showed who withdrew it. Its record now keeps the newest 100, and a request that loses the
compare-and-set to an equal one tries again. A znode for each entry would keep all, but needs a transaction and paging.

## Status from a deposed primary

A router in an isolated site showed the old primary's counts, as `serving` for up to 1.2 s after the promotion.

| Option | Verdict |
|---|---|
| Hide the counts when the primary's heartbeats have been silent | The primary waits twice the failure timeout, and an operator's failover does not wait at all. |
| The primary confirms its epoch with two witnesses, as for a current read | Chosen. It adds a round trip to a witness to each status request. Polls are unchanged. |

## On a local cluster

One shard, one run each, at a load average of about 50 on 32 cores:

| Case | Result |
|---|---|
| A resume held at the west router, by HTTP and by `outbox resume`; then a pause through east | 409 for both, and the outbox stayed paused |
| A held declaration, and then a withdrawal through east | 409 for the declaration |
| Pause through east and resume through west, five times without a delay | 10 of 10 got 200 |
| 12 equal concurrent resumes | 12 got 200, and 12 were recorded |
| East isolated | Its router showed `unavailable` and null in 5 of 5 replies |

## The clocks are removed

A request without `expected_version` that is delayed before a router reads it cannot be told from a new one. Release 0.3.0 stated that
as a limit. But it is exactly what a client's retry is: pause, resume, pause, and the first resume again sent 100 held payouts.

Release 0.4.0 requires the version, and deletes the arrival times, the 200 ms commit wait, each node's observer of pauses and the
coordinators' ages. The price is the case in the first row of the table above: if a partition holds the SDK's read of the version,
it reads the later pause, and lifts that. A caller that has the pause's version passes it instead, as the console does.

A pause again carries the position that its router has just read, so that a duplicate of its message undoes no resume. I first let the
router repeat every pause that a resume overtook. `keepsTheOutboxOpenWhenAnEarlierPauseArrivesLate` then failed on all three seeds,
because a message that was a second late came back as a new one. The router now repeats a pause only if it was refused within 500 ms.

## The age of a version

That price was [paid on a real cluster](bugs/delayed-resume-lifts-later-pause.md). These options were compared by reasoning.

| Option | Verdict |
|---|---|
| The command requires the version, or asks | It breaks every documented script, and 400 shards have 400 versions. |
| The command gives up after a slow read | It leaves a window as long as the limit, and refuses every resume that waits for a failover. |
| The read returns the version's age, and the client compares it with its own elapsed time | Chosen. It needs only equal clock rates. |

Unlike in release 0.3.0, the servers decide nothing by a clock: the version is still required, so a repeated request stays harmless. Every node notes when it
applied the last pause, so a failover keeps the age. Coordinators pass the age of the sites on with their digests, so a restarted one has it.

The reply's transit time counts against the age. So the 200 ms commit wait is back, and the client reads up to five times. A tolerance of
200 ms in the client would need no wait, but would lift a pause that was acknowledged within it.
