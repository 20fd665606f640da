# Rejected wages stayed pending without an alarm

**Found by** a model, testing the [comparison of amounts](smaller-payouts-hide-lack-of-funds.md), which had caused it. No release had it.

**How it showed.** The bank rejected 3 wages, and accepted a smaller payout every second. After 330 s the wages were `pending`, and `status` said OK.

**Cause.** Such payouts no longer become `uncertain`, which had been their alarm. `bank_circuit_open` ended at each acceptance.

**Fix.** The gateway reports `bank_circuit_open` by the same predicate that keeps the payouts `pending`, with three keys and the bank's error.
Its remedy now gives the length of the pause after which they can be cancelled. It had said "the lag bound", but a sole rejection waits for at least 16 s.

| Option | Why not |
|---|---|
| A new condition code | An alert needs one code for a minute, and two codes for one cause could alternate. |
| Make them `uncertain` after some time | Unfunded wages would need a reissue again. |
| Cancel them without a pause | Until its refusal is verified, a payout may have been paid. |

**Cost.** A gateway does not learn of a cancellation, or of another gateway's payment. The condition then lasts until it forgets the rejections: up to 12 minutes with the default lag bound.
After a gateway's restart it is absent until the next rejections.

**Test.** `BankBehaviorTest.alarmsUntilRejectedPayoutsArePaidOrCancelled`.
