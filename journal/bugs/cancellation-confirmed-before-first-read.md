# A cancellation was confirmed before the bank's log had been read

**Found by** a model, testing the CLI.

**How it showed.** An earlier system paid 10 of a run's 20 keys at bank B. The cluster changed to B, and got the whole file. During the lag bound, `pay-run cancel` reported 20 stopped rows, and `pay --corrects` was accepted.
10 workers were paid twice. After the [fix for new clusters](first-read-refuses-cancellations.md), a first start had the same fault.

**Cause.** Only the outbox waited for the first read. But the state `cancelled` says two things: that the cluster will not send the payout, and that nobody has paid it.

**Fix.** While `ShardState.defersCancellations` holds, a cancellation commits only the first. A run is stopped as always, and a key's row gets `deferred_cancellation`. The payouts stay `pending`, so the
counts, the exports, the change feed, `pay` and the rules for replacements all treat them as undecided, without a change. After the read, a receipt has made each one `paid`, or its batch or a repeated request cancels it.
A cancellation by key gets 503 with the outcome `unknown`. So does a write-off, which applies at once, because its row is never in a corrected file.

**Earlier logs.** The deferral applies only under rules version 5. So does the exemption of the first read from `isCancellable`, which had relied on what release 0.5.0 admitted.

**Options that we rejected without trying them.** A refusal sends the payouts after the wait. A 503 for a row that is already `cancelled` leaves that state in every read.
A `cancellation_group` that is computed on read would change without a new version, and the change feed would miss it.

**Cost.** One optional field in a payout's row. The confirmation takes up to the lag bound and one read. With a paused outbox, the payouts stay `pending` until the request is repeated.
A cancellation that was confirmed before the change of bank stays confirmed.

**Tests.** `FirstReadTest.reportsNoRowAsStoppedBeforeTheFirstReadEnds`, and the four tests after it.
