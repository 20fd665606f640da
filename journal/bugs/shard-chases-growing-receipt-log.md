# A shard chased the end of a growing receipt log

**Found by** the benchmark in [separate-machines.md](../separate-machines.md), where two shards began to pay 8 minutes late.

**Cause.** A shard sends nothing until it has read the bank's log to its end. The other shards lengthened the log faster than it could be read.

**Fix.** The read needs only the receipts that existed when it began, and the provider's interface cannot give that length. But the gateway knows a receipt that must follow them all:
that of any request which it sent after the scan's first read. A scan with an ID ends at the page that has this receipt, and the periodic reads go on from there.

**First attempt.** Shards read through the first gateway that pulled. If another one did the sending, the scan had no such receipt, and still needed the real end. A model's review found that.
A scan with an ID now prefers a gateway whose pulls show new answers of the bank (`FirstReadTest.endsAlthoughAnotherShardLengthensTheLogThroughAnyGateway`).

**Cost.** 4 bytes for each cached receipt.

**Test.** `ReceiptReadTest.scanEndsAlthoughTheLogGrowsFasterThanItIsRead`. The benchmark was not repeated.
