# Design review

Models that had not written the code read it three times. Faults at the libraries' boundaries are in
[library-assumptions.md](library-assumptions.md).

| Read | Not read |
|---|---|
| The main sources of `core`, `storage`, `server`, `client` and `cli`, and most of `testbed`, with the demo | The simulation's cluster, and its models of the bank and the ensemble |
| The console's scripts, and its tests | Its style sheets |
| The simulation's runtime, audits, faults, history, workload, experiments and scripted tests | |
| `benchmarks/postgres` but for three small classes, `benchmarks/reads`, and the scripts in `tools` and `bin` | |
| Most cluster tests and larger unit tests, and every test class under 6 kB | Most fixtures |

A script looked in every test for a method without an assertion. It found two, which assert in a helper. Another found one
constant that only a test used, and a third no broken link and no unknown option in the docs. The third reading covered the export, listing,
audit, payroll, SDK and key-value code that had changed during the second.

## Defaults and guards

| Finding | Decision |
|---|---|
| With a wrong `provider.url`, the probe took a 404 or a redirect for health. The gateway pulled, and every payout became `uncertain`. | It is ready only once the provider's API has answered. |
| Settings had no ranges. A capacity of 0 made witnesses divide by zero at a reload, and 8 MiB pages of a snapshot exceeded the message limit. A provider bound below the send deadline was accepted. | Each setting has a minimum and a maximum, and the bound must exceed the deadline. |
| Settling a ledger's contradictions also accepted those that arrived after the operator had looked. | The request carries the count that was reviewed, and only that many are settled. A 409 on a mismatch was rejected: during a scan, the count can grow faster than an operator repeats the request. |
| The gateway's rows and the topology file had no format version. | Both have one. An absent version of the topology file is 1, so that a handwritten file stays short. |
| Formatting a replacement disk makes it look like a member of a new cluster. | No guard. Asking the peers would race with the first start of a new cluster. |
| `sdk.md` only warned of a JDK property with which a committed payout could be reported as not committed. | The SDK refuses to start with it. |
| `deployment.md` said that settings need a restart, and `reads.md` that they do not. Each process reads most of them from its own copy of the topology. A node with a lower `send_deadline_ms` than a gateway's would report a promotion too early. | The docs name the settings that need a restart, and the order in which to change that one. The default is the same everywhere. |
| `pay` strips spaces around a key, and the HTTP API keeps them. | Kept. Spreadsheets add spaces, and a payroll that gains one between two runs would otherwise be paid twice. |
| `ledger sign-off latest` may meet a newer incident than the one that was shown. | Kept. Blockers still apply, and `ledger show` prints the command with the incident's ID. |
| The exports took a session token, as `openapi.yaml` says, and never checked it. A session with a lost token got a file instead of `token_lost`. | They check it, as the lists do. |
| `credential revoke` stopped at the first unreadable file, so the routers after it kept the credential. | It tries every file, and then fails with the names of the others. |
| The console named a command for withholding keys and releasing accounts, and no tool showed afterwards which keys were withheld. | A dialog does both, and the action logs list them. It needs keys or an explicit "none" before it releases an account, and refuses keys while a shard's ledgers are missing. A line with outer spaces is withheld in both forms: the API allows such a key, pasting adds spaces, and one key too many only makes a payout uncertain. |
| The experiments' latencies covered only acknowledged payouts, and three printed no count, so lost requests would have improved them. | Each prints acknowledged and offered counts. At seed 0 none was lost. |
| A payroll whose names change from composed to decomposed Unicode conflicts with its first run. | Kept. It pays nothing twice, and normalizing now would change the content of rows that earlier releases committed. |

## Structure

| Finding | Decision |
|---|---|
| `coordinator` and `gateway` mixed protocol code with adapters. | The adapters have their own packages, and the HTTP adapter is split into client, exchange, probe and limits. |
| Credentials were part of `api`, although the CLI and the testbed write them. | They moved to `security`. |
| Five copies of "write, then rename". | `DurableFiles`. |
| Only the order of the modules and the absence of cycles were tested. | `ArchitectureTest` also checks the order of a node's packages, and that the kinds of process are independent. Each rule failed on a planted dependency. |
| `api` was a large flat package. | It is split, without cycles, into `api.http` (request handling), `api.payouts` (clients' endpoints) and `api.operator`. The cost is about 160 more public declarations. |
| `router` is a large flat package. | Kept. Its reads and writes share the counters of `NodeState`, which a split would make public. |
| Three tests of the commands each had their own runner, and two tests of the state their own record builders. | `AbstractCommandTest`, `CommandRun` and `TestRecords`. |
| The API tests repeated half of the short-run settings, and so lacked the longer failure timeout on a small machine. | They use all of them. |
| The docs and the schemas called 0.1.0 an earlier release, and the build was 0.1.0. | The build is 0.2.0, with its own data directories for `CompatibilityIT`. |
| `-Dit.test=HttpApiIT` passes without running a test, because all of them are nested. | `contributing.md` gives the wildcard. A build without a filter runs all 33. |

## Repetition that stays

A search for similar code listed 294 pairs. 279 only had the same shape, such as lists of fields, options and messages.

| Repetition | Reason |
|---|---|
| The history checker and the SDK each have their own model of the API, and their own TLS setup. | The checker must not share a mistake with what it checks, and the SDK depends on no module. |
| The tests of the gateway, the journal and the router each have an event loop. | One has a virtual clock, one reorders blocking tasks, and one models a network. A fourth was replaced by the real loop. |
| The CLI and the API each choose the target of a failover, and the router and the API each format a ledger ID. | A few lines each. Not merged. |

The load generator's `DeadlineCallback` also stays. Netty's pool has a timeout of its own, but it did lose an acquisition
under load, and a lost request would be missing from the history.

## Second readings of changed checks

| Change | Planted fault or comparison | Verdict |
|---|---|---|
| `8dd2844`, which excuses a truncated body | A candidate that cuts off its whole uncommitted tail, on seeds 0 to 1,199 | As strict. The same 14 seeds fail as under the original check, against 1 under `38cc4aa`. |
| `a76dfe4`, the budget of lost disks | Seeds 0 to 1,999 with and without it | As strict. They run identically, and its test fails without it. |
| `7eabfd4`, a new set-up for unequal trimming | The mutant `evidence-union` | As strict. It is caught, and the old set-up is in `WitnessRefillTest`. |
| The audit's order check | A send after a pause whose overlapping resume was refused | Weaker, also beyond the narrowed promise. The old check is restored. |
| The audit's excuse for damaged receipts | A mismatch in a ledger from before the damage | Weaker. Tightened, and now detected. |
| The audit's excuse for an absent replacement | A stored replacement that disappears | Weaker, and not needed. Removed. |
| The audit's promotion time under clock faults | A new epoch's payout that arrives 20 ms before a poll shows the promotion | Weaker by 0.14 to 0.63 s. Tightened: such a payout needs no lower bound. |
| `2e6c8bd`, which forgets a diverged node's reports | Reading only | As strict where the node's data is valid. That the primary does not count such reports is checked only by a scripted test. |

The second reading of `245a6fc` missed that the primary's base can move during a refill. The simulation found it
([witnesses.md](witnesses.md#the-heap-of-the-chunk-index)).

Two scripted tests could pass too easily, and got an assertion each: one if all 15,000 reads were refused, and one that never
looked whether a blocked ledger stayed unsigned.

## Review of 0.4.0

A model that wrote none of the release read its new protocol code, above all where two mechanisms meet, and the changes to existing fault
tests and checks. It did not read the console, the SDK, the commands, the coordinator or the health rules. A scripted simulation reproduced the first four faults
before their fixes. The fifth was found by reading.

| Fault | Decision |
|---|---|
| After an undeclared restore, a provider whose log had once been read did not block the sign-off, although the lost history had used it. A key arrived twice. | Every named provider blocks it. So after a power cut, a retired bank that no longer answers stops payments until it is removed from the files. |
| Before a restore was detected, a client replaced a payout that the lost history had already replaced. Both replacements were paid. | The rebuilt replacement stops the other. |
| After a change from a trial provider to the real one, batches were sent before its log was read. An earlier system's key arrived twice. | No batch goes to a bank whose log has never been read to its end. |
| Three adjacent payouts that the bank always rejects were resent without end. | They no longer count as an outage, and reach an operator. |
| A partial return permitted a replacement for the whole amount. | It is a conflict. |

| Check | Weakness | Decision |
|---|---|---|
| The simulated providers | The first showed the second's receipts too, so a restore that read only the first would have passed. | Each shows only its own. |
| The simulated bank | It accepted two replacements of one payout. | That is the violation `second-replacement`. |
| Old disks after an undeclared restore | They had been removed from the faults as foreign, but have the same history ID. | They are injected again. |
| The journal's flipped-bit test | It bounded only the number of offsets that cut the last write silently. | Each such offset must lie in the last write. |
| `uncertain-without-cause` | After one false refusal, it excuses every key that was ever refused in that run. | Kept. It is wider than the gateway's rule, which applies to one gateway's later refusals. |

Two recorders for one pull were reviewed by reasoning, and not modelled. A write needs the grant of each, so the attestation of either
is as safe as that of a single recorder. A wrong guess was that one rejected payout at the head of a backlog would keep the circuit
breaker open: the other 299 were paid.

## Review of the catch-up, the partial failures and the CPU work

A model that wrote none of it read the change since `1ccdbda6` as a diff. It looked first where the simulation cannot: the row cache, the copy of files,
the router's shared connections and warm-up, the exit verdict, name resolution and the JVM options. It then read the protocol code, the SDK, `audit` and `pay`.
It did not read the other commands, the console, the benchmarks, the manual or most new tests. A test failed for each fault before its fix.

| Fault | Decision |
|---|---|
| The router answered `idempotency_conflict` with an unknown outcome if a later epoch could still overturn it. The SDK takes every conflict as `not_committed`. | The router refuses that write, and the retry gets the verdict. Changing the SDK would have left the released one wrong. The simulation checks `conflict-without-verdict`. |
| A write that was in flight at a region's loss still named a dead primary for its claim, and the new primary waited 800 ms for that. The scripted test ran without delegated claims. With them, it paid 1,255 ms after the failure timeout, against its limit of 700 ms. | A primary does not ask a node in another site. The test runs both ways. |
| Through a relay, a gateway's certificate could sign off a ledger, confirm a fence, resolve a payout or start a switchover. | A relay carries only payouts, pay runs, listings, cancellations and pauses. Signing each relayed message would remove those too, and was not built. |
| A file copy that failed over 30 s after its last page could stop the node, because its directory was already staged or discarded. | A missing directory counts as empty. The test is at the store's level. |
| Seed 3041641: a deposed primary's lookup found the receipt of its successor's resend. It reported a false refusal to the gateways, which stopped resends on every shard. | A primary sends only a committed `false_refusal_version`. |

Three copies of the parsing of `process#index` became one, and one unused method was deleted. Of 120 pairs of similar code, the 45 longest were judged by their
names and kinds, and none was merged. No file was split.

| Assumption | Checked against | Result |
|---|---|---|
| A RocksDB checkpoint has the writes that bypassed its write-ahead log. | RocksDB's pull requests 13068 and 14931, and `StoreFilesTest` | Holds. The exception is a locked log, and nothing locks it. |
| Netty reports a refused connection only in a `ConnectException`'s message. | `Errors.newConnectException0` | Holds. An unreachable host is another class, and so gives no exit verdict. |
| `sun.net.inetaddr.stale.ttl` works as a system property. | The JDK's `InetAddressCachePolicy` | Holds, as the fallback of the security property. |
| The row cache cannot report a stored row as absent. | Reading | Holds, because every failure is a miss. A stale row needs one key twice in one write, which the row tables exclude. |

### Changed tests

Reading a test's diff does not show that the product has changed under it. So each of the 152 mutants ran alone, against the scripted tests that should catch it.

| Test or check | Comparison | Verdict |
|---|---|---|
| `commitsAWholeRecordWholeAfterTheSwitchIsTurnedOff`, unchanged | `whole-record-resend` survived. The change was not yet in force when the record was sent again. | Weaker. It now waits for that, and catches the mutant. |
| Delegated claims in two of each scenario's three seeds | `replay-point-durability` survived, because only some seeds reach its case. | Weaker. That test has ten seeds, and catches the mutant. |
| `installsNoSnapshotThatPrecedesADamagedAppliedChunk` damages a payout's row, not a random one | In both failing seeds the store could not be opened, and the bodies were still recovered. | As strict. The other case has its own test again. |
| A simulated crash closes its connections | All 1,191 scripted cases with silent crashes | As strict. Only the three that time the exit verdict fail. |
| `HealthIT` accepts `pending` or `uncertain` for a throttled payout | Reading. The test cannot control when the bank refuses. | Weaker. `RefusalTest` now requires `uncertain` after a written request. |
| New faults change the sequence of `ChaosIT` | One run with the earlier list of faults, and with four loops in each router | It passed. |
| `servesNoStaleCopyOfAGapAfterAPowerCutLosesItsReplacement` no longer requires that the ledger omits the payout | `stale-bodiless-log` is caught. | Weaker, and kept. A power cut can lose the replay point's advance, so a ledger can list a payout that the node had. |
| The refusal tests moved to the simulation, `tryWrite` retries an immediate refusal, and the other changes of set-up | Reading, and their mutants | As strict. |
| `ObservedLogStore` withdraws a witness's body that was credited only from its index, once it is replaced as damaged | Reading | A narrow relaxation, and kept. It has no scripted test. |
