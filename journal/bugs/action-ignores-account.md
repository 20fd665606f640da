# A cancellation ignored a wrong `account_id`

**Found by** a model, testing the router.

**Symptom.** A cancellation with a key and another worker's account cancelled the key's payout, if both accounts were on one shard or the request had a session token. Otherwise it got 404.
Resolutions and settlements shared the code.

**Cause.** The account only chose the shard, and a lookup overwrote it.

**Fix.** The router sends each action's account along, and the primary answers `not_found` if the payout has another.

**Cost.** None.

**Test.** `RouterRequestTest.cancelsNoPayoutOfAnotherAccount`.
