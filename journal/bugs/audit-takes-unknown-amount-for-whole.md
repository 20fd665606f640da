# `audit` summed a return of an unknown amount as the whole payout

**Found by** a model, testing `audit` against a mock bank.

**Symptom.** A return had the bank's own field `"amount": "5.00"`, and no `amount_minor`. The gateway keeps such a payout paid, with a conflict. `audit` summed the whole 1,234.00 as returned, and reported `unrecorded_receipt`.

**Cause.** `ReceiptDeserializer` took every return without `amount_minor` for a whole one. The gateway does so only if no other field could state an amount.

**Fix.** The deserializer uses the gateway's list of fields, and gives such a return `UNKNOWN_AMOUNT`. It undoes no payment, adds 0 to the sums, and is a `differing_amount`. It still counts as whole if it is the key's only return and the database has recorded a return. That exception has no test.

**Cost.** In the Java SDK, `ProviderClient.Receipt.amountMinor` is -1 instead of 0 for such a return.

**Tests.** `InvalidReceiptTest.sumsNoAmountOfReturnWithUnknownField`. `sumsWholeReturnWhoseOtherFieldsStateNoAmount` checks the behaviour that stays.
