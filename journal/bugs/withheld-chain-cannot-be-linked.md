# Withholding a chain's keys made its lost replacement unrepeatable

**Found by** a model, testing restores.

**How it showed.** A wage was declined before a backup. Its first replacement was cancelled, and its second was paid. After the restore, the operator withheld the two earlier keys, as the
runbook says. The repeated first replacement was refused, the paid wage stayed owed with a critical conflict, and the account's other declined wage could not be reissued.

**Cause.** A withheld key gets the paying conflict `unidentified`, which forbade every replacement, also the withheld one that is the missing link. The router's check of a reissue had the same mistake.

**Fix.** That conflict no longer stops a replacement whose key is withheld too. Such a payout is `uncertain`, and is never sent. Once the chain reaches the rebuilt replacement, the conflicts of
its earlier payouts are removed, so the wage can be reissued if that replacement fails.

**Rejected.** Without the conflict, nothing would stop a second replacement where the key stands for an invalid receipt. Keeping it after the link would leave a false alarm.

**Remains.** A settlement does not say which contradiction a key belongs to. So the conflicts stay for an operator if a forced ledger has an invalid receipt that needs keys, or more
contradictions than it lists. The wage is not owed even then. A lost replacement is still refused after a write-off of its original.
Neither fix was tried. The first changes how records are applied, and so needs a new rules version. The second needs an exception to the promise that a written-off payout gets no replacement.
Three tests of `LostReplacementTest` are expected to fail: `removesTheConflictOfALinkedChainBesideAnInvalidReceipt`, `removesTheConflictOfALinkedChainBeside100OtherContradictions` and `linksAChainWhoseFirstPayoutIsWrittenOff`.

**Test.** `LostReplacementTest.linksAChainWhoseKeysAnOperatorHasWithheld`, with two lengths of chain, and with the first payout kept or lost. `refusesToReplaceAWithheldKeyByOneThatWouldBeSent` guards the other side.
