# A partial return counted as a whole one

**Found by** three models, testing pay runs, restores and the gateway.

**How it showed.** The bank paid 1,500.00 and returned 15.00. If the return was read before its receipt or its payout, or during a restore, the payout became
`declined` and owed, and `reissue` paid the whole wage again.

**Cause.** The primary compared the amounts before it appended the return, and only if the payout already had that receipt. The record had no amount, so
three other paths applied it unchecked. A partial return also marked a conflicting receipt as reversed.

**Fix.** The record carries what the bank returned, and `ResultTransitions.applyReturn` decides once, when all earlier records are applied. A return is compared with the
receipt that it names: the payout's own, or a conflicting one. A partial return of an unknown receipt also records that receipt as a conflict, so the payout cannot be cancelled.

Reading the code showed one more loss: a whole return of an unreadable receipt only marked it reversed, and a later readable copy made the payout `paid`.

**Stored rows.** `ReturnRepair` finds a return that 0.4.0 took for whole by the finding or the conflict that has its content. The payout becomes `paid` with an open
conflict, and an unsent replacement is cancelled.

| Where to repair | Result |
|---|---|
| In the migration | Not built. Nodes migrate at different positions, and would disagree about a replacement that 0.4.0 had sent. |
| By reading the bank's whole log again | Not built. No replacement could be sent meanwhile, and a former bank may be gone. |
| **At the first ledger record under the new rules, and before each replacement** | Deterministic, and precedes the first batch. |

If 0.4.0 marked a conflicting receipt as reversed, the row has no trace of the return's amount. The repair takes the mark
back and opens the conflict. A lookup or an operator then reverses it again.

The repair first skipped a payout whose conflict an operator had settled. A model, testing the upgrade, then paid three wages twice: the settlement had only ended the alarm, and
the return of 1.00 came later. The row does not say whether a settlement reversed anything, so the repair now skips none, and an operator confirms such a settlement once more.

**Cost.** The first start after the upgrade reads each pending, uncertain, failed and conflicting payout once.

**Test.** `ReturnTransitionsTest.permitsAReplacementOnlyAfterAWholeReturnInEveryOrder`, `repairsTheReturnsThatEarlierRulesRecordedWrongly`, `revokesAReversalOfEarlierRulesAlthoughItsConflictWasReviewed` and
`BankEchoTest.keepsARebuiltPayoutPaidAfterAPartialReturn`.
