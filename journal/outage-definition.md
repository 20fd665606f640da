# One definition of an outage, for every shard

**Problem.** [Outages](bank-outages.md) of the connection reached every shard, through the gateways' periods. Outages of submissions were counted by each shard from its own batches.
Open breakers kept batches from most shards, and hanging requests closed none. So 389 of 808 and 100 of 100 manual deliveries were paid twice, while `status` showed the outage.

| Option | Result |
|---|---|
| A gateway with an open breaker or a full window states that it is unavailable | Not built. The breaker admits a payout between its delays, which would end the outage without an acceptance. Each delay of 0.5 s would cost every shard a read. |
| Gateways exchange their results, and state one verdict | Not built. It needs a new path between gateways, and a cut-off gateway would judge alone. |
| Every failure counts like a refusal: two, 5 s apart | Not built. Two lost requests on a quiet day would stop the next payroll for two lag bounds. |
| **Each statement has the gateway's last results, and each primary joins them** | Chosen. The statements already reach every primary once a second. |

The rules are the ones that a shard had for its own batches, applied to all:

- **Down:** three failed requests, or refusals that span `min_bank_outage_ms`, and no later acceptance at any gateway. Only an acceptance ends it, so each shard with a backlog prepares a trial payout.
- **Blocked:** one gateway's requests hang or cannot be written, or its circuit is open, and no gateway has had an acceptance for `min_bank_outage_ms`. Earlier wages are held. Payouts of the last half second are still sent, so that a fault of one gateway is refuted at once.
  A block that ends without an acceptance becomes the first kind if payouts are pending. Otherwise one lost request would cost tomorrow's payroll two lag bounds.

A report also has the last stall that has ended, for a shard that had no primary meanwhile. Its results are converted to the primary's clock only when their version changes, because each delayed report would date them later.

## A slow bank

A hang and a slow answer look the same until the answer comes. With a fixed 5 s, a bank with a latency of 7 s would get one window of payouts in each lag bound.
So a request hangs only once it exceeds the lower latency of the last two rounds. With the last round alone, a second hang would pass for latency.
The price is up to two waits when a bank becomes that slow. From the third equally slow round on, it counts as working, and a manual delivery then needs a pause.

## Cost and compatibility

An ordinary failover has no new wait: a successor ignores failures from before its predecessor's last heartbeat, unless that one has committed them. The report adds about 20 bytes to a pull.
0.7.0 ignores the new fields, and a shard still counts its own batches, so no gate is needed.

In `ManualDeliveryTest`, six kinds of outage meet five kinds of payout and three endings. The previous code failed 65 of the 90 cases.
