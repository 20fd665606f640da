# `audit` said "Balanced" beside a return that it had not joined

**Found by** a model, testing the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A return without a key was missing from the audit of its day, and from a whole audit if the log lacked its payment. | Such returns were looked up only for receipts that the audit already had. | The returns that are left over get their receipts from another pass over the log. One without a receipt is a finding. |
| A second return of one payment was ignored. | A key kept only its first return. | More returns than payments are a finding. |

**Cost.** That pass, if a return is left over. Two returns without a key that name the same receipt still count as one.

**Tests.** `InvalidReceiptTest.findsKeylessReturnWhoseReceiptIsOutsideTheAudit` and `findsSecondReturnOfOnePayment`.
