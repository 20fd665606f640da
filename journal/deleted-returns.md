# Deleted returns

## Problem

A bank returned a payment, and later deleted that return from its log instead of appending a dishonor. The payout stayed `failed` without an alarm, and `reissue` paid the worker a second time.
The [rereading](bank-log-checks.md#entries-that-change) asked only whether a lookup had any entry for the key, and the payment's own receipt answered that. It also ran up to a day late, so a decline that the bank had changed to a payment could be replaced first.

The rule was "a failure stands unless the bank contradicts it". It is now **a failure stands while the bank shows it,** and a replacement needs that answer from the last 10 s.

## Finding a return again

The options were compared by reasoning.

| Option | Result |
|---|---|
| Require lookups to list returns | It breaks every adapter that follows the 0.6.1 manual. Each return of such a bank would become a conflict. |
| Learn whether this bank's lookups list returns | It leaves the other banks unchecked, and also a bank's first return. |
| Read the whole log | Right, but six years of the target's history take a day for each reissue. |
| Read from the stable cursor at the time of the return | That cursor is two lag bounds behind, which is a whole payday of 30 million receipts. |
| **The lookup, then the page that had the return, then the whole log** | Chosen. |

The gateway gives each return the cursor of its page, and the payout stores it. The cursor is only a hint: an absence takes two scans of the whole log, at every bank of the topology.
The result is a conflict that counts as a payment, like a dishonor, so the existing rules stop the replacement, refuse another, and let an operator settle it.

## Where the replacement waits

| Option | Result |
|---|---|
| At its submission | The write would depend on the bank. A pause or an outage could still delay the send by days. |
| A confirmation in the log | A further record and a further field, for an answer that is stale after a failover anyway. |
| **When the outbox chooses it for a batch** | Chosen. The confirmation is in memory, and any other payout costs one test of an empty string. |

Every failed payout of the chain is checked, because the deletion of an older return pays the wage too. The batches that share the commit of a sign-off now omit replacements, whose rows are not applied yet.

**A wrong guess.** The first version scanned without a scan ID. The test of a chain then paid twice: the gateway had cached the page for the previous replacement, just before the deletion. A scan with an ID gets no earlier page.

## A second return with other content

A model that tested the product appended a second return, less a fee, after a whole one. It was stored as a partial return, which counts as no payment, and the replacement was sent.
A payment that has come back whole has no part left, so any further return of it is now a second return, in either order of reading. A partial return that an earlier release stored does not name its payment, so it becomes a second return only when a lookup lists it again. The mutant is `second-return-content`.

## Cost and limits

A replacement of a failed payout waits for one lookup, which up to 1,000 of them share. Where lookups omit returns, each return costs one page of the log for its replacement, and one in each pass of the rereading.
A return that an earlier release recorded has no cursor, and costs a read of the log up to it. During such a read, the shard's other replacements wait. None of this was measured under load.

A bank that drops old entries makes the replacement of an old return wait for an operator. A bank that is removed from the topology is not asked.
A return that is deleted after the replacement was sent opens a conflict, and one payment must be recalled. The return of a second, conflicting receipt is not checked, because its ID is not stored.

## Tests

`BankLogCheckTest` has the deletion at both kinds of bank, in a chain and across a failover. Half of the random runs have lookups without returns, every run checks that no deletion is falsely reported, and some end with one.
`BankLogIT` repeats the reissue on real processes. The mutants are `replacement-gate`, `deleted-return` and `deleted-return-cache`.
