# A return that preceded its receipt hid a lost payout

**Found by** a model, testing restores under load against a bank whose log shows receipts late.

**How it showed.** The log showed a return at once, and its receipt 70 s later, within the lag bound. The restore rebuilt no payout and withheld no account.
The paid key was not found, and `reissue` of the first payout of its chain paid the worker again. A forced failover and a start from old disks did the same.

**Cause.** A forced ledger's preview stores a return without a payout as an unexplained receipt. Any such finding marked the key as another system's,
so the scan that counts took the receipt for that system's too.

The detection of old disks had a related mistake. After a whole return, a payout no longer looked unsent, so its lagging receipt proved nothing.

**Fix.** While a forced ledger is open, only a finding that is no return marks a key as another system's. The receipt rebuilds the payout, which applies the stored return as any new payout does.
The primary then withdraws the return's alarm with a `MATCHED_RETURN` record. The return of a payout that is in no batch now disproves a seal's assumption, as its receipt would.
Only the records that the primary appends have changed, so 0.6.0 applies them to the same state.

**Failed attempts.** At first only a whole return disproved the assumption. A model that tested it hid old disks with a partial one, and a cancelled payout was paid. The amount no longer matters.
Dropping the return in a preview was not tried, because it would not cover a return that was stored before the ledger opened.

**Cost.** By reading, an undeclared system's early return under the key of an unsent payout can start a false restore after a power cut. The alarm stays for an operator to accept if the primary fails between the rebuilt payout and the withdrawal.
A key whose receipt 0.6.0 has already stored as unexplained is not rebuilt.

**Test.** `EarlyReturnTest`. The simulation's model of the log now knows that a stored whole return gives a new payout its receipt.
A model that reviewed this found it as strict as before, except that it does not compare the returned receipt's ID.
