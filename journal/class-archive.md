# Warm code for a standby

## Problem

A standby runs a primary's code for the first time in a failover. `ClassPreloader` loads its classes in advance, but cannot link a lambda, which the JVM
does only at its first use. That took 84 of the event loop's 720 ms in a crash with a gap of 50,000. An earlier spike had gained 0.24 s with the JDK's AOT cache.

The cache must never stop a start, must follow the jars and the JDK, and must need no step that an operator can forget.

## Options

Crashes with a gap of only 5,000, so that cold code is most of the time. Each list has every run, on 32 idle vCPUs, at commit 5e8f3fcb.

| Option | Seal to sign-off, ms | Death to paying again, ms | Cost |
|---|---|---|---|
| None | 299, 253 | 836, 736 | |
| An AOT cache, trained on one failover | 158, 158 | 583, 563 | A local cluster of 16 JVMs for about 45 s, for each build and each JDK |
| **A class archive from a computed list** | 196, 187, 190 | 676, 692, 683 | 6 to 10 s at the first start, and 64 MiB of disk |
| The same for every process kind, with all references and parts of the JDK and Guava linked too (a later commit) | 194, 181 | 710, 653 | 14 s, and 50 to 70 MiB more resident memory in each small process |

The trained cache is the fastest, by about 0.1 s more. It also has method profiles. But it works only with the exact JDK that trained it, so a release cannot
ship one, and a node cannot run a whole cluster on a production machine before it starts. Training in the background would leave the first standby cold until somebody restarts it.

The chosen archive needs no training. `ClassListMain` follows the constant pools from `NodeService`, and lists every class and every `invokedynamic` site. With
`-XX:+AOTClassLinking`, the JVM's dump links all of them: 2,947 of 2,947 in the first trial. It gains about 0.1 s.

`bin/payoutdb` keeps no fingerprint of the jars. It starts a JVM with the archive and `-Xshare:on -XX:+VerifySharedSpaces -version`, so that the JVM itself refuses other jars,
another JDK or damage, and then dumps a new one. Each of these JVMs has a timeout, and after any failure the node starts without an archive. `ClassPreloader` stays for that case.

An operator who wants the other 0.1 s can train a cache for their JDK, and pass it as `PAYOUTDB_JAVA_OPTIONS=-XX:AOTCache=FILE`:

```sh
bin/payoutdb bench failover --shards 1 --crash --gap 20000 --jvm-options node-0-1=-XX:AOTCacheOutput=FILE
```

That was measured only in a local cluster.

## What failed

- The guess was that routers, gateways and witnesses also lose time to cold code, and that linking more references would close the distance to the trained cache. Neither showed.
  With the large archive, a failover still loaded 12 classes and ran 84 static initializers on the standby.
- The C2 compiler takes about 2.9 s of CPU time in a failover with a gap of 500,000. With no uncommon traps and six compiler threads, that failover took 3,754 ms against 3,864 ms, in one run each,
  the second of them profiled. That is no gain.
- In its first minute, a witness spends half of its CPU time in the compilers. A node's inlining limits on witnesses, gateways and routers lowered the compilers' share of a batched
  payout from 50 to 42 µs, but the total was 259 against 246 µs, in one run each. They were not adopted.
