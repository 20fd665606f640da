# A notification of change, or a slow clock, postponed the overdue alarm

**Found by** a model, testing with a mock bank, and by the simulation's seed 204879.

**Symptom.** With a timeout of 20 s and two notifications, a payout became overdue after 50 s. In the seed, the primary's wall clock was 2,183 s behind, and so was the alarm.

**Cause.** The timeout counted from the row's last change, by the wall clock alone.

**Fix.** The first change of a submitted payout's details stores `submitted_at_ms`, so ordinary rows do not grow. The primary also samples its applied position by the monotonic clock.
A payout whose version it had applied a whole timeout ago is overdue, whatever the wall clock says.

**Cost.** One field, which 0.7.0 ignores. A new conflict still restarts the timeout, but raises its own alarm. With a slow clock, a failover restarts the monotonic count.

**Tests.** `LaterSettlementTest.countsTheSettlementTimeoutFromTheAcceptanceDespiteNotifications` and `reportsAnOverdueResultAlthoughTheWallClockWasSetBack`.
