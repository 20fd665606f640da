# Slow imports and uploads lost their lease forever

**Found by** a model, testing the adapter `nacha`.

**Symptom.** With 75 ms for each request to S3, one rejection in a file of 100,000 entries stopped all imports. At 100 kB/s, a file of 1.4 MB was abandoned 11 times and never sent.

**Cause.** The import read every later segment of the file, and renewed the lease only for a receipt. The upload waited for its buffered bytes without renewing it.

**Fix.** An import reads only the segments of entries that change. A timer renews [the lease](../file-destinations.md#the-lease).

**Rejected.** A longer lease, which delays every takeover after a crash.

**Cost.** A hung worker is replaced after 130 s instead of 10 s.

**Tests.** `FileSenderTest.keepsTheLeaseDuringASlowRequestAndNotDuringAHungOne`.
