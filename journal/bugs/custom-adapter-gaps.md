# Custom adapters lacked fixes of the built-in one

**Found by** a model, comparing the example adapter with the built-in one.

| How it showed | Cause | Fix |
|---|---|---|
| With the example, invalid UTF-8 blocked the log, and a return without an echo left its payout `paid`. | It had a copy of the old parser. | It calls `ProviderJson.decodeReceipts`. Other formats have `BankProvider.createReturnWithoutEcho`. |
| The example ignored `Max-Receipt-Lag-Ms`, also one above the setting. | It did not override `findReceiptLagBoundMs`. | It does. |
| An adapter's error showed account numbers in `status` and in the log. | Only the built-in adapter masked them. | `GuardedBankProvider` masks every reason and exception message. |
| `check-adapter` passed an adapter whose log stops for ever at an expired cursor. | It tried only valid cursors. | It requires `CURSOR_REJECTED`, or the first page, for an unknown one. |

**Cost.** An adapter's error is cut to 300 characters, and other long numbers in it are masked too.

**Tests.** `CheckAdapterCommandTest`, and `GuardedBankProviderTest.masksAccountNumbersInTheAdaptersErrors`.
