# The router's resends starved a slow primary

**Found by** `LargePayoutIT`, on two shared cores.

**Symptom.** Up to 7,220 of 40,000 large payouts were not acknowledged. Release 0.4.0 failed again with 2,380 when I ran it on two cores of a busy machine.

**Cause.** A starved primary answers late, so the router turns to a relay, and returns when the next direct answer arrives. At each change it resent every batch in flight, of up to 1 MB
each, and restarted its resend interval at 1 s. The primary had to parse and answer every copy. In the simulation, one write was sent 18 times in 10 s.

**Fix.** A change of path resends a batch only if that path has not carried it yet. The timed resend covers the rest. The test still failed, for [further causes](large-payouts-overload-a-primary.md).

**Rejected.** Dropping duplicates at the primary. It would still have to receive and parse them.

**Cost.** If a path fails, heals, and the relay then fails too, a batch can wait for its timed resend, which takes up to 2 s.

**Test.** `RouterRequestTest.resendsNoBatchEachTimeTheRouterChangesItsPath`.
