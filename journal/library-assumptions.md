# Library assumptions and a safety review

The simulation replaces the network, the disk, ZooKeeper, RocksDB and the HTTP client with models. It cannot show that a
model is wrong, or that a message outgrows its limit. So the code was read against the libraries' sources, and along
every path on which a payout can be sent twice, lost or shown wrongly.

## Assumptions

| Assumption | Source opened | Verdict |
|---|---|---|
| A ZooKeeper write whose connection is lost may or may not have happened, and the client does not repeat it. | 3.9.6, `ClientCnxn.conLossPacket` | Holds. The request fails with `CONNECTIONLOSS`. `takeEpoch` starts again from its read, and recognizes its own write by the candidacy ID. |
| Session expiry changes no stored value. | The same method, and `LocalSessions` | Holds. Every znode is persistent, and a broken session is replaced. |
| ZooKeeper fsyncs a transaction. | `FileTxnLog.commit` | Holds: `forceSync` is on by default. See open finding 1 for the directory. |
| ZooKeeper does not fsync a periodic snapshot. | `ZooKeeperServer.takeSnapshot` | Holds, so `DurableSnapshotLog` is needed. |
| RocksDB without its WAL loses only unflushed writes, and a flush is atomic. | 11.8.1, the Javadoc of `setDisableWAL` and `setAtomicFlush` | Consistent. The C++ source was not opened. The log is trimmed only up to an explicit flush, and the applied position is in the same batch as its rows. |
| A RocksDB snapshot is never used after its database closes. | `RocksKeyValueStore` only | Holds: closing releases the snapshots under the exclusive lock. |
| A Netty timer that a task sets runs after the next poll. | 4.2.21, `SingleThreadIoEventLoop.run`. `runAllTasks` only in excerpts of older releases, because the sources of `netty-common` were not available. | Consistent. One round of tasks may take up to 1 s, so long work must yield through a timer and not through `execute`. `StateMachine` does. |
| Netty does not bound a channel's unsent bytes. | `ChannelOutboundBuffer` | Holds: the high water mark only sets a flag. `Connection` counts and drops by itself. |
| Vert.x never repeats a request, except to follow a redirect. | 5.2.3, `HttpClientRequestImpl`, and a search of `http.impl` for retries | Holds. Redirects are off. |
| A stale provider connection cannot cause a second send. | Vert.x's HTTP/1 client connection, and `HttpBankProvider.exchange` | Holds. Every failure after `request.end` counts as unknown. The cost is an uncertain payout. |
| Vert.x does not bound a response body. | `HttpEventHandler.handleChunk` | True, and the code had not allowed for it: finding 3. |
| A retry by the JDK's client is harmless. | JDK 25, `MultiExchange` | Holds. After an expired connection it repeats only GET and HEAD by default. Gateways do not use it, and every payout of the SDK has a key. |
| `force(false)` persists data and size, and a new name needs an fsync of its directory. | `ChannelFile`, `Directories` and `FileDisk` only | Consistent with fdatasync(2), from memory. A failed fsync stops the process, and is not retried. |

## Findings that are fixed

| | Fault | Fix | Test |
|---|---|---|---|
| 1 | **A wage could be paid twice through a chain of replacements.** B replaces A, and C replaces B. If A's late receipt came before C was committed, or while C was in a batch that was then abandoned, C was sent. Only the direct original was checked. | Admission, application and release check the whole chain. | `ReplacementChainTest` |
| 2 | **A wage could be paid twice after a forced failover.** If A's cancellation and its paid replacement were both in the unknown range, the replacement was reconstructed, and A looked unsent. | The replacement's receipt raises a contradiction, which makes A uncertain. | `ForcedFailoverTest` |
| 3 | **A page of the receipt log could exceed the message limit.** 4,500 receipts of 7.8 kB made 35.0 MB, and the limit is 33.6 MB. The page is then dropped, so a forced failover could never be signed off. By calculation, eight cached pages of 80 MB also come close to a gateway's whole heap. | A page above 12 MiB is aborted, and read again with 1,000 receipts. Always reading 1,000 would take ten times the requests. | `HttpBankProviderTest` |
| 4 | **A 413 did not halve the request size if the provider stated one.** Under a byte limit, every large request would have left its payouts uncertain. | The stated and the inferred size are separate, and the lower applies. | `HttpBankProviderTest` |
| 5 | A listing of 2,000 resolved payouts could reach about 41 MB, by calculation. | A page closes at 8 MiB. | None |

Other messages fit, by calculation with payouts of 8,192 bytes: a handover 17 MB, a write reply 21 MB, a page of bodies
from the state 17 MB, and a receipt lookup 10 MB.

## Findings that are open

1. ZooKeeper does not fsync the directory of a new transaction log. On a file system that does not persist a new name
   with the file's fsync, a power loss can roll a member back. That is an old disk, which the witnesses' promises cover.
2. A primary verifies a page of up to 10,000 receipts, and reads a claim scan's page of up to 20,000 entries, in one
   task. With a cold cache and 150 µs for each read, that exceeds the failure timeout. It would cost a failover, and no
   wrong answer. It was not measured.
3. One receipt that fails validation fails its whole page, each time. Scans then never finish, which blocks the sign-off
   of a forced failover. Skipping it would discard evidence.
4. If a forced failover loses a cancelled payout altogether, its paid replacement does not stop a client from
   submitting the original again.
