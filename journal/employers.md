# Employers

## The problem

A model that tried release 0.6.1 as a payroll processor found that one client token read another company's payouts and cancelled its run. Two companies with a worker
`E1001` also refused each other's files. The target is 500,000 employers with a median of 5 rows, and all files were decided on one home shard.

## Where the employer lives

| Option | Result |
|---|---|
| A field of each payout, and part of each table's key | Every table, record and receipt lookup changes, and the bank still needs keys that are unique across employers. |
| A hash of the employer and the key | A receipt could not be turned back into a payout after a restore. |
| **A prefix on keys, account IDs and run IDs, added by the router** | Chosen. The log, the ledgers, the reconciliation and the audit did not change at all. |

The price is up to 24 characters of each key at the bank. The prefix is an unlikely constant, because old keys may be any text. The upgrade does not check that no stored ID has it.

Isolation then follows from one rule: every ID of a request passes through `EmployerScope`, so a request cannot name a foreign object. Only lists need a filter, and it runs on the primary, before it reads the row.
Replies lose the prefix in one JSON generator, which also covers IDs inside messages. It lists the fields to leave alone, and not the fields to change, so a new field is right by default.

My first version accepted an employer's own stored IDs, so that a key from the bank could be pasted. But the SDK compares each reply's key with its request, and would have reported a paid row as unanswered. They are now refused.

The test of every operation first passed with the feed's filter removed. It read only the first page, which was empty on a busy cluster, because later changes had superseded its entries. It now reads on.

An operator without an employer sees stored IDs. I had planned an `employer` column for every export and every command that reads one. With stored IDs, all of those worked unchanged.

## Many homes on one shard

The parts that decide about files kept caches and running seals for their one employer. An object for each employer would need eviction, and an evicted one could still be in use by a request.
So a `Home` is now made for each task and has no state, and the caches, the seals, the rebuild and the expiry belong to the shard. One queue of all files replaces a timer for each employer.

An employer that a restore has lost is refused until it is added again. Creating it from its payouts would have dropped its approval threshold without notice.

## A rerun under another employer

The design asked only that an employer's key conflicts with the same key and destination of `default`. That leaves the omitted employer, and the wrong one.

| Option | Why not |
|---|---|
| Require the header from every credential | Old programs send none, and the wrong token needs none. |
| Put all employers' equal keys on one claim shard, and compare there | A claim has no destination, and keys such as `1` would put the claims of most small employers on a few shards. |
| Register a sample of each file's rows | It is not exact, and `default` would need other shards to admit a file. |
| Compare keys and destinations, without the amount | Thousands of employers pay one garnishment agency under the key `2027-01-15:IRS`. |
| **Claim each payment, on the shard where `default` would store it** | Chosen. One log orders both directions, and `default` writes nothing more. |

Until a shard has a claim, a payout of `default` costs one test of a flag. After that it costs two hashes and one read.
Rows are refused one by one. Refusing the request would let two half-paid reruns block each other forever.

I first left the claims out of the rebuild, and called that a double mishap. But after a restore every file is run again, by an operator whose credential can name any employer.
A shard now reads the lost claims from the payouts since its last surviving record. That is a known issue.

Equal account IDs share a shard, so employers that all number their workers from 1 load a few shards with claims. That is not measured.

## Two gaps in the payment claims

**Unsubmitted rows had no claim.** A model that tested the feature killed `pay` of a held run, and repeated it without `--employer`. 99 of 100 rows were paid unapproved, and a correction paid them again.

| Option | Result |
|---|---|
| The router claims each uploaded page | A dry run would have to say so at its declaration, which changes the API. A refused file would own its rows. |
| The home shard claims after the admission | Payouts could be stored before the claims are complete, and a failover would have to resume them. |
| **The seal claims between its verdict and the admission** | Chosen. A dry run and a file with findings never get there, and a failover restarts the seal as before. |

The seal sends 4,000 rows in each round trip, so 1.5 million rows take 375 of them, with constant memory. That is computed, not measured. The router still claims what it submits, which is how a row gets its conflict.
The price is that an employer's file is not admitted while the shard of one of its claims is down. Before, only those rows failed. A seal that fails while it claims keeps the claims made so far, which refused a rerun under the right employer.
Taking a claim back races with a repeated seal, and could pay twice. So a seal that needs several shards first sends each an empty claim, unless it has answered one within 500 ms. Only a shard that fails after that leaves claims behind.

Two kinds of unsubmitted rows still had no claim: those of `default`, and those whose claim a data loss took. A rerun under another employer paid them, and a correction under the first paid them again.

| Option | Result |
|---|---|
| `default`'s files claim too, and the rebuild also reads the homes' files | Every file of an existing cluster would need all shards, and cost a further row for each payout. It also misses a file that is admitted after the other employer has paid it, and then corrected. |
| **A correction claims each stopped row that has no payout** | Chosen. The second payment needs a correction, so only corrections pay for the check. One claim settles both orders: it finds the other employer's payment, or stops a later one. |

A model's test then paid twice through an unsubmitted row that was itself a correction. We had asked only about the key that it replaces, which was stopped. Its own key is now looked up and claimed too.
A second correction of the first run paid twice as well, because we relied on the account's shard to refuse one of two replacements. That exemption is deleted, so an unsubmitted rival is always a finding.

The finding can be confirmed, because the other employer's run may be cancelled. The rerun itself is still paid, once, under the employer that its sender named.

**Payouts of `default` did not wait for the rebuild.** With its scans dropped for 3 s, 5 of 10 paid wages were accepted again. The primary now refuses new keys until the rebuild ends, and the router resends them.
It decides from the stored epoch of the last rebuild, not from a flag that a queued task sets, so an ordinary failover waits for nothing.
My first version read that epoch only after the reconciliation, which delayed the held writes of every failover. `WriteRouteTest` caught it.
A cluster with only `default` waits too, because a shard cannot know that the lost records added no employer.

## Listing a day's runs

The shards' run tables are ordered by ID, and know no time. Each home shard now indexes its runs by pay time, once for all employers and once for each. A page takes two rounds: the homes name the runs, and all shards sum them.
An index on the account shards would have needed one round, but a run would have had a different time on each.

## Cost

Two shards and all their processes ran on 4 cores of a machine with a load average of 55 to 160, so only the ratios carry over. The cluster took 500,000 employers, and then
536,000 runs with 680,000 payouts. It paid all of them. One primary was replaced meanwhile, because it committed slowly.

| Step | Result |
|---|---|
| Adding the employers | 224 s |
| CPU time of all nodes for a payout, in requests of one 5-row run, each for another employer | 1,160, 1,017 and 1,140 µs |
| The same for `default`, alternating with those | 816, 792 and 1,102 µs |
| The first 100 of the day's runs | 0.33, 0.12 and 0.15 s |
| One employer's runs of the day | 0.02 to 0.03 s |

So an employer's payout costs up to 40% more, which I attribute to its payment claim. Routers still send one admission for each request, and one claim message for each of its shards.
I did not batch them. Employers spread over all shards, so 120,000 rows a second are 3,000 on each of 40 homes, against the 11,000 that one home admitted earlier. A batch would also make one employer wait for another's slow comparison.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Employers

| Feature | Mechanism | Code |
|---|---|---|
| Own IDs | The router adds the employer's prefix to every ID of a request, and removes it from the reply. Primaries filter lists by that prefix. | `EmployerScope` |
| Reruns under another employer | After its admission, a payout of an employer other than `default` commits a **payment claim** on the shard where `default` would store it. A declared file's seal claims all its rows between the verdict and the admission. After a data loss, that shard reads its claims from all shards' payouts, and takes no new payout until then (`file_rebuild_pending`). | `PaymentClaimStep`, `PaymentClaims` |
| Runs by pay time | The home shards name a page's runs, and all shards then sum them. | `PayTimeIndex` |

### A rerun under another employer

Under a wrong or omitted employer, a file's keys are new. So the first employer that submits a payment, or has a declared file with it admitted, owns it. Another employer's payout with the same key, account ID, amount
and destination gets `idempotency_conflict`, with the field `employer`. That also holds if the first one was cancelled, or its client was killed.
A dry run and a file with findings own nothing. The unsubmitted rows of `default`'s files have no owner, nor have those whose claim a data loss took.
Another employer can therefore pay them. A later rerun under the first one then gets the conflict, and its correction gets a finding.

| Case | Remedy |
|---|---|
| It is a rerun | Repeat it under the first employer. An operator finds that one with `pay-run find ID`. |
| The first employer was the wrong one | Cancel its run. Pay the stopped rows under the right employer, with a new run ID and new keys. |
| It is another wage, such as two equal garnishments under equal IDs | Give it another key or `split`. |

For this, a payout of an employer other than `default` needs two more shards: its employer's home shard, and the shard of its account ID without the prefix. A declared file needs the latter for all its rows before it is admitted.
After a restore or a forced failover, a shard takes no new payout until it has read the lost owners from every shard.
A row whose key or amount has changed as well is not recognized.
