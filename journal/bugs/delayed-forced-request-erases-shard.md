# A delayed request for a forced failover erased a healthy shard

**Found by** a model, testing forced failovers on real processes.

**Symptom.** The target of `failover --force` was paused. The operator repeated the command, which promoted another node, and finished the recovery. When the first target resumed, it archived its diverged data, ran the old request, and began an epoch from its empty log. 200 of 200 acknowledged, unsent payouts and four ledgers were gone.

**Cause.** There were two. The node compared `expected_epoch` only with its own stale knowledge, and counted the request's lifetime from its receipt. And a forced candidacy ignored every log that was trimmed beyond its own end, however much that log had.

**Fix.** A node drops a request once it knows of a later primary, and holds a forced one while the survey shows a live holder of a later epoch. If a later forced failover has installed the same witness group, two of those witnesses must answer first. A forced candidacy also joins the reachable logs, and fails if a reachable node is still too far ahead to copy from.

Dropping the request whenever a witness shows a later committed epoch was rejected. If that epoch's nodes are all dead, the survivors never learn of it, and could never be promoted. A deadline in the request would depend on clocks.

The first version of the test only paused the target, and passed without the fix: a simulated node catches up before its survey completes. It now also lacks a link to the new primary.

**Cost.** A forced request can wait one failure timeout. A target that is too far behind has already taken an epoch when it gives up, and the operator sees only a timeout and that node's log line.

**Test.** `ForcedSelectionTest.ignoresARequestThatArrivesAfterAnotherNodeWasPromoted` and `promotesNoTargetThatCannotCopyTheLogOfAReachableNode`.
