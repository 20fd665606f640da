# What counts as received

## Problem

A ledger began at the last position that replication had delivered. `payouts_at_risk` counted from the position that the standby had applied. The two differ after a
wrong suspicion: with replication stalled and 1,000 payouts acknowledged, a pause of 0.7 s made the standby copy them all from a witness. `payouts_at_risk` fell to 0, and a
failover 10 s later listed 1,000 payouts that the standby had had all along.

## Options

| Option | Result |
|---|---|
| Count `payouts_at_risk` from the old replay point | The two figures agree, but the ledger still lists payouts that were never in danger. A second replication path through a witness could then never shrink a ledger. |
| Any heartbeat or announcement after the copy advances the replay point | Wrong. A heartbeat can be delayed past the death, and the ledger would then omit the real gap. |
| The primary echoes the position of the standby's report | It proves that the process ran after the copy. A primary that is sealed and cut off from the witnesses would echo it too. |
| **The primary echoes it after a round with its witnesses** | Chosen. That round is the one that reads already use. It runs only while a report says that a copy is unconfirmed, so ordinary replication and a failover pay nothing. |

The echo names the follower's incarnation and the record, so a late one is harmless after a restart or a reload.

The echo was first a field of the primary's announcement. The demo then failed on an overloaded machine: it stalls replication and expects the whole payroll in the ledger, and its ledger was short.
The standby's log showed two wrong suspicions before the death, which had copied 5,094 records. The echo is now a message on the replication connection, so a stall of replication blocks both ways to advance the replay point. The simulation's stall lets it
pass, so that random runs keep reaching a confirmed copy without replication.

## A second hole, found while writing the rule down

Any reply to a fetch advanced the replay point to the position that the fetch had named, also an empty reply from a sealed primary. A standby that had sealed the witnesses,
restarted, and then heard from the cut-off primary got an empty ledger. A reply now counts only for the chunks that it carries.

That alone would never end the unconfirmed state under load: each confirmation covers a position that replication has already passed. So the fetcher remembers where its unbroken run of
replies began. Once the replay point reaches that position, it follows the replies again, and the journal's metadata is cleared.

## The count

The standby reports its payouts up to the replay point. While its state is beyond that point, it cannot read the number from the state, and summing 500,000 rows for each report is too slow.
Keeping it in memory would report 0 after a restart, and so every payout as at risk. The number is stored beside the replay point instead. It is a lower bound, so
`payouts_at_risk` errs upward, for the round trip that a confirmation takes.

## Checks

The simulation's model of copied chunks took every position before a fetch as delivered. It now tracks the delivered ranges, and checks that each confirmation answers a report that
was sent before the confirming epoch was sealed.
