# After a restore, payouts went to a retired bank

**Found by** a model, testing the operator's tools.

**How it showed.** The bank changed after the backup. After the restore and the resume, a new payout went to the bank that every topology file listed as retired. `status` had only a warning, and the restore steps omitted the confirmation.
Nothing was paid twice, because the restore reads both logs.

**Cause.** A restore or a forced failover freezes the values in force, and gateways keep a retired bank open.

**Fix.** If two witnesses list a frozen provider as retired, the configuration record gets `provider_retired`, and the shard commits no batch. The flag ends when the provider changes, or when two witnesses name it again.

| Option | Why not |
|---|---|
| Apply the files' provider without a confirmation | The witnesses' files may be out of date. |
| Stop for every unconfirmed provider | Stale spares that name a sandbox would stop payments through the right bank. |
| Stop only while the value is unconfirmed | The provider changes one poll after the confirmation, or later if no gateway is ready. The backlog would go to the retired bank meanwhile. |

**Cost.** One optional field. After such a restore or forced failover, payments wait for `configuration confirm` and the new bank's lag bound. The simulation's operator now gives that confirmation.

**Tests.** `RestoreAfterProviderChangeTest.sendsNothingToARetiredBankAndPaysOnceTheChangeIsConfirmed`, and the two tests after it.
