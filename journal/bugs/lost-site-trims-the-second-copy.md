# After `site declare-lost`, the witnesses trimmed what only the primary had

**Found by** a model, testing the operator's commands on real processes. It was caused by the fix of [the lagging standby](lagging-standby-fills-witnesses.md).

**Symptom.** All followers lagged, and west was declared lost while its nodes answered. The primary's machine was then lost, with about 30,000 of 35,000 acknowledged payouts.

**Cause.** A standby in a lost site no longer limited the trimming, but it stayed the standby. So the only limit was east's most advanced node, which is the primary.

**Fix.** A node in a lost site ranks last as the standby. That alone left the same loss while the primary's own replicas were briefly down, as in release 0.4.0. So the witnesses now also keep
each record until some follower outside the lost sites has it.

**Cost.** With a region lost and all other followers down, the witnesses fill and writes stop. The remedy of `witness_filling` now names the stopped nodes.

**Test.** `LostSiteTrimmingTest`.
