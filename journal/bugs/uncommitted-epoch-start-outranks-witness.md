# An uncommitted epoch start outranked a witness's payouts

**Found by** a model, testing forced failovers on real processes.

**Symptom.** A forced failover without `--witness-group` timed out. One old witness started, and the repeated command succeeded without 100 acknowledged payouts that this witness had.

**Cause.** The first attempt left its epoch start in the target's log, and position 51 of epoch 2 outranked position 251 of epoch 1.

**Fix.** `ForcedSelection` ranks every log without the epoch starts at its end, except those that a node has committed or a witness has. A node's log summary now has its committed position.

**Rejected.** Ignoring every such epoch start would let the abandoned history outrank a committed forced epoch. A witness's committed position is no proof, because it lags and is 0 after a restart.

**Cost.** An epoch start that has reached only one witness counts as committed.

**Tests.** `ForcedRankingTest`, and in `ForcedSelectionTest`: `ranksAWitnessAboveTheTargetsUncommittedEpochStart` and `ranksAWitnessAboveAnotherNodesUncommittedEpochStart`.
