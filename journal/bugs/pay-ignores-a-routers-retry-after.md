# `pay` ignored a router's `Retry-After`

**Found by** a model, while it fixed [the same for proxies](pay-ignores-retry-after.md).

**Symptom.** A router refused a whole request with a delay of 1 to 3 s, and got the same rows again after 0.5 s.

**Cause.** `pay` makes its own retries, and the results of a bulk request do not have the delay.

**Fix.** The SDK passes the delay to `ClientOptions.setFailureListener`. `pay` begins no further pass before the latest delay has ended. If that is beyond the retry timeout, it exits with 6 at once.

**Rejected.** Delaying the URL would let one shard's refusal hold back the other shards' rows. Sleeping in each refused request would let the check of a large file outlast the retry timeout.

**Cost.** A pass can begin up to 3 s later. The rest of the present pass is not delayed, and neither is the first pass after the file's check.

**Test.** `PayRetryAfterTest.repeatsNoRowBeforeARoutersRetryAfter`.
