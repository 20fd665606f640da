# `audit` stopped at a broken entry of the bank's log

**Found by** a model, reviewing the [gateway's fix for such entries](broken-entry-blocks-receipt-log.md).

**How it showed.** A mock bank echoed one of 20 names with an unescaped quote. `audit` exited with `invalid_reply`, and the entry never leaves the log. The new tests showed three more cases:

- A raw tab, an invalid escape or `NaN` stopped it too.
- A name that closes the list and the reply ended the page there, without an error.
- An invalid receipt that only a lookup returns, as at a retired bank, was dropped, and the audit was "balanced".

**Cause.** `ProviderClient` decoded each page as standard JSON, and ignored the text after it. The audit also assumed that its scan of the log reports every invalid receipt of a lookup.

**Fix.** `MalformedJson` and `BrokenEntries` moved to `core`. The SDK may not depend on `core`, so `audit` gives `ProviderClient` a `ReplyRepairer` that uses them.
A broken entry is an `invalid_receipt` of its key, also if it looks like a return. Invalid receipts of lookups are reported, once each. A reply that is cut still fails.

| Option | Why not |
|---|---|
| Copy the repair into the SDK | Two copies of 200 lines would diverge. |
| Skip the page, and report it | It hides up to 10,000 receipts, and the next cursor is in that page. |

**What failed.** The shared repair alone still failed a reply whose last string ends in an unescaped backslash, because it has the same bytes as a reply that is cut inside a name. The audit now
reports that entry as broken, which is safe in both cases. The gateway still fails the reply, because it would take the receipts after a cut for missing.
`ProviderJsonTest.readsAReplyWhoseLastStringEndsInABackslash` is expected to fail.

**Cost.** The audit and the gateway now share the splitting of a malformed page, so a fault in it affects both. Each still validates and matches receipts by itself. Every reply is tokenized once more.

**Tests.** In `InvalidReceiptTest`: `listsAnInvalidReceiptOnceAndBalancesTheRest`, `ignoresAMalformedStringThatMovesNoMoney`, `isNotBalancedIfANameClosesTheReplyBeforeASecondArrival`,
`countsAReceiptOnceThatIsBrokenInTheLogAndIntactInALookup` and `findsAnInvalidReceiptThatOnlyALookupReturns`.
