# A slow retired bank made other banks' confirmations stale

**Found by** a model, testing the gateways.

**Symptom.** While a retired bank hung, a replacement was sent up to 22 s after the lookup at the bank in force, which had deleted the return meanwhile.

**Cause.** One round asked the banks in turn, and its end dated every confirmation.

**Fix.** Each bank has its own checks, and a confirmation counts from its check's start. A check that takes 8 s halves the next one's keys, so that a slow bank still confirms some in time.

**Cost.** A bank that needs more than 10 s for the lookup of one key gets no replacement. `status` reports `replacements_unconfirmed`.

**Tests.** `BankLogCheckTest.datesAConfirmationByItsLookupAndNotByItsAnswer` and `confirmsAReturnWhileARetiredBankDoesNotAnswer`.
