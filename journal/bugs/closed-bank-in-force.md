# A closed bank that was in force stopped every shard, and the advice did nothing

**Found by** a model, testing the operator's tools on real processes.

**Symptom.** The bank stopped answering, and the operator changed to another during a full stop. `receipt_log_unread` advised removing the old bank from `provider.retired`. After that, the shards still refused payouts and repeated the advice. The restore of a backup from that bank's time stalled too.

**Cause.** `Configuration.listBanksSince` includes the bank in force at the ledger's end, whatever the files say. That is right, because only its log shows what old disks or a backup lack. The advice was true only for a bank that was retired earlier.

**Fix.** Only the advice is fixed: the remedy tells the two cases apart, and the manual has a procedure. These were tried on real processes:

| Attempt | Result |
|---|---|
| Remove the bank from the files, and restart the gateways | Still stalled |
| Serve a read-only copy of the log at the bank's URL | Recovers after a full stop, and after a restore. The copy got no submission. |
| Serve it at another URL, with `same_bank_urls` in the retired entry | Recovers after a full stop. Not tried after a restore. |

**Still open.** Without the log or a copy, the shard stays stopped. Skipping a bank that the files omit was rejected, because one wrong file could then cause a double payment. An operator's statement in place of the log needs a new action and a new stored field, and was not attempted.
After a restore, `receipt_log_unread` appears only as the late warning of the periodic scan.

**Cost.** None. No rule changed.

**Test.** `ClosedBankTest`. `recoversWithoutTheLogOfTheBankThatWasInEffectAtTheStop` is expected to fail.
