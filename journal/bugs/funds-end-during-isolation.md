# Valid wages became uncertain when the funds ended within a run

**Found by** a model, testing the [isolation of rejected payouts](unsent-rejected-payouts-block-recovery.md).

**How it showed.** The bank had funds for 10 of 30 wages. It rejected the request and accepted 10 single ones. The other 20 became `uncertain`.

**Cause.** Any acceptance since a payout's first return to the outbox made all its later rejections count, even one that had used the last funds before its turn.

**Fix.** The isolation records the payout's first sole batch. The accepted batch must be later than that.

**Limit.** A payout still becomes `uncertain` if a later batch overtakes it, or has a smaller amount that the funds cover. Requiring an acceptance between any two rejections would prevent that,
but then three bad payouts of an idle cluster would never become `uncertain`. A [later fix](smaller-payouts-hide-lack-of-funds.md) compares the amounts.

**Cost.** Three or more bad payouts after the last valid one [stay pending](many-bad-payouts-look-like-an-outage.md) until the shard's next acceptance.
On a real cluster, 8 of 20 adjacent bad ones did. We prefer that, because a pending payout is paid by itself once the cause ends, and an uncertain one needs a reissue.

**Test.** `BankBehaviorTest.keepsPayoutsPendingIfFundsEndWhileTheyAreSentSingly`.
