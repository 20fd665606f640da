# A failed feed request leaked the router's buffer budget

**Found by** a model, testing the router.

**Symptom.** A feed reader kept polling with a lost token. Each reply leaked 5.8 MB of the budget, and after 92 the router refused batches and exports until its restart.

**Cause.** One shard's `token_lost` ended the exchange and released its reservation. The other shards' replies then reserved heap for their payouts, and
nothing was left to release it. One of the two ways to reserve checked for an ended exchange, and the other did not.

**Fix.** Both use `Exchange.tryReserve`, which refuses after the end. A release also clears the reserved amount, because a stream that replaced its
reservation after the end would have released it twice.

**Cost.** None.

**Test.** `ApiServerTest.keepsNoReservationThatFollowsTheReply`.
