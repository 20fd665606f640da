# A replacement that was the trial payout was sent on an old confirmation

**Found by** a model, testing the gateways.

**Symptom.** The bank deleted a return while its replacement was withheld as the trial. The replacement arrived 30 s after the last lookup.

**Cause.** The trial's second batch did not pass the check of replacements. Its read also left out the other shards.

**Fix.** It passes [the gate](../send-gate.md) again. If the gate refuses it for 15 s, another payout becomes the trial.

**Cost.** One lookup.

**Tests.** `BankLogCheckTest.looksUpTheReturnOfATrialPayoutAgainBeforeItsSend`.
