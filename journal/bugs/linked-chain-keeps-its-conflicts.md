# A linked chain kept its conflicts beside unrelated contradictions

**Found by** a model, reviewing the [fix of withheld chains](withheld-chain-cannot-be-linked.md).

**Symptom.** A lost chain was linked again, but its `unidentified` conflicts stayed, because the ledger also had an invalid receipt, or over 100 contradictions.

**Cause.** The state did not record why a key was withheld. It also knew an invalid receipt only from the first 100 contradictions.

**Fix.** A ledger records whether it ever had such a receipt, and the keys that may stand for one. A settlement's keys are only a chain's if it releases an account while no invalid receipt awaits its keys.

**Rejected.** Removing the conflicts after one settlement of both kinds, as the first test expected. That command is the same if the bank says that the invalid receipt paid the chain's first payout.
A return of the last one would then permit a second payment. The test now uses two settlements, and another requires the conflict after one.

**Cost.** A ledger with both kinds needs two commands. Forced ledgers of earlier releases lack the records, and keep the old rule.

**Tests.** In `LostReplacementTest`: `removesTheConflictOfALinkedChainBesideAnInvalidReceipt`, `removesTheConflictOfALinkedChainBeside100OtherContradictions` and `keepsTheConflictOfAKeyThatWasNamedForAnInvalidReceipt`.
