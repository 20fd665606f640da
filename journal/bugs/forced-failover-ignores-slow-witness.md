# A forced failover ignored a surviving witness with a slow disk

**Found by** a model, testing forced failovers on real processes.

**Symptom.** The only surviving witness had 200 acknowledged, unsent payouts, and its fsyncs took 2 s. After the forced failover all 200 were `not_found`.

**Cause.** The candidate selected its log after a fixed 1.5 s, and a seal's reply needs an fsync.

**Fix.** The survey before the candidacy needs no fsync. The candidate waits up to 60 s for the seal of each witness that showed a longer log there.

**Cost.** If that witness dies just then, the forced failover takes 60 s longer.

**Test.** `ForcedSelectionTest.waitsForTheSealOfASurvivingWitnessWithASlowDisk`.
