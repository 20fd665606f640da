# Many bad payouts look like an outage

**Found by** a model, testing the [isolation of rejected payouts](unsent-rejected-payouts-block-recovery.md).

**How it showed.** 100 of 2,000 wages had closed accounts. They stayed `pending` on the idle cluster, and `status` said only that sending resumes by itself.

**Cause.** No rejection counts after 32 different rejected requests without an acceptance.

**Fix, of the status only.** `bank_circuit_open` names both causes, and the steps to cancel bad payouts.

**Still open.** They stay `pending`. Once the valid payouts are paid, every request gets the same status as when the [funds have ended](funds-end-during-isolation.md), and then they must stay `pending`.
No rule on statuses can satisfy both. It needs a declaration of the bank's error codes.
Until a refused batch's first lookup, `refusal_unverified` also still gives the configured lag bound, although the bank may state a lower one.

**Test.** `BankBehaviorTest.leavesManyRejectedPayoutsOfAnIdleClusterToAnOperator` is expected to fail.
