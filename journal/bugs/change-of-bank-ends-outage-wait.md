# A change of bank ended the wait for the bank that was down

**Found by** a model, testing the gateways.

**Symptom.** Payouts were delivered to a bank during its outage, and the provider was then changed. 10 of 10 were paid at both banks.

**Cause.** The read after an outage covered only the bank in effect. With `assume_unused_bank`, the new bank's first read even erased the outage.

**Fix.** The shard commits the position at which the wait began, and the earlier wages wait for every bank since then, with the highest of their lag bounds. Later payouts go to the new bank meanwhile. See [the gate](../send-gate.md).

**Wrong guess.** We had not thought of `assume_unused_bank`. It failed 13 of the 90 cases after the first fix.

**Cost.** If the old bank never serves its log again, an operator must confirm that nothing was delivered there.

**Tests.** `ManualDeliveryTest.paysNoDeliveredWageAgain`, the cases `CHANGE_OF_BANK`, and `sendsThePayoutsThatWaitForAClosedBankOnceAnOperatorConfirmsThatWait`.
