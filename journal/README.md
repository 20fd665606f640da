# Design journal

Each file records one design decision: the problem, the options, the measurements, and what failed. An entry describes the code
at the time of writing, and a later entry may supersede it. [`docs/`](../docs) describes the present product.
[`bugs/`](bugs) has one file for each of many fixed bugs, and [`data/`](data) has raw measurements.

Every audit, review and independent check that these files mention was done by an AI model, and not by a person.

Earlier entries use [terms that the manual has since replaced](manual.md#terms).

## Witnesses and the log

- [Witnesses: what leaves the region before an acknowledgement](witnesses.md)
- [Witness placement, against waiting for the standby](witness-placement.md)
- [What the witnesses keep](witness-contents.md)
- [Witness capacity](witness-capacity.md)
- [Witness membership](witness-membership.md)
- [Two stalls that follow a second failure](witness-stalls.md)
- [Key claim and payout: in series or overlapped](claim-overlap.md)
- [The commit rate](commit-rate.md)
- [Acknowledgement latency](acknowledgement-latency.md)
- [The rate of replication](catch-up-pacing.md)
- [The second replication path](second-replication-path.md)
- [What counts as received](received-records.md)

## Failover

- [The catch-up, the replay point and the range ledger](catch-up.md)
- [The copy of a gap](gap-copy.md)
- [A failover without the timeout](exit-verdict.md)
- [The failure timeout, against false failovers](failure-timeout.md)
- [From death to paying again](failover-speed.md)
- [The steps of a failover on real processes](failover-timeline.md)
- [Failovers after a failover](repeated-failovers.md)
- [Applying a gap at the speed of memory](apply-cache-misses.md)
- [Compiling a standby's code before its gap](apply-warm-up.md)
- [Warm code for a standby](class-archive.md)
- [Switchovers that nobody notices](switchover.md)
- [Degraded primaries](degraded-primaries.md)
- [One admission check with typed blockers](admission-blockers.md)
- [A gap without a full collection](failover-pauses.md)

## Lost data

- [Restores, declared and undeclared](restores.md)
- [One shard's rollback is evidence for the others](rollback-across-shards.md)
- [Forced failover: writes in flight, invalid receipts and the claim rebuild](forced-failover.md)
- [Waivers: no timeout stands in for a source](waivers.md)
- [Salvage: the payouts of a process that returns](salvage.md)
- [Epoch IDs, and one comparison of histories](epoch-ids.md)
- [History IDs](history-ids.md)
- [Origin tags](origin-tags.md)
- [What an untagged receipt cannot decide](untagged-receipts.md)
- [Corrections after a restore or a forced failover](corrections-after-a-loss.md)
- [A backup's default rate](backup-rate.md)

## The bank

- [Gateway sending](gateway-sending.md)
- [Which gateway sends](gateway-selection.md)
- [A sending gateway's CPU time and capacity](gateway-cost.md)
- [Batch size and send timing, against a gateway's crash](send-timing.md)
- [Write grants](write-grants.md)
- [Uncertain payouts](uncertain-payouts.md)
- [A fair outbox](fair-outbox.md)
- [Dead provider connections](provider-connections.md)
- [Banks that fail, refuse and rewrite](real-banks.md)
- [The bank's receipt log as evidence](bank-evidence.md)
- [The bank proves its identity](bank-identity.md)
- [Checking the bank's log](bank-log-checks.md)
- [Reading the bank's log after an outage](bank-outages.md)
- [One definition of an outage, for every shard](outage-definition.md)
- [One gate before every send](send-gate.md)
- [When a missing receipt proves something](receipt-lag.md)
- [Refused requests](refused-requests.md)
- [Rejected payouts stay pending](rejections.md)
- [Deleted returns](deleted-returns.md)
- [Receipts without the employer's prefix](unprefixed-receipts.md)
- [A bank that settles later](later-settlement.md)
- [Paying by ACH file](file-rail.md)
- [The reports of an ACH bank](bank-reports.md)
- [Where an ACH file goes](file-destinations.md)
- [Reading the bank's log at ten times the load](scan-fingerprints.md)
- [Reading the bank's log faster than its cursors allow](log-read-ahead.md)
- [The audit reads through the adapter](audit-through-adapter.md)
- [Reading the bank's whole log once](whole-log-reads.md)

## Payouts and payrolls

- [One lifecycle for a payout](payout-lifecycle.md)
- [The bank's result, an operator's record, and what is owed](payout-results.md)
- [Refusing input that would pay wrongly](input-rules.md)
- [Pay runs, manifests and the change feed](pay-runs.md)
- [Admitting a payroll file on the server](pay-files.md)
- [Comparing every wage with every other](comparison-by-account.md)
- [An admitted file is a payable file](payable-files.md)
- [The cost of a payout in a pay run](pay-run-cost.md)
- [Whether a cancelled run is corrected](corrected-files.md)
- [Holding a pay run for its date and its approval](holds.md)
- [Employers](employers.md)
- [A file reader that proceeds only on what it understands](strict-file-reader.md)
- [`pay` only reads and uploads](thin-pay-client.md)

## Routers and clients

- [The HTTP API and the console](http-api.md)
- [The SDK and the client commands](client-tools.md)
- [The console shows what the API decides](console-rules.md)
- [Read routing](read-routing.md)
- [Batching reads](read-batching.md)
- [The changed-key stream and the router cache](changed-key-stream.md)
- [Reads during a failover](held-reads.md)
- [Pauses that stop the monotonic clock](hidden-pauses.md)
- [Writes to primaries that are remote, cut off or down](write-relays.md)
- [Fewer messages and wake-ups between routers and nodes](router-wake-ups.md)
- [JSON without a parser or a generator, for the ordinary case](plain-json.md)
- [A router's first requests](warm-up.md)
- [Time ranges and rare states](time-ranges.md)
- [Writes far above a primary's rate](write-overload.md)

## Storage

- [Log storage](log-storage.md)
- [Damage in a journal](journal-damage.md)
- [Shard state: few writes for each payout](shard-state.md)
- [Applying a payout without messages](flat-rows.md)
- [Payouts that stay serialized](encoded-payouts.md)
- [The state's cost: a row cache in front of RocksDB](row-cache.md)
- [Row files: accounts, claims and payouts outside RocksDB](row-files.md)
- [A damaged row of a log](row-log-parity.md)
- [The cache misses of a looked-up row](batched-lookups.md)
- [A shard with five years of payouts, in 512 MiB](large-shard.md)
- [A large history in row files](large-history.md)
- [Snapshot transfer and state repair](snapshot-transfer.md)
- [Store verification](store-verification.md)
- [Bounds in bytes](byte-bounds.md)

## Operation

- [The embedded coordinator](coordinator.md)
- [Site declarations and token revocations](cluster-records.md)
- [Values in force](agreed-configuration.md)
- [Delayed operator requests](delayed-operator-requests.md)
- [Instructions that safety depended on](unsafe-instructions.md)
- [One health assessment](health-assessment.md)
- [Certificate revocation](certificate-revocation.md)
- [Transport between processes](transport.md)
- [Rolling upgrades](rolling-upgrades.md)
- [The cost of starting a process](process-start.md)

## Measurements

- [The baseline](baseline.md)
- [The baseline with UUID keys](uuid-baseline.md)
- [Earlier performance figures](earlier-performance.md)
- [The comparison with PostgreSQL](postgres-comparison.md)
- [CPU time of a payout and a read](cpu-per-payout.md)
- [The CPU time around the state machine](front-end-cpu.md)
- [A batched payout's CPU time in 0.3.0 and 0.4.0](batched-payout-cost.md)
- [What the fixes since 0.4.0 cost](cost-of-fixes.md)
- [What the redesigns of 0.7.0 cost](cost-of-redesigns.md)
- [Separate machines](separate-machines.md)
- [Measuring the work toward ten times the load](tenfold-load-results.md)
- [400 shards and 300 million accounts](four-hundred-shards.md)
- [A payday at full size](payday-at-full-size.md)
- [The primary's loop, and what is left of the cluster's CPU time](primary-loop.md)

## Tests and reviews

- [Deterministic simulation](simulation.md)
- [Faults on real processes](real-process-faults.md)
- [Starting and owning a local cluster](local-cluster.md)
- [The latency and fault proxy](fault-proxy.md)
- [The load generator's HTTP client](load-generator.md)
- [What a client's record shows of epoch IDs and the bank's identity](history-check-of-epochs-and-banks.md)
- [The schedule of the tests](test-schedule.md)
- [Reviews of changed tests](test-review.md)
- [Review of the tests that 0.8.0 changed](test-review-of-0.8.0.md)
- [Promise audit](promise-audit.md)
- [Design review](design-review.md)
- [Library assumptions and a safety review](library-assumptions.md)
- [Leads in payroll files, payroll commands and the SDK](leads-of-payroll-files.md)
- [Leads about the gateway and the bank's receipts](leads-of-receipts.md)
- [Limits and leads of restores](leads-of-restores.md)
- [Leads about witnesses and storage that showed no new bug](leads-of-witnesses.md)
- [Changes and fixes by release](fixes-by-release.md)
- [A shorter manual](manual.md)
- [The regression checks of 0.7.0](release-regression.md)
- [The check of the promises of 0.7.0](release-check.md)
- [What new testers found while 0.8.0 was made](new-finds-of-0.8.0.md)
- [The simulation's seeds after the fixes of 0.8.0](seeds-of-0.8.0.md)
