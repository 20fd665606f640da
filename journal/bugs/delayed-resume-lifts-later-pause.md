# A delayed resume lifted a later pause

**Found by** a model, testing the operator's commands.

**Symptom.** `outbox resume` waited 8 s at a stopped router. Another operator's pause was acknowledged through the other router. The command
then read that pause's version and lifted it, and 100 of 100 held payouts were sent. The `site` commands had the same defect, also during their prompt.

**Cause.** The version proved what the command had read, and not what its operator knew. A version was also only a log position, which a forced
failover or a restore reuses, so an old resume could match the pause that a sign-off adds.

**Fix.** The read returns a lower bound of the version's age. The SDK uses the version only if that age exceeds its own time since the call,
or since the start of `bin/payoutdb`. (The first fix counted from the JVM's start, and so lifted a pause that came while the script was building the program.) A version includes the epoch. [The design](../delayed-operator-requests.md#the-age-of-a-version) has the options.

**Cost.** A pause, a sign-off and a site's declaration or withdrawal are answered 200 ms later, although they take effect at once. A resume is refused,
and must be repeated, if the primary's process started after it. Versions that were read before the upgrade no longer match.

**Tests.** `PayoutdbClientTest.sendsNoResumeForAPauseThatFollowsTheDecision` and `reversesNoDeclarationOrWithdrawalThatFollowsTheDecision`,
the tests of ages in `OperatorRequestTest`, `OperatorActionsTest`, and `LauncherIT.liftsNoPauseThatTakesEffectBeforeTheJvmStarts`.
