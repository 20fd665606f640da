# `audit` missed a duplicate, and stayed unbalanced without a finding

**Found by** a model, testing pay runs against a mock bank.

| How it showed | Cause | Fix |
|---|---|---|
| A ranged audit said "Balanced" although a key had arrived twice. | `ProviderClient.lookUpReceipts` ignored `next_cursor`. | It reads every page. |
| After the bank returned an earlier system's payment, every audit had a difference, and named no key. | `ForeignReceipts` hid the accepted receipt, but not its return. | A return is hidden with the receipt that it names. Any other return without a payment is a finding. |
| By reading: `PAID`, `usd` or one invalid byte in a name, which the gateway accepts, failed the audit. | The audit has its own parser, so that it shares no code with the server. | It folds case, and replaces invalid bytes. |

**Cost.** None that was measured. The SDK now decodes each reply to a string first.

**Tests.** In `InvalidReceiptTest`: `findsSecondArrivalOnSecondPageOfLookup`, `ignoresReturnOnlyOfAcceptedReceipt` and `readsReceiptAsTheGatewayDoes`.
