# A forced recovery read the bank's whole log twice in a row

**Found by** the simulation, with seed 4062659 of release 0.4.0, in which a shard did not pay within 60 s.

**Symptom.** After a forced failover, the shard read two providers' logs at 10 receipts a page, and then read both again. Each pass took 22 s.

**Cause.** It was no endless loop. The first pass is a preview, which began 1.6 s before the fence was confirmed, and so could not count. It still ran to its end, after a gateway's restart had cost it a timeout of 15 s.

**Fix.** A preview is abandoned as soon as a pass that counts can begin. Continuing from the preview's cursor was rejected, because the pass that counts should not depend on pages that were read before the fence.

**Cost.** None. The timeout after a gateway's restart remains.

**Test.** `ForcedFailoverTest.abandonsThePreviewOfALongReceiptLogOnceTheFenceIsConfirmed`.
