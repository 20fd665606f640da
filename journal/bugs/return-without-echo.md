# A return without an echo left its payout paid

**Found by** a model, testing the sending path.

**How it showed.** The bank logged returns with exactly the fields that the manual names: `receipt_id`, `result`, `returned_receipt_id` and `code`. The payouts stayed `paid`, and the alarm
showed invalid entries that named neither a payout nor a return.

**Cause.** The parser required the key, account, amount and currency of every entry, and dropped `returned_receipt_id` from an invalid one.

**Fix.** Such an entry keeps its `returned_receipt_id`. If it has no key, each shard searches its payouts for that receipt, before it commits the log's cursor. The return is whole only if it has
no field that could state an amount. Otherwise it is a conflict of the payout.

A model's review showed that the first search missed an earlier system's payment whose payout came later. It now reads the unexplained receipts too. That payout at first
[got only a conflict](return-without-echo-precedes-payout.md).

| Option | Why not |
|---|---|
| An index by receipt ID | Every payout would pay for a further row, and the upgrade for building it. |
| Ask the bank | Its API finds a receipt only by key. |
| Require the echo in the manual | The payout would still say `paid`. |

**Cost.** A read of the log that finds a keyless return reads all payouts of the shard, in slices beside other work. Later returns wait for that. Such a return raises
`unexplained_receipts` [until its payout is found](matched-return-keeps-alarm.md). Keyless returns that 0.4.0 has read need [a further search](keyless-return-read-before-upgrade.md).

**Test.** `BankEchoTest.appliesAReturnWithoutAnEchoToThePayoutOfItsReceipt` and `ProviderJsonTest.readsAReturnWithoutAnEcho`.
