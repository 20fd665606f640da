# A replacement skipped the wait after a pause

**Found by** a model, testing the gateways.

**Symptom.** Manually delivered payouts were cancelled and replaced before the bank listed them. 10 of 10 wages were paid twice.

**Cause.** The hold compared only a payout's own commit position, and a replacement is newer.

**Fix.** [The gate](../send-gate.md) judges every payout of the chain. The delivery's receipt then opens a conflict, which stops the replacement.

**Rejected.** Refusing cancellations during the wait. A client could not stop a wrong payout for five minutes after each pause, and one during the pause would remain.

**Cost.** A replacement of an earlier payout waits until one lag bound after a pause or an outage.

**Tests.** `ManualDeliveryTest.paysNoDeliveredWageAgain`, the cases `CANCELLED_DURING_OUTAGE` and `CANCELLED_DURING_WAIT`.
