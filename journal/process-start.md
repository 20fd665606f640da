# The cost of starting a process

## Problem

A local cluster starts 16 to 220 JVMs at once. Each used 8 to 9 CPU-seconds in its first 20 s, and then under 0.1 cores.
Half of that was the JIT compilers, and most of the rest class loading.

## Measurements

One follower joined a running cluster. The figures are its CPU time until 4 s after it had started, in three alternating
runs, on a 32-vCPU machine with a load average of about 65.

| Options | CPU-seconds | RSS, MiB |
|---|---|---|
| Default | 5.8, 6.3, 6.0 | 148 |
| AOT cache (53 MiB), trained on the same process | 4.3, 4.0, 3.9 | 155 |
| C1 only (`-XX:TieredStopAtLevel=1`) | 3.5, 3.2, 3.9 | 127 |
| Both | 2.2, 2.0, 2.1 | 131 |

A class-loading log showed that Netty loads Bouncy Castle to parse a key file whenever it is on the class path: about 800
classes from a signed jar. Keys are now parsed with the JDK. One run before that change took 6.3 CPU-seconds and 163 MiB,
so it saved about 15 MiB, and less CPU time than we had expected.

## Decision

Servers keep C2, because their steady state matters more than their start. Short tests use C1 only.

There is no AOT cache. It saves 2 CPU-seconds for each process, but is tied to the exact jars and JDK, so each build
would need a training run of a live cluster. That costs more than a small cluster gains. Where the same build starts many
processes, run one with `PAYOUTDB_JAVA_OPTIONS=-XX:AOTCacheOutput=FILE`, stop it, and give the others `-XX:AOTCache=FILE`.
