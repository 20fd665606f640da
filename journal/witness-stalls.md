# Two stalls that follow a second failure

Both were known issues with tests that demanded progress without an operator.

## A witness crashes while a site is down and a coordinator has restarted

The west witness does not serve, so with the third site down nothing commits. The wait is necessary. Compare two executions:

| | A | B |
|---|---|---|
| Earlier | Nothing | East was cut off. West took epoch 2 with the central and west coordinators and witnesses, and acknowledged payouts. |
| Then | Central goes down. The west coordinator and witness restart. | The same, and west's nodes stop. The two restart from disks of epoch 1. |
| The witness sees | Epoch 1 on its disk, at both coordinators and at the east witness | The same |

Any rule that lets it serve in A does so in B, where the deposed primary of epoch 1 then commits over acknowledged payouts. B is within the assumptions: one witness and one coordinator have lost data.
`WitnessRestartTest.waitsAfterACrashBecauseItCannotRuleOutAForgottenEpoch` runs both, and checks that every answer names epoch 1.

| Other evidence | Verdict |
|---|---|
| Ask the nodes too | It would end the wait if every node answers, unless the node of epoch 2 has an old disk as well. A region's disks are put back together, so that is the likely form of B. |
| A mark on the witness's own disk | An old disk has an old mark. |
| The final promises of an orderly stop | Already built. They live in the coordinators' memory, and a crash leaves none. |
| A counter that cannot roll back, as in a TPM | It would work, and needs hardware that is not assumed. |

`witness_awaits_peer` names the two ways out: start the missing witness, or declare its site lost.

## A failover needs a witness with a full disk

That witness must trim old records to take the new ones, and may do so only where a second copy remains. Without a second node, that copy is another witness's log. Two of the four stalls were only too cautious:

| Stall | Cause | Fix |
|---|---|---|
| The other witness has restarted | Its log was known only from the seal. | Each reply says from where its log is whole. |
| The other witness has trimmed further | It had to cover all that the full one has. | Regular trimming removes only what each region had, so that part needs no cover. |

I first wanted to drop the comparison of the bases altogether. That is wrong if an earlier recovery trimmed the other witness in reliance on this one: both copies would go. So a witness stores how far resets and recoveries
have removed records, and reports the lower of that and its base.

The other two remain:

- **The failover is forced.** Until its epoch start is committed, a later forced failover may select another log, and no record is known to be committed. The witness may have the only copy of one that is then needed.
- **The new primary lacks a body,** as in evidence-only mode. The full witness may have the last copy, because all three get the bodies while the first is slow. Saving it takes a commit, a commit takes space on that witness, and
  making space discards it.

These arguments cover the worst case. A full witness that has no body at all could trim, if the primary applied evidence before the epoch start that lists it. The catch-up avoids exactly that, for good reasons, and it was not attempted.
`failover_awaits_witness_space` names the ways out: more disk, the third witness, or another group. The earlier condition advised declaring a site lost, which does not help here.

The new test of the forced case found a crash. A witness computed its disk's size as the journal's size plus the free space. While a burst of appends was queued, both counted those bytes, so it accepted
more than fitted, stopped, and could not open its journal again. The free space now excludes what is queued.

## A second model's check of these arguments

**The restarted witness's wait is necessary.** Execution B loses the data of one witness, one coordinator and one region's nodes, which the assumptions all permit, and every process that answers is in the same state as in A.

**The forced failover's wait mostly was not.** "No record is known to be committed" was a choice of the candidate, which ignored the witnesses' commit positions when it was forced. But a record that a witness knows as committed, and that
the selected log contains, is as safe to apply as in the standby's catch-up, which may already have applied it. And the trimming rule leaves a copy on the candidate and a second one elsewhere, so the full witness never has the only one.
Both special cases for forced epochs are deleted. With the full witness restarted and east destroyed, the forced failover now completes on a disk that is smaller than the gap.

Two waits remain. They are known issues, because [neither is proven necessary](test-review.md#claimed-limits):

- **No process knows the commit position,** because the witness with the longer log has restarted too. Those records may be an uncommitted tail, and every later candidate takes a witness's base for committed. Storing the position
  at the witnesses would shorten this wait, but a witness that returns with an abandoned history would then present that as committed.
- **The new primary lacks a body.** The argument holds whenever the full witness has bodies. If it has none, the wait follows from another rule: a node applies no evidence without bodies before the epoch start, and a witness that trimmed beyond every
  node's commit position would leave a restarted candidate unable to continue the log. That case is not proven necessary for every protocol.
