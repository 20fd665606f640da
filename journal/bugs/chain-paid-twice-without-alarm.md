# A payout and its replacement were both paid without an alarm

**Found by** a model, as a lead. `DoublePaymentTest` reproduced it.

**Symptom.** No conflict opened in three cases. The bank's log showed a payment of a replacement that had been cancelled automatically. A restore rebuilt a late-paid original and its paid replacement.
Or a replacement turned out paid after the conflict of its original had been settled.

**Cause.** A conflict compared a receipt only with its own payout's resolution or cancellation on request. An automatic cancellation has neither, and a restore loses both. Nothing counted a chain's payments.

**Fix.** Whenever a payout becomes paid, links two chains, or loses its conflict other than by a settlement, the shard counts the chain's payments. With two, it opens a conflict on the oldest other paid payout,
unless this one has a conflict. A receipt for an automatically cancelled replacement is a late receipt.

**Rejected.** Opening the conflict on the payout that changed would make its resolution look refused. It would also let a settlement of the original succeed on a review from before the second payment.
The first version counted one receipt twice if it showed on several payouts of the chain.

**Cost.** `rules_version` is 5, because nodes must agree on the records that 0.5.0 wrote. So a chain that was paid twice under that release gets no conflict afterwards.
That is still open. A search would read every payout, and needs another `rules_version` or a new record, so we did not build it. `audit` reports such a chain as `paid_and_replaced`.

**Tests.** `DoublePaymentTest`, and `ReplacementChainTest.reopensTheConflictWhenAReplacementOfAPaidPayoutIsResolvedAsPaid`.
`WagePropertyTest.keepsAConflictOpenUntilEachDoublePaymentIsSettled` checks random orders, but it passed before the fix too.
`ReplacementRulesTest.opensAConflictForAChainThatRelease050PaidTwice` is expected to fail.
