# A new node with a slow clock undercounted an outage

**Found by** a model, reading the documented assumptions. The simulation reproduced it.

**Symptom.** A node that had just started, with a clock 60 s behind, was promoted 4.5 s into an outage. It took the outage for a short one, and a manual delivery was paid twice.

**Cause.** A successor follows the old primary's clock by its chunks' timestamps. Those that it applies at its promotion are old, and show no elapsed time.

**Fix.** A node that got the signs of an outage with its first chunks, less than `min_bank_outage_ms` ago, adds that time to their age.

**Wrong guess.** We first applied this to every node that was that new. `ReceiptLagTest` then waited a lag bound after a short outage in a new cluster, whose nodes had seen it begin.

**Cost.** Such a node waits a lag bound after what may have been a short outage. Without a committed sign of an outage it has no wait.

**Tests.** `BankOutageTest.countsAnInheritedOutageInFullAlthoughTheSuccessorIsNewAndItsClockIsBehind`.
