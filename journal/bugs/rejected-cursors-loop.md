# A bank that rejected every cursor was read without pause

**Found by** a model, reading the gateway.

**How it showed.** The scan read the first page, had its cursor rejected, and started again at once, for ever. It used the bank's quota, and never tried another gateway.

**Cause.** `restartScan` had no limit.

**Fix.** A shard's second restart within 2 s fails the read, so the shard's own retry delay applies.

**Cost.** None for a cursor that expires once.

**Test.** `ReceiptReadTest.failsAScanWhoseCursorIsRejectedAgainAfterItsRestart`.
