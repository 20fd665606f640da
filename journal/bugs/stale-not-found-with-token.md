# A read with a token got a stale 404 for a paid payout

**Found by** two models, testing the router and checking a record of requests.

**Symptom.** A session read another client's key without `account_id`, and got 404 for a payout that was paid. Ordinary replica lag was enough.

**Cause.** Such a read has two steps: the key's claim names the account, and the account's shard has the payout. Only the first step demanded
that an absence be current. If the claim had replicated and the payout had not, the second step's absence was judged by the token alone.

**Fix.** `ClientRead` computes one limit for an absence, and gives it to both steps. Bulk lookups use the same code.

**Cost.** A read whose claim exists and whose payout a follower lacks now needs a freshness proof or the primary. Reads that find their payout are unchanged.

**Test.** `ReadRoutingTest.absenceIsCurrentWithATokenAlsoIfOnlyTheClaimHasReplicated`.
