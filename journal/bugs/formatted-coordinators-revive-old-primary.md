# Formatted coordinators let an old primary return

**Found by** a model, following the runbook on real processes.

**How it showed.** East lost power, and the shard was forced onto the spare witnesses. Later the coordinators were formatted, and east came back. Its old primary took the forced epoch's
number again on the abandoned witnesses, found the bank's receipts, and jumped to a restore epoch. That deposed the true primary, and 20 of 20 acknowledged payouts vanished.

**Cause.** Only the coordinators stored which witness group a shard uses. Without a record, a node took the initial group, which had never heard of the forced epoch.

**Fix.** `WitnessStatusPoller` also asks the other witness groups when the record is in doubt, and follows one that has a later forced epoch.

| Doubt | Silent groups |
|---|---|
| A witness or the node knows an epoch that the coordinators lack | Block the candidacy, with `candidacy_blocked` |
| The witnesses have restarted, or the group was found in this way | Delay it by 10 s |

The second case covers one surviving coordinator whose record predates the force, which nothing else reveals. It cannot block, or every power cut would need the spare group.

Having the primary write its record back was considered. It loses the race if the old region starts together with the coordinators, and does nothing while the primary is down.

**Cost.** After a format of the coordinators, a shard's first promotion needs two witnesses of every group. In return, a forced shard needs no second force.

A stale survivor beside silent spare witnesses needed [another fix](stale-coordinator-revives-old-primary.md).

**Test.** `FormattedCoordinatorsTest`.
