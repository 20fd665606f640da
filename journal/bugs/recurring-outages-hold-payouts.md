# Recurring outages kept payouts pending without end

**Found by** a model, reviewing the documented limits.

**Symptom.** If the bank was down for 5 s within every lag bound, the payouts of the first outage were never sent.

**Cause.** At any time the last lag bound had an outage, which might hide a delivery. [We had concluded](../bank-outages.md#a-quota-on-the-log-and-a-bank-that-flaps) that no rule could release them.

**Fix.** That argument holds only while they are `pending`. Once a hold has lasted two lag bounds, and at least 30 s, the shard does for them what it does for a trial payout: it commits batches that it never hands over. They show as `uncertain`, which nobody delivers, and are sent after a read one lag bound later. A pause returns them to `pending`.

**Rejected.** Only an operator's statement. It exists too, but a payroll at night would wait for a human.

**Cost.** A shard sends up to `max_in_flight_payouts` of them in each lag bound, and `uncertain_payouts` is raised meanwhile. Payouts that the bank has rejected stay held.

**Tests.** `BankOutageTest.sendsEarlierPayoutsInTheEndWhileLongOutagesRecur`.
