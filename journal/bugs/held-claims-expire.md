# The claims of a run expired while it awaited its approval

**Found by** a model, reading the design. It was reproduced in the simulation.

**Symptom.** A run awaited its approval for 40 days. The same wages were then admitted under another run ID, and a late approval would have paid both.

**Cause.** Claims expired 35 days after the planned release, whatever had become of the hold.

**Fix.** They expire 35 days after the release itself, and never while the hold is open.

**Cost.** The expiry visits each file once. A claim that outlives that visit is deleted only with the next change of its list.

**Tests.** `RepeatedWageTest.refusesTheWagesOfARunThatAwaitsItsApprovalBeyondTheRetention`.
