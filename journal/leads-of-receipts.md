# Leads about the gateway and the bank's receipts

Models raised these by reading. None led to a change of the product. Those that did are in [bugs](bugs).

| Lead | What was done | Result |
|---|---|---|
| Other shards resend refused payouts until a false refusal is committed. | Reasoning | Each resend has its own lookup, which now [waits for a later request or the lag bound](bugs/lagging-lookup-after-refusal.md). The stop matters only if the bank also exceeds that bound, and no shard can act on a receipt before some lookup has shown it. |
| A bank uses the receipt ID `unidentified`. | Reading its two uses | An operator may then resolve an uncertain payout with that conflict as cancelled. The conflict stays, so the payout is neither owed nor replaceable, and nobody is paid twice. Renaming the ID would make stored receipts conflict with their next reading. |
| `provider.url` changes during the upgrade from 0.3.0. | Reasoning | That release stored no provider, so no data can show the change. Its batches are [never resent under the request bound](refused-requests.md#the-request-bound-and-030), so they stay uncertain, visibly. |
| `audit` reads only one bank after a change. | Reading | It [has `--retired-provider`](bugs/audit-misreads-the-bank.md). |
| A removed bank's returns are never read. | Reasoning | No fix is possible: the removal takes away its address and credential. The manual advised removing it too early, and now says to wait until no return can come. |
| A dead retired bank stops all payments after a power cut. | `ReceiptLagTest.sendsAfterAPowerCutOnceASilentRetiredBankIsRemoved` | It does, and must: with old disks, the lost history may have changed back to that bank, and the topology files may be as old as the disks. `status` names the bank, and its remedy works without a restart. |
| A cancellation races the end of the lag wait. | `ReceiptLagTest.letsEitherTheCancellationOrTheBatchWinAtTheEndOfTheLagWait` | No wrong result. The batch nearly always wins, which is why the refusal during the wait says to pause the outbox. |
| A gateway's crash exceeds its bounds on uncertain payouts. | One SIGKILL of the sending gateway, in a backlog of 60,000 on a local cluster | No payout stayed uncertain, and none arrived twice. A power loss and the loss of the recorders were not tried. |
| Old disks with an open refused batch raise a false `bank_processed_refused_request`. | Reasoning | The lost history's resend cannot be told from a false refusal before a power cut. The alarm only stops resends, and names its remedy. |
