# Going live under an employer paid the earlier system's payouts again

**Found by** a model, following the manual.

**Symptom.** An earlier system had paid half of a payroll. The operator accepted its receipts, and ran the payroll with its original keys and `--employer`. The paid half was paid again, and `pay`, `status` and `audit` exited with 0.

**Cause.** Receipts were matched only by stored keys, which have the employer's prefix.

**Fix.** The payout takes the result of the receipt without the prefix. [The design](../unprefixed-receipts.md) has the options and the cost.

**Tests.** `UnprefixedReceiptTest`, with the orders `RECEIPT_FIRST` and `ADMISSION_FIRST`.
