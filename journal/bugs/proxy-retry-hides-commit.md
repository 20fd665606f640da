# A proxy that repeats a POST can hide a commit

**Found by** a model, testing the SDK through faulty proxies.

**Symptom.** One router committed a payout, and its reply was lost. The proxy repeated the request on a second router, which refused the credential. The SDK reported `NOT_COMMITTED`, and the bank paid.

**Cause.** An outcome describes one attempt, and the second reply has the request's ID.

**Why it has no fix.** The second router cannot know of the first attempt: it has refused the request before reading any shard, and the first may still be on its way. The SDK sees one request and one authentic reply, exactly as without the repetition.
Reporting every refusal as unknown would remove the outcome's meaning. Sending the same key again stays safe. The manual now states that a proxy must not repeat a POST.
