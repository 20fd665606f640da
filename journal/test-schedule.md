# The schedule of the tests

## Problem

CI took 24 minutes on 32 processors, and the goal was 12, with the same seeds, timeouts and assertions. `bin/test` compiled everything twice, and then ran one
Maven build, in which each module's lint, unit tests and cluster tests waited for the previous module. Only the random seeds used every processor.

Other builds and clusters shared the machine during nearly all measurements below, at load averages from 30 to 290. So the CPU times are more reliable than the elapsed times, and even they grow when every processor is busy.

## Before

| Phase | Elapsed | Load average |
|---|---|---|
| The first build | about 0:25 | 12 |
| Lint of all modules but `simulation` | 2:45 | 12 to 70 |
| Unit tests, in four JVMs | 5:00 | 30 to 70 |
| Cluster tests of `testbed`, four at a time | 6:58 | 50 to 80 |
| Cluster tests of `cli` | Stopped after 4:30, with 10 of 19 classes done | 80 to 150 |
| Simulation | Not reached | |

## Options

| Option | Measurement | Kept |
|---|---|---|
| One build, with four threads | 0:29 and 125 CPU-seconds | Yes |
| Lint in `target/lint`, beside the simulation | It needs one or two processors, so it leaves the critical path | Yes |
| The 2,010 scripted simulation tests in one JVM with 32 threads | 0:53 and 1,040 CPU-seconds. The review had proposed 12 JVMs, each of which would compile the same code. That was not measured. | Yes |
| ParallelGC for 1,000 random seeds | 0:56 instead of 1:08 with G1, and the same 1,270 CPU-seconds | Yes |
| Also huge pages, compact headers and an 8 GiB young generation | 0:54 | No |
| Optimizing the simulation | The profile is flat. Its top method has 5%. | No |
| A class-data-sharing archive for the clusters | 63 CPU-seconds for a start instead of 86. Creating it takes 35 s beside the simulation. | Yes |
| Also `-XX:+AOTClassLinking` | 60, which is within the noise | No |
| Also `-XX:CompileThresholdScaling=5`, without relocation of the archive | 54 instead of 60 | No. The code of a failover would stay interpreted for longer, which changes what the timeouts mean. |
| The cluster tests of both modules in one pool, with one cluster for 4 processors | See below | Yes |
| One JVM for each class of unit tests | 1,270 CPU-seconds for 154 classes, of which about half may be starts and compilation | Yes. The classes cannot share a JVM concurrently, because some capture the log, and the three longest take 56 to 103 s. |
| Lint and the simulation at `nice 19` beside the cluster tests | Not tried. It would fill the idle processors, but a starved primary fails a test. | No |

[local-cluster.md](local-cluster.md) rejected the archive because one start cannot repay it. A hundred starts do.

Maven 3.8 resolves a sibling module only in a build that has compiled it, and runs dependent modules in sequence. So it cannot run two modules' tests at once on one build.
`bin/test` starts JUnit's console launcher instead, with class paths that the build writes. `mvn verify` still runs the same tests.

## The schedule

1. The build.
2. The unit tests on a quarter of the processors. Lint, the simulation and the archive run on the others, and get all when the unit tests end. Below 16 processors, the unit tests run first.
3. The cluster tests, alone. The longest classes start first, and `FalseFailoverIT`, whose pause is 350 ms short of the failure timeout, last.

## After

**The goal of 12 minutes is missed.** The first whole run, at e76f98dc with 300 random seeds, took 14:34. Another 4,700 seeds ran beside it at the lowest priority, so the machine was not idle.

| Phase | Elapsed | CPU-seconds |
|---|---|---|
| Build | 0:33 | 111 |
| Class archive | 0:34 | 26 |
| Unit tests | 3:47 | 1,400 |
| Simulation | 3:22 | 1,846 |
| Lint | 4:13 | 413 |
| Cluster tests | 9:47 | 12,955 |

A second run, with 5,000 seeds, took 19:40: 7:56 for the simulation, and 11:16 for the cluster tests. Other builds and tests ran beside parts of it.
Runs of single phases on a loaded machine had suggested 10 to 12 minutes. The cluster tests alone need 6:45 of 32 processors, and CI's 5,000 seeds about 3 minutes more.
The sum of CPU time is the limit. The next gains are fewer cluster starts, and cheaper idle clusters.

In an earlier cluster run, at a load average of 180 to 360, 18 tests failed. Most found real faults of that commit or of its tests. Three got a smaller gap than they had stalled, after heartbeats that took 0.8 s, and one switched over to a standby that had not caught up, which it now waits for.

## What went wrong

- **The first version ran no cluster test of `testbed`, and said nothing.** `grep -L` exits with 1 if no file matches, which ended the list of classes after those of `cli`. Only the total, 68 tests, showed it.
  Each phase now checks that every class is in a report.
- The summary crashed on a failure whose message had more than 100,000 escaped characters, which is a default limit of the JDK's XML parser.
- The simulation's JVM grew to 16 GiB with the default heap limit. Every test JVM now has a limit.
- I expected the cluster tests to wait most of the time. They are bound by CPU time: a cluster has 18 JVMs, and uses about one processor even when it has no work.
- A warning in `core` ended the lint of every module. After a failure, `bin/test` now compiles again without `-Werror`, to list all warnings.

## Expected failures

A test of a known issue expects an `AssertionError`, and 38 of 67 would also have passed with one from their set-up. Most of those issues are fixed now.
One design needed no edit of a test: accept only a failure whose stack frame is the test's last call. It was rejected without a trial, because `try` blocks and helpers move that call.
It would also have been wrong for the simulation, whose monitor often finds the bug before the last assertion. I had moved such a step into a set-up myself, and the test failed.
So the author marks the set-up with `runSetUp`, and `ExpectedFailureGuardTest` parses the sources to find a test without it. It cannot tell whether the guard covers the right steps.

## Processors for each cluster

Both whole runs had one cluster for each 3 processors. In the second, four further clusters were started by hand, and three tests failed; two had an unplanned failover. That margin is too small for a shared machine,
and the phase is bound by CPU time in any case. So there is now one cluster for each 4 processors. No whole run has been timed with that.

## Five processors for a cluster

With one cluster for 4 processors, the cluster phase used 23 of 32 processors on average, and all of them while clusters started. Two tests failed in one such run, and both had a race of their own:

| Test | Cause | Change |
|---|---|---|
| `BackupIT` | It counted the bank's receipts once a small run was paid. The fair outbox lets that run pass a backlog, so 22,154 of 24,003 had arrived. This cause is inferred. | It waits for the count, and still demands exactly that many. |
| `ClosedBankIT` | One shard had failed over a second time, and the fixture signs off manually. Pausing that primary gave the same state: an unsigned ledger without a blocker. | It signs off later ledgers too, unless they are forced or of a restore. A reviewing model asked to allow only automatic failovers, but a starved primary can also hand over or restart its epoch. |

A starved primary is rightly taken for dead, and few tests expect that. So there is now one cluster for 5 processors. No test's limits have changed.
