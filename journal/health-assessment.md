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

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### How a router assesses the cluster

Every 2 s, and for each `GET /v1/health`, the router asks every process for its conditions and every primary for its
counts. Concurrent requests share one round. Routers accept no connections from each other, so coordinators and gateways
pass on their reports. Two routers disagree only if they reach different processes.

### Conditions

A condition has a stable code, subjects, a message and a remedy. `status --json` shows the codes, and the
runbook says what to do. The codes for the bank, its receipt log and
stored data are described with those subjects. These concern shards, processes and configuration:

| Code | Holds when |
|---|---|
| `no_primary`, `primary_unconfirmed` | No primary answers, or its witnesses do not confirm it within 1.5 s |
| `primary_unreachable` | Followers hear the primary, and this router does not |
| `primary_relayed` | This router reaches the primary only through a gateway |
| `router_isolated`, `shard_unknown` | This router reaches no other site. Ask another router before you act. |
| `primary_degraded`, `node_quarantined`, `process_slow`, `disk_slow`, `link_slow`, `link_cut` | A process is slow or partly cut off |
| `no_witness_quorum`, `witnesses_full`, `commits_stalled`, `history_incomplete`, `restore_check_pending`, `primary_overloaded` | The primary refuses writes. A refused write has the same cause in its `detail`. |
| `awaiting_sign_off`, `reconciling`, `outbox_paused`, `no_gateway` | The shard accepts payouts, and sends none |
| `bank_unsupported` | The bank lacks the evidence that a restore needs, so nothing is sent |
| `bank_identity_mismatch` | The server at the bank's URL fails to prove that it is the known bank account |
| `pay_runs_incomplete` | A held run was released more than a minute ago, and its client has not submitted all its rows. |
| `pay_runs_overdue`, `releases_delayed` | A held run is past its release time. It lacks its approval, or the home shard has not released it for a minute. |
| `rejected_payouts` | Pending payouts were in a request that the bank rejected |
| `refusals_unconfirmed` | After a restore, refused payouts wait for an operator's confirmation |
| `payments_stalled` | Payouts could be sent, and none was settled for 30 s, or for 5 minutes while other shards make progress |
| `uncertain_payouts`, `unresolved_payouts`, `receipt_conflict`, `unpaid_payouts` | Such payouts exist |
| `settlement_overdue` | The bank has accepted a payout, and has reported no result within `settlement_timeout_ms` |
| `receipts_missing` | The bank does not show a receipt that it has issued, and no operator has accepted that |
| `no_standby`, `standby_lagging`, `standby_lag_unknown`, `replica_lagging` | No standby answers outside the primary's site, or a follower's lag is above 10 s or unknown |
| `primary_outside_preferred_site`, `primary_pinned` | The role has not yet returned, or an operator prevents that |
| `witness_not_serving`, `witness_not_readmitted`, `gateway_not_pulling` | The process runs, and a primary cannot use it |
| `gateway_impaired` | A gateway is slow or partly cut off, so primaries prefer another |
| `witness_not_in_use` | A primary reaches a replaced witness, or one whose name is not in force, and commits on the other two. |
| `witness_awaits_peer` | A starting witness cannot serve until a named witness answers, or that one's site is declared lost. |
| `witness_disks_full` | Sending waits, because the witnesses have used half of their reserve. |
| `failover_awaits_witness_space` | A failover needs a witness whose disk is full, and none of its records may be discarded. |
| `salvage_running`, `salvaged_payouts` | The shard is reading a returned witness or node; it lacks payouts that were found there. |
| `witness_filling` | A witness is 50% full. It is critical from 80%. |
| `process_unreachable` | A process has not answered for 1.5 s, or another router has not reported for 7 s |
| `disk_stalled` | No fsync of the process has succeeded for 10 s. It then counts as no standby and no voting coordinator. |
| `coordinator_without_quorum` | A coordinator runs and is in no quorum, also while it waits for its peers after a start. A single election of under 3 s is not reported. |
| `coordinators_formatted_twice` | A formatted coordinator waits, because it and another would form a quorum without the data of the third. |
| `no_coordinator_quorum` | Fewer than two coordinators report a quorum |
| `site_declaration_unconfirmed` | A declaration is not in force, because a restarted coordinator cannot rule out its withdrawal. |
| `site_declared_lost` | A site is declared lost. It is critical while all its nodes run. |
| `version_differs`, `configuration_differs`, `clock_differs` | A process differs from most others |
| `upgrade_not_finalized`, `version_refused` | Every process supports a newer cluster version; a process is refused, because it uses another one. |
| `shared_machine` | Two sites, or two witnesses of a group, are on one machine. Processes on loopback are exempt. |
| `topology_rejected`, `provider_rejected`, `secrets_rejected`, `zookeeper_secrets_rejected` | A process cannot use a changed file, and keeps the previous content. |
| `restart_pending`, `secrets_restart_pending` | A change applies only when the process restarts. |
| `process_not_reached` | A process runs, but no router has reached it. Its address is probably wrong. |
| `names_unresolved` | Host names of the topology no longer resolve, and their last addresses are in use. |
| `configuration_not_agreed` | A new shard's witnesses have different files, so it accepts nothing yet. |
| `configuration_unconfirmed` | After a forced failover or a restore, a value waits for an operator. |
| `provider_change_pending` | The witnesses name a new provider, and no gateway is ready for it. |
| `provider_retired` | Nothing is paid, because a restore or a forced failover has left a retired bank in force. |
| `provider_not_configured` | No gateway has the provider in force, or an earlier one whose receipts are needed. |

### Alerts

`alerts.yml` pages for a critical condition that lasts a minute, and opens a ticket for
a warning that lasts 5 minutes. A slow process or a cut link opens a ticket at once. Uncertain payouts page only after 5 minutes, because most settle by themselves. A paused outbox or a
site that is declared lost opens a ticket after 30 minutes. Scrape every router.

| Metric of a router | Value |
|---|---|
| `payoutdb_health_status` | 0 for ok, 1 for a warning, 2 for critical. Its absence pages. |
| `payoutdb_health_condition` | 1 for each `code`, `level` and `subject` that holds |
| `payoutdb_health_owed_payouts`, `payoutdb_health_owed_amount` | By `state`. NaN while a shard is unavailable. |

Every process has `payoutdb_build_info` with its version, and `payoutdb_certificate_expiry_time_seconds` for each
certificate of its own that it has loaded, including ZooKeeper's and the client certificate for the bank, and for the cluster's authorities. An expiry is a warning 21 days ahead, and critical 3 days ahead. Each metric's help text
says what it measures.

### Console

Open any router's address in a browser, also on a phone, and sign in with an operator, auditor or approver token. An auditor can
only look. An approver sees only its employer's pay runs, and can approve them. Tables refresh by themselves, and the URL keeps their filters.

| Page | Shows | An operator can |
|---|---|---|
| Payday | The conditions, the day's progress against a cut-off, and the runs that await approval, are not fully paid or are scheduled | Review and approve a run, and set the cut-off for this browser |
| Overview | The conditions, what is owed, the shards and their lag | Pause, resume after seeing every open pause, switch over, pin and unpin |
| Incidents | The ledgers of one event, the next steps, the entries, their pay runs, waived sources and salvaged payouts | Confirm a fence, settle contradictions, sign off and dismiss salvaged payouts |
| Uncertain, Owed, Rejected, Search | Payouts with their evidence and history | Resolve, stop, reissue and write off |
| Receipts | Receipts that contradict a payout, that no payout explains, or that the bank's log lacks | Settle or accept them |
| Pay runs | The runs, whether one is fully paid, and what its cancellation reached | Cancel it |
| Cluster | The sites, and each process with its version | Declare a site lost or restored |
| Action log | Who did what, and why | |

If its router has not answered for 5 s, the page turns grey and links to the other routers. A link has the host of that
router's `api_address`, or else the first of its `certificate_hosts`.
