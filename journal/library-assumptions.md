# Library assumptions and a safety review

The simulation replaces the network, the disk, ZooKeeper, RocksDB and the HTTP client with models. It cannot show that a
model is wrong, or that a message outgrows its limit. So an AI model read the code against the libraries' sources, and along
every path on which a payout can be sent twice, lost or shown wrongly.

## Assumptions

| Assumption | Source opened | Verdict |
|---|---|---|
| A ZooKeeper write whose connection is lost may or may not have happened, and the client does not repeat it. | 3.9.6, `ClientCnxn.conLossPacket` | Holds. The request fails with `CONNECTIONLOSS`. `takeEpoch` starts again from its read, and recognizes its own write by the candidacy ID. |
| Session expiry changes no stored value. | The same method, and `LocalSessions` | Holds. Every znode is persistent, and a broken session is replaced. |
| What ZooKeeper acknowledges survives a power loss. | `FileTxnLog.append` and `commit`, `AtomicFileOutputStream.close` | **Did not hold.** The contents are fsynced, but not the directory of a new transaction log or of a renamed epoch file: finding 6. A truncation is not fsynced either, which can only bring back proposals that the next leader truncates again. |
| ZooKeeper does not fsync a periodic snapshot. | `ZooKeeperServer.takeSnapshot` | Holds, so `DurableTxnSnapLog` is needed. |
| RocksDB without its WAL loses only unflushed writes, and a flush is atomic. | 11.8.1, the Javadoc of `setDisableWAL` and `setAtomicFlush`, the wiki's "Atomic flush", and pull request 9338 | Consistent, provided that atomic flush is on, and it is. The C++ source was not opened. The log is trimmed only up to an explicit flush, and the applied position is in the same batch as its rows. |
| A failed read of RocksDB is an error, and not an absent row. | `jni_multiget_helpers.cc` | **Not for `multiGetAsList`,** which returns null for such a row. It is not used. |
| A RocksDB snapshot is never used after its database closes. | `RocksKeyValueStore` only | Holds: closing releases the snapshots under the exclusive lock. |
| A Netty timer that a task sets runs after the next poll. | 4.2.21, `SingleThreadIoEventLoop.run`. The bytecode of `runAllTasks(long)`, because the sources of `netty-common` were not available. | Holds: due timers are fetched once for each round. One round of tasks may take up to 1 s, so long work must yield through a timer and not through `execute`. `StateMachine` does. |
| Netty does not bound a channel's unsent bytes. | `ChannelOutboundBuffer` | Holds: the high water mark only sets a flag. `Connection` counts and drops by itself. |
| Vert.x never repeats a request, except to follow a redirect. | 5.2.3, `HttpClientRequestImpl`, and a search of `http.impl` for retries | Holds. Redirects are off. |
| A stale provider connection cannot cause a second send. | Vert.x's HTTP/1 client connection, and `ProviderExchange` | Holds. Every failure after the first byte of the body counts as unknown. The cost is an uncertain payout. |
| Vert.x does not bound a response body. | `HttpEventHandler.handleChunk` | True, and the code had not allowed for it: finding 3. |
| A retry by the JDK's client is harmless. | JDK 25, `MultiExchange` | Holds by default: after an expired connection it repeats only GET and HEAD. With `jdk.httpclient.enableAllMethodRetry`, the SDK could report `NOT_COMMITTED` after a hidden attempt, so the SDK refuses to start with that system property. Gateways do not use this client. |
| `force(false)` persists data and size, and a new name needs an fsync of its directory. | fsync(2), and the Javadoc of `FileChannel.force` | Holds for the journal. Other places renamed a file without an fsync of its directory: finding 7. A failed fsync stops the process, and is not retried. |
| `System.nanoTime` keeps running. | None: it is `CLOCK_MONOTONIC`, from memory | **Not while the host is suspended.** So the event loops [use `CLOCK_BOOTTIME`](bugs/suspended-host-answers-stale-reads.md). |

## Findings that are fixed

| | Fault | Fix | Test |
|---|---|---|---|
| 1 | **A wage could be paid twice through a chain of replacements.** B replaces A, and C replaces B. If A's late receipt came before C was committed, or while C was in a batch that was then abandoned, C was sent. Only the direct original was checked. | Admission, application and release check the whole chain. | `ReplacementChainTest` |
| 2 | **A wage could be paid twice after a forced failover.** If A's cancellation and its paid replacement were both in the unknown range, the replacement was reconstructed, and A looked unsent. | The replacement's receipt raises a contradiction, which makes A uncertain. | `ForcedFailoverTest` |
| 3 | **A page of the receipt log could exceed the message limit.** 4,500 receipts of 7.8 kB made 35.0 MB, and the limit is 33.6 MB. The page is then dropped, so a forced failover could never be signed off. By calculation, eight cached pages of 80 MB also come close to a gateway's whole heap. | A page above 12 MiB is aborted, and read again with 1,000 receipts. Always reading 1,000 would take ten times the requests. | `HttpBankProviderTest` |
| 4 | **A 413 did not halve the request size if the provider stated one.** Under a byte limit, every large request would have left its payouts uncertain. | The stated and the inferred size are separate, and the lower applies. | `HttpBankProviderTest` |
| 5 | A listing of 2,000 resolved payouts could reach about 41 MB, by calculation. | A page closes at 8 MiB. | None |
| 6 | A power loss could roll a coordinator back, on a file system that does not persist a new name with the file's fsync. | `DurableTxnSnapLog` and `EnsemblePeer` fsync the directory. | `DurableTxnSnapLogTest`; no real power loss |
| 7 | A power loss could undo a replaced file, such as the topology file. | `DurableFiles` is the one way to replace a file. | None |
| 8 | A primary verified 10,000 receipts, or read 20,000 entries of a claim scan, in one task. With a cold cache that could exceed the failure timeout. | Both run in slices. | `ForcedFailoverTest`, for the result only |
| 9 | One invalid receipt failed its whole page each time, which blocked a forced sign-off for good. | It is a contradiction, and its key is withheld. | `ForcedFailoverTest` |
| 10 | **The fix of 9 sent a payout twice if there were several shards.** An invalid receipt has no account, so only the shard of the empty account verified it. The test had one shard. | Every shard verifies it. | `ForcedFailoverTest`, with two shards |
| 11 | **A wage could be paid twice** if a forced failover lost a cancelled payout altogether, its replacement was paid, and the payroll was run again. | The replacement's receipt raises a contradiction, which withholds the original's key. | `ForcedFailoverTest` |
| 12 | **A wage could be paid twice** if a forced failover lost both cancellations of a chain A, B, C, and only C was paid. Nothing named A. | The account is withheld ([forced-failover.md](forced-failover.md)). | `ForcedFailoverTest` |
| 13 | The bank's replies to submissions and lookups, and pages of 1,000 receipts, had no size limit. | [Stated limits](../docs/adapters.md#the-http-api). | `HttpBankProviderTest` |
| 14 | A long-delayed pause or resume of the outbox undid a later one. | [delayed-operator-requests.md](delayed-operator-requests.md) | `SendingTest` |

Other messages fit, by calculation with payouts of 8,192 bytes: a handover 17 MB, a write reply 21 MB, a page of bodies
from the state 17 MB, and a receipt lookup 10 MB.

For finding 13, one fixed limit would not do. Metadata may consist of control characters, which JSON escapes as six bytes, so
1,000 valid receipts can take 49 MB. A limit that admits them exceeds a message, and a lower one fails the same page forever,
which blocks a forced sign-off. So a submission's limit follows its request, and a read that is too large is repeated in
smaller parts. Those repetitions bypass the gateway's rate limiter; a 429 restarts the read.
