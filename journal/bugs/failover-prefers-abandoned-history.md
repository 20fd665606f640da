# `failover` preferred a node with an abandoned history

**Found by** a model, reading the command.

**Symptom.** `failover --force` chose a node at position 900 of epoch 1 over one at position 50 of the forced epoch 2.

**Cause.** It compared only positions, which a forced failover reuses. The router's own default already compared the epoch first.

**Fix.** A shard's nodes have `applied_epoch` in the API, and the command compares it before the position.
The existing `epoch` would not do. It is the newest one that a node has heard of, also while its data is still diverged.

**Cost.** One more field in the reply.

**Test.** `FailoverTargetTest`.
