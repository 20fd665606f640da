# One health assessment

## The problem

`status`, the console and the alert rules of 0.3.0 each had their own rules, over the shards' statuses alone. Checks by models
found that they reported no problem with 739,715 payouts missing on a restarted standby, without a coordinator quorum, and while
full witnesses refused every write. There were two causes: an unknown value counted as 0, and only primaries were asked.

## Where it is made

| Option | Result |
|---|---|
| Keep three sets of rules, and correct each | Rejected. They had drifted apart within one release. |
| A coordinator collects the reports | Rejected. The assessment is needed most when the coordinators have no quorum. |
| Prometheus is the source | Rejected. `status` must work without it, and a label cannot carry a message. |
| Processes push to the routers | Impossible: routers accept no cluster connections. |
| Conditions in `NodeStatus` | Rejected. It covers only nodes, and each of a router's event loops polls it twice a second. |
| **One event loop of each router polls every process** | Chosen |

A process registers a function that derives its conditions from present state, so no alarm outlives its cause. The transport
answers the query, so the simulation has no further messages. A request starts a new round instead of reading a cache. Otherwise
`status` after an action would show the state before it.

## Cost

The first version kept each process's configuration with its report, and sent the router's own in every round. Protobuf's
`toBuilder` copies a map, which was assumed to be shared, so every round would have copied every field of every process. Now
only hashes travel while all agree. In `ProcessPollerTest`, with 203 processes of 1,500 fields each, a round is 11,108 bytes of
envelopes in both directions together. The CPU time of a round on 40 real shards was not measured.

## Rules that were not obvious

- **A rule for the symptom.** `payments_stalled` needs no known cause. A timeout of 30 s for each shard would be wrong under a bank
  quota of 1,000 requests an hour, where 40 shards take turns. So it is 5 minutes while any shard makes progress.
- **A router cannot tell its own isolation from an outage.** It assumes isolation when it reaches no other site, because the
  alternative is the loss of two sites. A follower's freshness proof shows that a primary is alive.
- **A site that runs and is declared lost is critical.** As a warning it would make the failback loop of the 0.3.0 runbook endless.
- **Declined payouts are a note with a ticket.** Every real payroll has some, and a warning that is always present is ignored.
- **`latest`.** Epochs order one shard, and nothing but clocks orders two. An action is refused while any other incident is open.
  `show` and `export` still choose between shards by the clocks, say so, and refuse if the choice is dated in the future.

## Lists across a forced failover

A cursor with the epoch would have ended lists at every ordinary failover. Instead a cursor has the record that the primary had
applied at the first page, and the primary checks it as a session token. That needed no new rule in the node.

## The console

A table refreshes by reading again from its start, and waits four times as long as that took. Keeping a cursor for each screen would be
cheaper on deep pages, but would miss rows that enter a filtered list before it. On a phone, tables that scroll sideways hid the
buttons, so each row becomes a list of labelled cells.
