# After a restore, `reissue` paid a wage whose first payout was paid

**Found by** a model, testing restores.

**Symptom.** In a chain of three, the bank paid the first payout late and declined the third. A restore lost the second. The third was rebuilt and counted as owed, and
`reissue --all --include-declined` paid 4 of 4 workers twice.

**Cause.** The search for a paid predecessor ends at a missing link. The guard for missing links exempted the chain of the payout being replaced.

**Fix.** The exemption is removed.

**Cost.** A failed, rebuilt replacement can be replaced only after its chain is repeated. If that is impossible, it stays owed until an operator writes it off.

**Test.** `ReplacementRulesTest.refusesToReplaceARebuiltPayoutWhoseChainHasAMissingLink`.
