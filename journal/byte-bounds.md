# Bounds in bytes

## Problem

A payout is usually a few hundred bytes, and may be 8 KiB. Draining 60,000 of the large kind exhausted the primary's heap, and
again at each restart. Many limits counted rows.

## Causes and limits

The main cause was not a queue. An apply slice was bounded by its log bytes, but a batch record names a payout in about 15
bytes, and applying it loads the whole row. One slice could therefore change far more rows than a generation holds.

| Structure | Limit |
|---|---|
| An apply slice | Ends after the chunk that reaches 2 MiB of changed rows |
| A chunk, which is applied at once | Closes at 1,000 changed payouts |
| One read-ahead | 2 MiB |
| A batch | 1 MiB of bodies |
| Queued write requests, and those that await their commit | 16 MiB each |
| A page of bodies from the state | `page_bytes` |
| An entry of a router's read cache | 1 KiB |

A larger heap was rejected, because it only moves the failure. Storing bodies apart from the rows would remove the main cause, but
adds a read to every lookup, and needs a migration of every row.

With these limits the 60,000 payouts were paid in one epoch, and no node exited.
