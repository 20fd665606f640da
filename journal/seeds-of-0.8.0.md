# The simulation's seeds after the fixes of 0.8.0

The fixes changed the protocol, so every seed takes another path than in 0.7.0. A model traced these on `d3b25237`.

| Seeds | Check | Cause | Decision |
|---|---|---|---|
| 1565, 1879, 2519, 2631, 2994, 3507 | `false-conflict` | An epoch that starts with an empty witness may have lost orders. Its home shard then holds runs without a date too, and reserves their keys. The check expected that only after a forced ledger. | The check was wrong. It now needs a ledger that only an operator may sign off, and only on the employer's home shard. |
| 202859 | `replica-behind`, was `no-progress` | Three nodes copy one node's files in pages of 236 bytes. The first needs 98 s for 832 KB. | The known slowness. It stays open. |
| 113506 | `shard-does-not-pay`, was `shard-refuses-writes` | After a restore and restarts, shard 0 reads the bank's log more than once, at 17 s a read. It accepts the probe after 52 s of the 60, and is still reading the log after its resume when the time ends. | The known slowness. It stays open. |
| 201173 | Passes, was `switchover-with-gap` | The seed takes another path. | Nothing was fixed, so the issue is now listed without a test. |

The change of the check alters no message and no random draw.
