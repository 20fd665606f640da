# A gap in the archive passed for its end, and uploads had neither a checksum nor a timeout

**Found by** a model, comparing the adapter's assumptions with public sources.

**Symptom.** With one segment deleted, a new gateway wrote a submission into the gap, where no other gateway read it. AWS documents that a bucket with a retention period refuses an upload without a checksum. An upload that the server no longer read hung for good.

**Cause.** The first missing segment counted as the end. The client sent checksums only where its model requires them, and its timeout covered only reads.

**Fix.** When a gateway first reaches the end, it lists the archive for later segments. Uploads send `Content-MD5`. They run in a virtual thread, whose interrupt closes its socket, for at most 20 s and the time of their size at 50 kB/s.

**Rejected.** Probing later numbers, which misses a gap that is longer than the rest of the log. Another HTTP client, which is a larger dependency.

**Cost.** One listing at each start, and a second read of each upload. No real AWS bucket was tried.

**Tests.** `FileSenderTest.takesNoGapForTheEndOfTheLog`, `ArchiveContract.findsALaterObjectWithAPrefix` and `S3UploadTest`.
