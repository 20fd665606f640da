# `audit` took any return for the whole return of its payout

**Found by** a model, reading the audit.

| The bank's log | What `audit` reported |
|---|---|
| A return of 0.15 of 1.00 | `unrecorded_receipt`, although such a payout [rightly stays paid](partial-return-counts-as-whole.md). If it had a paid replacement, `paid_and_replaced` was missing. |
| The return of a key's second payment | The same false `unrecorded_receipt` |
| Several returns of one key | The sums had only the first. One without an amount got that of the key's first receipt. |
| Two returns without a key, of one receipt | They counted as one. |

**Cause.** A key kept one return, and did not know which receipt it named.

**Fix.** It keeps all, and sums all. As in the database, only one return of a receipt's whole amount undoes that receipt. Any other amount is a `differing_amount`.

**Cost.** Two more bytes a record in the temporary files, and the receipt ID for a return.

**Tests.** In `InvalidReceiptTest`: `sumsEveryPartialReturnAndKeepsThePayoutPaid`, `reportsPartialReturnAsDifferingAmount`, `sumsReturnsOfBothPaymentsOfOneKey`,
`keepsPayoutPaidAfterReturnOfItsDuplicate` and `findsSecondKeylessReturnOfOnePayment`. Also `AuditorTest.findsReplacedPayoutOfWhichOnlyAPartWasReturned`.
