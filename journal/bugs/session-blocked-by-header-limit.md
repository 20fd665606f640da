# A burst of writes blocked a session behind a proxy

**Found by** a model, testing the SDK through faulty proxies.

**Symptom.** After 320 overlapping writes, every call of the session failed behind a proxy with nginx's default limit of 8 KiB for a header.

**Cause.** The SDK sent up to 12 KiB of tokens, also in the request that merges them.

**Fix.** It sends at most 6 KiB, unless two tokens alone are longer.

**Tests.** `PayoutdbClientTest.keepsItsTokenHeaderWithinAProxysUsualLimit`.
