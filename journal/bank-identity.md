# The bank proves its identity

**Problem.** The bank was known by its URL. Its sandbox accepted the token, and its receipts marked workers as paid while `status` said OK. The HTTP adapter's probe had grown to 297 lines of guesses
about which replies resemble an outage. It still passed statuses 400, 429, 460 and 499 and a large JSON page, and other adapters had no probe at all.

**Decision.** A server is the bank if its lookup returns a receipt that the bank has shown before, and if it names the same account. The check is in the gateway, above every adapter, so the simulation runs it too.

## Choices

| Question | Chosen | Rejected |
|---|---|---|
| Where the anchors live | In each shard's log. Every batch, read and configuration poll carries them. | In the gateway's store, which may be deleted. Only in the poll, which leaves a restarted gateway a second in which it knows nothing. |
| Who chooses them | A gateway, in a lookup that also returns the old ones. Every shard adopts them, also one that has paid nothing. | The primary, from its rows. A receipt that the bank's lookup never shows would stop all payments. |
| How many | Three, of which one suffices | One, which a single damaged entry would end |
| The first start | The first server is trusted, unless `bank_account_id` is set | A confirmation, which breaks every documented set-up, and which an operator can only answer by reading the same URL again |
| The probe without an anchor | The log's first entry, and then a lookup of a waiting payout's key | Invented keys, which banks reject for their form. The old probe tried four. |

## When to probe

An idle cluster may send about 500 requests an hour, and 360 of them read the log. A probe with every read would double that. So a page needs a probe only if it has changed, and an idle gateway probes
before it sends. That adds one round trip to the bank to the first payout after 5 s of idleness. A sending gateway probes beside its submissions.

We first allowed a probe every 20 requests, outside the pull scheduler's budget. At a limit of 20 requests/s, the pulled batches queued behind the probes, and the longest time from pull to write rose from under 74 ms to 190 ms.
A probe now takes the place of a submission in that budget, once in 100 requests.

## Between two probes

A route can change in the second between two probes. Holding each receipt until the next probe has passed would narrow that gap, but would add a round trip to every payout, and halve the rate that `max_in_flight_payouts` allows.
It would also miss a balancer that alternates between two servers. Instead, no page of an unproven server reaches a shard, so the [check of the log](bank-log-checks.md) misses exactly the sandbox's receipts, and names their keys.
A bank that names its account has no such gap, because each reply is checked.

The random runs found a case that we had missed. A gateway had seen the account ID, the shard had not committed it yet, and a batch from before that commit went to the sandbox and counted. Each reply must now also name the account of the gateway's own last proof.

## What stays

- A bank that takes lookups and loses submissions passes. Only a submission tests that. Until the first one, such a bank gives exactly the answers of a healthy bank, so a gateway that sends to the healthy one sends to this one too.
  An empty submission would not help: the API does not define one, and a bank can accept it and still fail on payouts. The cost is `uncertain` payouts, and no second payment. `BankProbeTest` keeps it as an expected failure.
- A token for a new bank that is written over the old bank's file goes to the old bank in a probe. It looks like a rotation. Keeping the old token until it is refused would prevent that until the next restart, but would
  turn every rotation under load into a refused request and a lag bound. The token now at least moves no money through another account.
  No complete fix exists. A rotation and this mistake give a gateway the same input: an unchanged topology, and a file with an unknown opaque token. A rotation requires that the token goes to that URL, at the latest
  after a restart or the old token's expiry, and nothing but the bank can tell the two apart. So it is an assumption of the guarantees.
- A bank that was retired before its first anchor is never proven.
- A bank whose lookups fail gets no payouts. The old probe let them through, and their lost replies could not be settled.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### The bank's identity

A URL can lead to the wrong server, such as the bank's sandbox or a load balancer's error page. So a gateway uses a server only after a **probe** has proven it:

| Proof | The reply to the probe must | It is learned |
|---|---|---|
| Anchor receipt | Have one of three receipts that the bank has shown before | From the first receipts that are older than the lag bound. Newer ones replace them every hour. |
| Account ID, if the bank names one | Name the same account, as must every other reply | From `bank_account_id`, and from the bank's first reply |

Both are stored in each shard's log. A probe is a lookup, and no other answer passes, whatever its status. Until there is an anchor, any well-formed answer passes, so check the bank at the first start.

A gateway probes before it sends after 5 s of idleness, after a failed request, and every 5 minutes. While it sends, it probes once a second, or once in 100 requests if the bank's rate is lower. Each lookup and each changed page of the log needs a probe of its own.

If the server fails the proof, payouts stay `pending`, and `status` reports `bank_identity_mismatch`. A route can also change between two probes:

| The other server | The payouts that it got meanwhile |
|---|---|
| Names another account | Become `uncertain` |
| Cannot be told apart, because the bank names no account | Show as `paid`. Once the route is repaired, `receipts_missing` names each of them. |

A bank may drop old receipts from its lookups, or rename the account. Once it has confirmed that, make the cluster learn the identity again with `payoutdb configuration confirm bank_identity=URL --all`.
