# Reading the bank's log after an outage

**Problem.** The bank's API was down, and an operator delivered 20 pending payouts through another channel, under their own keys. When the API
came back, the gateways pulled at once, and the next periodic read was up to 10 s away. All 20 were paid twice, with and without a pause of the outbox.

## Who knows that there was an outage

| Option | Why not |
|---|---|
| A gateway reads the log when its own probe passes again | A restarted gateway has seen no outage, and neither has an idle one. A gateway also cannot apply receipts. |
| The primary notices that nobody pulls | A slow bank fills the gateways' windows, and a cut-off primary hears nobody. Both would cost a lag bound with a healthy bank. |
| Gateways keep a clearance from the last primary, and show it to the next | It needs no record. But a gateway that was cut off during the outage keeps its clearance. |
| Every batch needs a read of the last few seconds | It costs every failover a read, and ignores the lag bound. |
| **Gateways state how long they have been able to send, and the primary joins these periods** | Chosen |

Any time that no period covers is an outage. So nobody has to report one, and a new process, which covers nothing, errs on the safe side. A new primary starts
at its predecessor's last heartbeat. With a healthy bank, the first pull covers that time, and the failover has no wait.

Two things need more than the periods:

- **A gateway that did not notice.** An idle gateway that is cut off from the primary believes in the bank throughout. So once the others have reported a failure for 5 s, the outage is
  established, and no later statement undoes it. That state is committed, so that a failover keeps it.
- **Only submissions fail.** Probes pass, so the periods go on. The shard's own count of failed requests marks that outage, and its first answered request ends it.
  The trial payouts themselves are not protected. Blocking them would never end.

## How long to wait

A manual payment in the outage's last second is visible one lag bound later, which is 5 minutes by default. That wait after every lost connection would stop a payroll
for longer than its faults do. A wait in proportion to the outage has no argument for its safety. So there is one threshold, `min_bank_outage_ms`: the 5 s after which `status`
reports the outage, and before which no operator knows of it. A shorter outage waits for at most that time.

The cost is real. A bank that is down for 6 s every four minutes, with the default lag bound, gets nothing until an operator raises the threshold or lowers the bound. We preferred a stall that `status`
explains to a second payment. Throttling counts too, because a load balancer's 429 looks the same.

A resume reads the log without a wait. Most pauses involve no manual payment, and the runbook tells the operator to wait. A forward jump of the primary's wall clock counts as an outage of
its length, which covers machines that are resumed from snapshots of their memory.

## What failed

- **Jitter looked like two outages.** A restarted gateway's second statement arrived 30 ms later than its first implied, so the primary closed the first gap for good before another gateway could
  cover it. One of three seeds then waited 5 s during a rolling restart. A period under 1 s now ends no outage.
- **A record in the middle of a recovery.** A new anchor got a commit of its own between the epoch start and the result. Anchors now wait for the sign-off.
- **Tests that built a backlog by disconnecting the bank** got the full wait. Those with a long lag bound now pause the outbox instead.
- **The random runs paid at the wrong bank.** In 5 of 80 seeds the provider had changed, and the simulated manual payment went to the retired one. That was the harness's fault, and it shows a limit: the guard reads only the bank in force.

A model that reviewed the first version found three more ways to pay twice:

- **Another account.** A delivery that names another `account_id` reaches its payout only through the shard of its key. The read now waits for the other shards, but only for 15 s, because otherwise one dead shard and one lost
  connection would stop the whole cluster. Giving every shard every receipt needs no waiting, but multiplies the read by the number of shards.
- **A failover right after a resume.** The required read was in memory for up to 250 ms. The resume's own record now stores it.
- **Every submission is throttled, and reads pass.** Refusals did not count as failures, so the backlog followed the first acceptance. After 5 s of refusals only trial payouts are sent, and an acceptance starts the wait.

A model that tested this then made the bank hang for 14 s, and 40 of 40 manual payments were repeated. An idle gateway notices a hang only when it gets a batch, and each got one in turn, so the uncovered time was under 5 s.
The length of an outage now counts from the first gateway that failed, and the wait for a probe is no availability. A hang that ended before the last gateway had tried still went unnoticed.

## Second version: hold the payouts, and ask for evidence

The first version had four faults, and the sections above describe it. It took an idle gateway's belief for evidence, sent pending payouts as trials, did not wait after a pause, and stopped everything after each outage.
The rule is now: **a payout that was pending during an outage or a pause is sent only after a read that begins one lag bound after its end.** The hold is one commit position in the send queue, so an ordinary payout costs one comparison.

### A hang

| Option | Result |
|---|---|
| Payouts have waited 5 s without an acceptance | Not built. A bank with a latency of 6 s would be in a permanent outage. It also cannot see the end, because nobody tries the bank while the payouts are held. |
| Ask every gateway to probe when one fails | Not built. It needs a new message, and a probe that passes late covers its own wait. |
| **One gateway's failure counts against the bank, until it accepts a request or answers a read** | A gateway with a fault of its own costs one read, and under load none. The answer also dates the outage's end. |

Our first form of it let any answered read refute the failure. The known test still failed, because its one connected gateway could read but not pull. A read now counts only while some gateway pulls.

### Trial payouts

| Option | Result |
|---|---|
| Send the newest payout, which the fewest people have seen | Built and deleted. In the existing test it chose a payout that was about to be delivered by hand. It only moves the race. |
| Send no trial, and wait for an operator | Not built. Every 5 s of throttling would need a human. |
| **Commit a batch, never hand it over, and send its payout a lag bound and a read later** | The payout shows as `uncertain`, which the runbook excludes from deliveries. It needs no new record, and a later primary gets the usual attestation. The end of such an outage is noticed up to one lag bound later. |

We also counted one refusal as an outage once 5 s had passed without an acceptance. That closes the last gap, and failed 12 cases of `RefusalTest`: one 429 at the end of a payroll then
stopped all other payouts, and its own took three lag bounds, 15 minutes by default. So two refusals at least 5 s apart are still needed, and the single refusal has [its own rule](#a-single-refusal).
On a real cluster, an outage of 429s for 18 s paid 0 of 38 manual deliveries twice, and one whose payouts were refused in a single round still paid 1 of 40 twice.

### A pause

Every pause with pending payouts costs them a lag bound, also a pause of a second, because a script can deliver that fast. Later payouts do not wait. Four tests assumed a send right after the resume, and now allow for the bound.

### A quota on the log, and a bank that flaps

With 2 reads in 40 s, each third poll paused all requests for 20 s, and each pause was an outage. A 429 to a read of the log now delays only such reads, and 28 of 28 payouts of that run were paid.
If the limit is the whole API's, the gateway's next probe learns that, at the cost of one request.

Later payouts still wait after a first outage, because a client may submit a payout only after someone has delivered it. Further outages no longer extend that wait, and short outages extend no wait beyond one lag bound.
The payouts that were pending during a long outage stay held while long outages recur within the lag bound. No rule can release them safely: at any time of sending, an outage lies within the last lag bound, and a delivery
during it is invisible, so the runs with and without that delivery look the same.

### Manual deliveries of refused payouts

Their receipts looked like a false refusal. An origin tag tells the two apart. Without one, a receipt is excused if an outage or a pause has followed the refusal. A false refusal during an outage then raises no alarm, but is not sent again either:
its batch is released only once the state has every receipt that the lookup found.

### A sandbox's lag bound

A model that tested this gave one gateway the sandbox's token at the end of an outage. Its new adapter knew no identity for a second, and stated the sandbox's bound of 0, which ended the wait: 40 of 40 were paid twice. A stated bound can no longer fall during a wait.

### An outage that spans two primaries

Seed 2744 of the simulation paid twice. The bank was away for 8 s, with a switchover after 4.8 s and a restart of the primary at its end. Only an outage of `min_bank_outage_ms` was committed, and no primary
saw that much, so the last one knew of none. We had assumed that a primary's last heartbeat was a time at which the bank was available.

| Option | Result |
|---|---|
| A new primary takes any unavailability for a long outage | Every start with a gateway that is not yet proven would wait for the lag bound |
| Commit an unfinished outage as long after 2 s | Built first. It passed 5,000 seeds, but a failover within a short outage then waited for the whole lag bound, as a case of `ReceiptLagTest` seemed to show. |
| **Commit the start of an unfinished outage after 2 s** | A successor counts from there. It compares two machines' wall clocks, as the last heartbeat's time does. |

A successor still misses the beginning of an outage that had lasted less than 2 s when its predecessor died. A reviewing model found more by reading:
a successor inherits neither failing submissions nor the time in which only an idle gateway stated availability, and one whose clock is behind counts too little.

That case fails with the exact rule too. It disconnects the bank for 4 s and a failover, which is a long outage, so it had passed only through the bug. It now has a `min_bank_outage_ms` of 10 s.
A first version of the exact rule also let seed 2744 pay twice, because the successor could send before any gateway's statement. It now treats the inherited outage as established.

A model that tested this then showed one of those gaps on a real cluster: 429s for 8 s, with a switchover after 4 s, paid 26 of 28 manual deliveries twice. Committing one more sign would have left the others.

| Option | Result |
|---|---|
| A successor takes its first failure or refusal for a long outage | It needs no record. But a failover's backlog is the likeliest request to be throttled, and one 429 would stop the shard for 5 minutes. |
| Commit unavailability at once, instead of after 2 s | One gateway that is down would cause records without end, and each failover meanwhile would wait. |
| **Commit every sign of an outage when it changes: failing submissions, refusals, and a gateway's unrefuted failure. Count an unavailability that is under way at a promotion as 2.25 s longer.** | A successor continues each as if it had seen it. A bank that throttles now and then costs at most four small records a second. |

The larger gap was one that no script had shown. A successor took a long outage of submissions to have ended at its promotion, and sent one lag bound later, even if the outage had gone on until a moment before.

A successor whose wall clock was behind still counted an outage as shorter by that difference. With a clock 60 s behind, four new cases of `BankOutageTest` paid twice.

| Option | Result |
|---|---|
| Take every inherited sign for a long outage | Rejected above. |
| Bound a sign's age by when the follower last knew that it had the whole log | Not built. It is exact, but after stalled replication one dead gateway would hold the backlog for a lag bound. |
| **Follow the old primary's clock by the timestamps of its chunks, and use the later of the two clocks** | It needs no record, and errs by the shortest replication delay. A node that has applied no chunk since its start still has only its own clock. |

### A single refusal

To an operator, a bank that has refused the last request is down. The resend came one lag bound after the refusal, and a manual delivery just before it was invisible.

| Option | Result |
|---|---|
| After the wait, show the payouts as `uncertain` for a second lag bound | Safe, and it doubles the delay of a payroll's last request |
| **Show them as `uncertain` once 5 s have passed without an acceptance** | The delay stays one lag bound. It is also true: until the lookup, the bank may have them. |

We had rejected this, because every throttled end of a payroll would raise the critical `uncertain_payouts`. The primary now counts those payouts, and the alarm leaves them out while their lookup is not late.

The first version still counted the wait from the refusal, because 5 s of being pending is only a short outage. On a real cluster it paid 21 of 39 manual deliveries twice: the bank had refused another shard for much longer.
The wait now counts from the next acceptance, or from when the payouts become uncertain, which adds at most 5 s.

### A late answer

A reviewing model suspected that a lookup's receipts count as an acceptance after a refusal. They do not: a lookup closes no batch, and only a gateway's report of its own request does. But an acceptance was dated by its answer.
A 429 comes back at once, so the answers to earlier requests arrive after the first refusal of any outage. If that refusal was a payroll's last request, its payouts stayed `pending`, and a manual delivery was paid twice in three of three seeds.
Our first test passed, because the simulated bank also throttled the reads, which made an outage of their own.

An acceptance is now dated by when its request was sent: a pull states that age, and a node notes when it applied each batch. It counts for a refusal only if it was sent later, and it ends an outage of refused or lost requests only if it was sent after the first of them.
Before an outage is established, any answer still restarts the 5 s. Otherwise a bank with a latency of 6 s that throttles now and then would be in a permanent outage.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### After an outage

During an outage or a pause, someone may pay pending payouts by other means. So those payouts are sent only after a read of the bank's log that
begins one lag bound after the end. An outage is any of these, if it lasts for `min_bank_outage_ms`, 5 s by default:

| Outage | Later payouts |
|---|---|
| No gateway can send, because of the bank or a restart. A minute without a primary, and a forward jump of the primary's wall clock, count too. | Wait too, for at most one lag bound if outages recur |
| Every submission fails or is throttled | The same |
| One gateway has failed, and the bank has accepted no request and answered no read of its log since | Are sent |

A new primary continues an outage that its predecessor saw. A further outage or a failover starts the wait again, so outages that recur within each lag bound keep the earlier payouts pending until you raise `min_bank_outage_ms`. After a shorter time in which no gateway could send, the wait is at most `min_bank_outage_ms`. Meanwhile the shard accepts payouts, and `status` reports `receipt_log_unread`
with the remaining time. A failover with a healthy bank has no wait.
After its own read, a shard waits up to 15 s for the others', because only they can attribute a payment that names another `account_id`.

Only a submission shows that an outage of submissions has ended. So each shard shows one payout as `uncertain` for a lag bound, reads the log, and then sends it as a trial. Do not resolve that payout or deliver it.
