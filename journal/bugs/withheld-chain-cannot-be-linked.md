# Withholding a chain's keys made its lost replacement unrepeatable

**Found by** a model, testing restores.

**How it showed.** A wage was declined before a backup. Its first replacement was cancelled, and its second was paid. After the restore, the operator withheld the two earlier keys, as the
runbook says. The repeated first replacement was refused, the paid wage stayed owed with a critical conflict, and the account's other declined wage could not be reissued.

**Cause.** A withheld key gets the paying conflict `unidentified`, which forbade every replacement, also the withheld one that is the missing link. The router's check of a reissue had the same mistake.

**Fix.** That conflict no longer stops a replacement whose key is withheld too. Such a payout is `uncertain`, and is never sent. Once the chain reaches the rebuilt replacement, the conflicts of
its earlier payouts are removed, so the wage can be reissued if that replacement fails.

**Rejected.** Without the conflict, nothing would stop a second replacement where the key stands for an invalid receipt. Keeping it after the link would leave a false alarm.

Two cases needed further fixes: [a written-off original](write-off-blocks-lost-replacement.md), and [other contradictions](linked-chain-keeps-its-conflicts.md).

**Test.** `LostReplacementTest.linksAChainWhoseKeysAnOperatorHasWithheld`, with two lengths of chain, and with the first payout kept or lost. `refusesToReplaceAWithheldKeyByOneThatWouldBeSent` guards the other side.
