# After an outage, a small quota stopped sending for good

**Found by** a model, running the main job against a bank with a quota.

**Symptom.** The bank returned with 2.4 requests a second. Nothing was sent for the remaining 7 minutes, with 713,455 payouts pending. Lookups got 642 answers, and pages of the log 37.

**Cause.** Five things, which `BankQuotaTest` showed one after another:

1. Lookups came first, and each page needed its own probe.
2. A read that had waited 3 s failed. The shard then changed to another gateway, so five shards read each page five times.
3. A throttled gateway counted as failed until a whole scan had ended. That took over 5 s, which was a new outage, whose read throttled the gateway again.
4. Periodic scans began as soon as the awaited one had ended.
5. So the trial payout met an empty quota, and each refusal cost another lag bound and read.

**Fix.** For 10 s after a 429, a gateway serves the awaited scan that is furthest behind, lets six pages share a probe, and sends one lookup in 2.5 s. Its pages say that it is throttled. A shard then stays at that gateway and at its cursor,
and puts off its background lookups and periodic scans. A passed probe refutes a gateway's failure. After a slow read, the trial payout waits 3 s.

Simulated seconds from the bank's return, with five shards, a log of 80 pages and a lag bound of 10 s, in one seed:

| Requests a second | First send, before | First send | Every shard has sent |
|---|---|---|---|
| 2 | Not run | 204 | 405 |
| 2.4 | None in 420 | 230 | 382 |
| 4 | Not run | 146 | 146 |
| 10 | 86 | 65 | 65 |
| 60 | 28 | 26 | 26 |

**Wrong guess.** Priority and merging alone (1 and 2) tripled the pages read, from 220 to 652, and still sent nothing. The reads completed, and each caused the next.

**What remains.** One read takes about 47 s at 2.4 requests a second, and the way back needs three or four. At such quotas the first submissions can be refused for 5 s, which is a further outage.

**Cost.** While an awaited scan is throttled, it gets up to half of a gateway's permits from submissions, and a shard looks up uncertain payouts once a minute.

**Tests.** `BankQuotaTest.readsTheLogAndSendsAgainWithinTheQuota`.
