# `pay` gave up while a restarted cluster waited for the bank's log

**Found by** a model, reviewing the fix of [the lagging log](lagging-log-hides-old-disks.md).

**How it showed.** After a power cut, with a bank that states no lag, `pay` printed nothing for 2 minutes and exited with 6. The refusals named no cause, or a wrong one.

**Cause.** `pay` asks whether earlier payouts exist before it submits. A shard refuses to say "no" until it has read the bank's log, which now takes 5 minutes instead of a second.
No test saw it, because the simulated provider states a lag of 0.

**Fix.** Those refusals name the wait. `pay` prints that, and waits up to 30 minutes unless `--retry-timeout` is given. A refused cancellation advises a pause, because sending begins as the wait ends.

Answering "not found" after the first clean scan was rejected. With old disks that answer is wrong, and `pay` relies on it to recognize a wage that was already paid.

**Cost.** The payroll is stored only after the wait.

**Test.** `PayAfterRestartIT`.
