# The deleted return of a second receipt was never noticed

**Found by** a model, reading the journal's admitted limits, and reproduced by another.

**Symptom.** A declined payout had a second, paid receipt, which the bank returned. The bank then deleted that return. `reissue` paid the wage again, without a conflict.

**Cause.** The row recorded only that the conflicting receipt was reversed, and not by what. So only the payout's own return was checked.

**Fix.** The conflict stores the ID and the cursor of its `reversing_return`. `KnownReturn` lists all returns on which a payout relies, and the check before a replacement and the rereading confirm each.
A dishonor without a key that names such a return now finds its payout too.

**Rejected.** Demanding a return for every reversed conflict, which needs no field. A row cannot tell the bank's reversal from an operator's, so each of those would become a false conflict.

**Cost.** One field, which changes no version of a row, and which 0.7.0 ignores. A return that 0.7.0 applied has no stored ID, and stays unchecked.

**Tests.** In `DisputedFailureTest`: `sendsAReplacementOnlyWhileTheBankShowsTheReturnOfASecondReceipt`, `findsTheDeletedReturnOfASecondReceiptWithoutAReplacement` and `disputesTheReturnOfASecondReceiptAfterADishonorWithoutAKey`.
