# One payout from a clock that was ahead blocked all ACH files

**Found by** a model, testing the adapter `nacha`.

**Symptom.** A gateway whose clock was a day ahead queued one payout. No later wage was sent, and nothing alarmed.

**Cause.** The next file, and its alarm, were due at the cut-off after the oldest entry's timestamp.

**Fix.** They use the earlier of that timestamp and the time at which the worker first saw the entry.

**Cost.** None.

**Tests.** `FileSenderTest.sendsAtTheNextCutOffWhatAGatewayQueuedWhileItsClockWasAhead`.
