# `audit` left a return in another currency out of its sums

**Found by** a model, testing `audit` against a mock bank.

**Symptom.** The bank returned EUR for a payment in USD, and no payout was in EUR. `audit` reported the finding, but no sum had the return.

**Cause.** The report had a row only for the currencies of payouts and payments.

**Fix.** The currencies of returns get rows too.

**Cost.** None.

**Test.** `InvalidReceiptTest.sumsReturnInCurrencyWithoutPayouts`.
