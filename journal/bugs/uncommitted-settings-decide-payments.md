# One wrong topology file turned off the check for repeated wages

**Found by** a model, testing the operator's tools.

**Symptom.** One node's file had `duplicate_window_ms=0`. Once that node was the home shard's primary, a paid file was paid again under another run ID.

**Cause.** Settings that were added after the committed configuration were read from each process's own file.

**Fix.** Every setting and provider field was classified:

| Fields | Decision |
|---|---|
| `duplicate_window_ms`, `require_control_total`, `bank_lead_days`, `assume_unused_bank`, `min_bank_outage_ms`, `settlement_timeout_ms`, `return_period_ms`, `receipt_log_interval_ms` | Committed |
| `max_amount_usd` | Committed. Routers still check their own value, and the seal and the write check the committed one. |
| `other_system_key_prefixes` | Committed, without a confirmation after a restore, whose scan needs it. A scan waits for the first vote if it would declare a new prefix. |
| `bank_account_id` | Committed with its provider, and sent to the gateways in the bank's identity. A gateway whose file lacks it can no longer adopt a sandbox. |
| `send_deadline_ms` | Each batch records it. |
| `refusal_lookup_delay_ms` | It can only lengthen a wait for the committed lag bound. |
| The token, certificates and proxy | They select a server, which must prove the committed identity. |
| The other settings, and the provider's limits | They change speed, space or availability. |

A witness of 0.7.0 reports none of the new fields. So an absent one means that the node uses its own file, and a restored backup that lacks one takes the witnesses' value without a confirmation.

**Rejected.** Omitting default values, as for the lag bounds. Two old witnesses would then have voted every changed setting back to its default during the upgrade.

**Cost.** These settings now change only with two witnesses' files, up to a second later. A router of 0.7.0 answers 503 instead of 400 to an amount that only the committed limit refuses.

**Tests.** `CommittedSettingsTest`.
