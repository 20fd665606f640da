# Many bad payouts look like an outage

**Found by** a model, testing the [isolation of rejected payouts](unsent-rejected-payouts-block-recovery.md).

**How it showed.** 100 of 2,000 wages had closed accounts. They stayed `pending` on the idle cluster, and `status` said only that sending resumes by itself.

**Cause.** No rejection counts after 32 different rejected requests without an acceptance.

**Fix, of the status only.** `bank_circuit_open` names both causes, and the steps to cancel bad payouts.

**Still open.** They stay `pending`. Once the valid payouts are paid, every request gets the same status as when the [funds have ended](funds-end-during-isolation.md), and then they must stay `pending`.
No rule on statuses can satisfy both. It needs a declaration of the bank's error codes.
[Comparing amounts](smaller-payouts-hide-lack-of-funds.md) does not help either, because an idle cluster has no later acceptance to compare with.

**They block nothing.** On real processes, 200 valid payouts were submitted 36 to 322 s after the bad ones:

| Release | Bad payouts | Settings | Until the valid ones were paid |
|---|---|---|---|
| 0.4.0 | 3, `pending` after 45 s | Defaults | 2.9 s |
| 0.4.0 | 100, `pending` after 42 s | Defaults | Only 4 were paid after 40 s |
| 0.5.0 | 100 | The default lag bound | 0.3 to 0.4 s, also just after their resend |
| 0.5.0 | 200 | 2 shards, 2 requests a second, a lag bound of 2 s | 0.8 to 3.1 s |

**Test.** `BankBehaviorTest.leavesManyRejectedPayoutsOfAnIdleClusterToAnOperator` is expected to fail. `paysLaterPayoutsAtOnceWhileRejectedOnesStayPending` passes.
