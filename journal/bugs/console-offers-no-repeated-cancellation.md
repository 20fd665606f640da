# The console said "Nothing to do" beside owed payouts, and could not repeat a cancellation

**Found by** a model, testing the console in a browser.

**Symptom.** Five uncertain payouts of a gap were resolved as cancelled after their run's cancellation. The incident's page was green. The run's page said to wait, and had no button for the repeated cancellation that ends the wait.

**Cause.** The button depended only on `cancelled`. Failed payouts are a note in the health report, so the incident's steps never saw them.

**Fix.** The button stays while rows are undecided. An incident with failed payouts has a step while any failed payout is owed.

**Cost.** A ledger's totals do not say which of its payouts are owed, so the step also shows for other owed payouts.

**Test.** Two cases of `dialogs.test.js`.
