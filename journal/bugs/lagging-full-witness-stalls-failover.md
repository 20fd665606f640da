# A failover never finished if it needed a witness that had filled and fallen behind

**Found by** a model, testing failovers on real processes. **Partly fixed.**

**Symptom.** The standby was down. The third site's witness had the smallest disk, and stopped at position 63,096 of 121,202 while the other two committed. East was then lost.
The standby copied the gap, but its epoch start never committed. `site declare-lost`, which `status` advised, changed nothing.

**Cause.** A circular wait. The witness had to store all that it lacked before the epoch start, which did not fit. Only an active primary trimmed, read the declarations, counted
its followers' reports and replicated to them.

**Fix.** While a recovery needs a witness whose disk is full, `RecoveryTrimmer` lets that witness trim as it catches up. The records must be known as committed, and be fsynced by the new primary, with their
bodies, and by a node in each region that is not declared lost. The second copy is a follower, or else a witness with a longer sealed log, so that a later seal finds them even for a candidate that lags.
The new primary also sends its committed records to lagging followers, so no declaration is needed while each region has a node. `witness_disks_full` names the witnesses.

**Failed and rejected.** The first version trimmed only while the disk was full. The epoch start could then commit on a witness that had just filled again, and with no follower running, the ledger was never signed off.
Letting the witness skip to the end was rejected: it frees no space, and its log would end in records that it never stored. So was announcing the primary early, because followers take an announced epoch for a committed one.

**What remains.** Only an active primary searches a witness for bodies. So nothing is trimmed from the first body that the new primary lacks, as in evidence-only mode or with an `unresolved` entry.
A forced failover trims nothing before it commits either. The witness then needs more disk space, or the third witness must return. A lagging region whose nodes all need a snapshot must be declared lost.

**Cost.** With a region declared lost and no follower current, the trimmed records have two copies until a follower catches up, and both may be in one site.

**Tests.** `LaggingFullWitnessTest`. Its `failsOverInEvidenceOnlyModeOnceTheLostRegionIsDeclared` is expected to fail.
