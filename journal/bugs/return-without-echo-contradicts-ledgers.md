# A return without an echo contradicted every forced ledger

**Found by** a model, testing restores with such returns.

**How it showed.** The return had a key, and was applied correctly. But each other shard listed it as an invalid receipt, which blocked its sign-off.

**Cause.** Every shard gets an entry without an account. After an unknown range, any such entry may be a lost arrival. Only returns without a key were exempt.

**Fix.** No return is an arrival, so a shard that has neither its payout nor another system's receipt for its key ignores it.

**Cost.** None.

**Test.** `BankEchoTest.takesAReturnWithoutAnEchoForNoContradictionOnAShardWithoutItsPayout`.
