# An echoed currency halted every router

**Found by** a model, testing restores.

**How it showed.** The bank echoed `usd`, which matches `USD`. After a restore, every router halted at each start.

**Cause.** A lost payout was rebuilt from the bank's echo without validation, and `Currency.getInstance` threw when a router formatted the total.

**Fix.** `ReceiptVerifier` upper-cases the currency, and checks the echo with the rules for a payout's evidence before it rebuilds the payout. An echo that
fails is an invalid receipt: the ledger gets a contradiction, and the key is withheld. That also stops an echo that replaces itself, whose chain
of replacements has no end. For rows that 0.4.0 has stored, the router and the command line format any code, and a reissue upper-cases it.

A rebuilt payout may still lack the holder's name. It records a payment and is never sent, and `reissue` refuses it with the field's name.

The same code attached no conflict for a second receipt of a payout that the page was rebuilding. It does now.

**Cost.** A row of 0.4.0 keeps its spelling, so totals list `usd` beside `USD`.

**Test.** `BankEchoTest.rebuildsOnlyValidPayoutsFromTheBanksEcho`, `attachesTheSecondReceiptOfARebuiltPayout` and `JsonValuesTest`.
