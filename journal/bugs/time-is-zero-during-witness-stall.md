# While the witnesses stalled, the time was 0

**Found by** a model, checking histories.

**Symptom.** A run that was approved during a stall of 1.6 s was later paid twice without a finding. Valid release times got 400, as over 31 days ahead.

**Cause.** A witness that is silent for 1 s has no time, which was written as 0. The estimate clamps the node's clock to the witnesses' times, so it became 0, and the release was dated 1970.

**Fix.** `WitnessClock` remembers the last time that two witnesses had reached. During a stall, that is the lower bound, and the estimate continues from it by the monotonic clock.

**Rejected.** Keeping each silent witness's last time: a dead witness with a fast clock would then count for good, and one more wrong clock would release a run early. Refusing decisions during a stall: they wait for their commit anyway, and every caller would need a branch.

**Cost.** A median of three numbers for each reply of a witness.

**Tests.** `WitnessStallTimeTest`.
