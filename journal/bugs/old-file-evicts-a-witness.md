# A primary with an old topology file evicted the witness in use

**Found by** a model, reviewing the [witness membership](../witness-membership.md) on real processes.

**Symptom.** A node missed the file with a moved witness, and the primary role returned to it. After east's loss, the west node had the current file and was never promoted. The remedy in `status` said to stop the old
witness, which was the only one that a seal could use. No data was lost.

**Cause.** A primary registered whichever process answered on a link, so one node's file decided the membership.

**Fix.** A readmitted witness that learns of a membership without it calls itself replaced until it restarts, and no primary registers it. A witness under another name displaces a member only once that member's name is no longer in force.
The stale primary commits on the other two, and the successor stays a member. The remedy no longer says to stop a witness.

**Cost.** A move that is rolled back needs a restart of the old witness. A renamed witness is used only after the other two have committed its name.

**Tests.** `WitnessReplacementTest.keepsTheReplacementInUseWhileAPrimaryHasTheOldFile` and `keepsTheNameInEffectAlthoughTheReplacedWitnessHasRestarted`.
