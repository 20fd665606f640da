# `audit` missed a duplicate, and stayed unbalanced without a finding

**Found by** a model, testing pay runs against a mock bank.

| How it showed | Cause | Fix |
|---|---|---|
| A ranged audit said "Balanced" although a key had arrived twice. | `ProviderClient.lookUpReceipts` ignored `next_cursor`. | It reads every page. |
| After the bank returned an earlier system's payment, every audit had a difference, and named no key. | `ForeignReceipts` hid the accepted receipt, but not its return. | A return is hidden with the receipt that it names. Any other return without a payment is a finding. |
| By reading: `PAID`, `usd` or one invalid byte in a name, which the gateway accepts, failed the audit. | The audit has its own parser, so that it shares no code with the server. | It folds case, and replaces invalid bytes. |
| By reading: a payout that a slow bank held was `unpaid` at once. | Only keys with a receipt were read again. | An uncertain payout gets `--settle-timeout` too. |
| By reading: after a change of banks, earlier payouts were `paid_without_receipt`. | It read one provider. | `--retired-provider` names the earlier ones, where every key is looked up too. |
| A return without an echo was a `duplicate`, and its reissue `paid_and_replaced`. | Only the server's parser had learned that form. | It is a whole return. One without a key is joined by the returned receipt's ID, for which a ranged audit may read the whole log. |

**Cost.** An audit that finds an uncertain payout takes that timeout. The SDK now decodes each reply to a string first.

**Tests.** In `InvalidReceiptTest`: `findsSecondArrivalOnSecondPageOfLookup`, `ignoresReturnOnlyOfAcceptedReceipt` and `readsReceiptAsTheGatewayDoes`.
Also `takesAReturnWithoutEchoAsAWholeOne`, `countsTheReceiptsOfARetiredProvider`, and `AuditorTest.waitsForUncertainPayoutThatSlowBankThenPays`.
