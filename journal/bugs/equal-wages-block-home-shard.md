# Equal wages in many runs blocked the home shard

**Found by** a model, testing the limits.

**Symptom.** One batch had 1,000 payouts with a run each, and with one amount and destination. It never got its findings. The primary spent 53 s and wrote 658 MB, and refused other employers' files.

**Cause.** Each seal waited for every older one whose claim it met, and all waiters began again when one ended. All but the first were certain to be refused, yet they waited for each other, in quadratic time.

**Fix.** A row that collides with an admitted claim waits for no other seal, unless its own seal has a confirmation. It is refused or a replay, whatever the others decide.

**Rejected.** Restarting one waiter at a time. Small files would then queue behind a large one with which they share no wage.

**Tests.** `RepeatedWageTest.decidesManyRunsWithOneWageInLinearWork`.
