# A smaller accepted payout made unfunded wages uncertain

**Found by** a model, reviewing the [earlier fix](funds-end-during-isolation.md).

**How it showed.** The bank had funds for 10 of 30 wages, and for a payout of 0.05 USD every 3 s. The other 20 wages became `uncertain`, and a deposit paid none of them.

**Cause.** Any acceptance counted as proof that the bank has funds, whatever its amount.

**Fix.** The gateway's `FundsShortageDetector` remembers the payouts that were rejected by themselves. One was funded if a later request paid at least its amount in its currency.
While three or more were not, a rejection resets its payout's count. If the bank accepts a payout that it had rejected, none of the others counts as funded, because the deposit may be partial.
The same run then kept 20 wages `pending`, 12 after a partial deposit, and paid all after a full one.

| Option | Why not |
|---|---|
| Compare the amounts in the primary | Each of 40 shards may see only one or two unfunded payouts. |
| Require such an acceptance between any two rejections | Three bad payouts of an idle cluster would never become `uncertain`. |
| Keep even one unfunded payout `pending` | Neither would one bad payout. |

**Still open.** One or two unfunded payouts get the same replies as bad ones, and become `uncertain`. So do more, if newer payouts use up a deposit and fewer than three of those are rejected.
Telling them apart needs a declaration of the bank's error codes.

**Cost.** Three or more bad payouts stay `pending` until the bank pays a request that is as large, and keep other bad ones `pending` too. At first they [raised no alarm](unfunded-payouts-raise-no-alarm.md). A gateway that remembers a rejection parses the bodies of each answered request.

**Tests.** `BankBehaviorTest.keepsUnfundedPayoutsPendingWhileTheBankAcceptsSmallerOnes` and `keepsUnfundedPayoutsPendingAfterDepositsThatCoverOnlySome`. `keepsASingleUnfundedPayoutPending` is expected to fail.
