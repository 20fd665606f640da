# `pay` ignored a proxy's `Retry-After`

**Found by** a model, testing the pay command.

**Symptom.** A proxy answered a batch with 429 and `Retry-After: 5`, and got nine more requests within those 5 s.

**Cause.** The SDK applies the delay [to its own retries](sdk-ignores-retry-after.md). `pay` turns those off, and repeats its rows every 500 ms as new requests.

**Fix.** With `ClientOptions.setEnforcesProxyDelay`, an attempt fails unsent while every URL is delayed. `pay` sets it, and uses one client for its checks and submissions.

**Rejected.** Making that the SDK's default. One reply with a long delay would block every later request of an application, a pause included.

**What remains.** The manifest and `--wait` have their own clients, which each learn of a delay from their first request. With several URLs, a delayed one is still probed once a second.
A router's own `Retry-After` was [fixed later](pay-ignores-a-routers-retry-after.md).

**Cost.** A delay beyond the retry timeout ends the command with exit code 6, even if the proxy recovers sooner.

**Test.** `PayRetryAfterTest`.
