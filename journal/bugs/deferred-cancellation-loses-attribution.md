# A second cancellation replaced the actor and the reason of a deferred one

**Found by** a model, reading the [deferral of cancellations](cancellation-confirmed-before-first-read.md) and then testing it.

**Symptom.** Two operators cancelled one key during the first read. The payout then named the second one, although outside that read the first stays. A corrected file is decided by that reason.

**Cause.** Applying a cancellation overwrites `deferred_cancellation`, and the primary omitted only a repetition with the same attribution.

**Fix.** While the read lasts, the primary appends no cancellation for a payout that has a deferred one. The transition is unchanged, because nodes of 0.6.0 apply the same log.

**Cost.** The second request still gets 503, and is listed among the operators' actions only when it is repeated after the read. Of two concurrent requests, either can be the one that stays.

**Test.** `FirstReadTest.keepsTheAttributionOfTheFirstDeferredCancellation`.
