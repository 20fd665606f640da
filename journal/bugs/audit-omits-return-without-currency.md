# `audit` left a return without a currency out of its sums

**Found by** a model, reviewing the fix for returns of unknown receipts.

**Symptom.** A return had a payout's key and an amount, but no currency, and named a receipt that the log lacks. `audit` reported the finding, and a returned sum of 0.

**Cause.** A return takes a missing currency from the receipt that it names. Without that receipt it was summed under the empty currency, which has no row in the report.

**Fix.** The sums use the currency of the key's payout. The findings are unchanged.

**Cost.** None. If the key has no payout either, the return is only a finding.

**Test.** `InvalidReceiptTest.sumsReturnOfAnUnknownReceiptWithoutCurrency`.
