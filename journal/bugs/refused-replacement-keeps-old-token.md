# The refusal of a replacement showed a state that its token did not cover

**Found by** a model, testing sessions.

**How it showed.** A submission with `replaces` was refused, because the original was `paid`. The session's next read showed it as `pending`, from a lagging follower.

**Cause.** The router advanced the token only for results that carry a payout, and this one has the state in its text.

**Fix.** The refusal has the primary's applied point, and the router advances the token to it. The original's version would not do, because a refusal can depend on its chain or its pay run.

**Cost.** None.

**Test.** `ReadConsistencyTest.readsTheStateThatARefusedReplacementHasShown`.
