# A run was "fully paid" although rows of its file were stopped in another run

**Found by** a model, testing the pay command.

**Symptom.** A corrected file kept the keys of two stopped rows, and was paid with `--add-rows`. Those rows were replays of cancelled payouts. `pay` warned, but `pay-run show` said "fully paid".

**Cause.** [An earlier fix](rejected-added-key-stays-missing.md) left every key of another run out of the manifest, whatever its payout's state.

**Fix.** Such a key is left out only if its wage is paid, itself or through a replacement. Otherwise the file is refused before anything is recorded. Since [a later fix](cancellation-omits-rows-outside-run.md), a paid one is refused too.

**Rejected.** Recording the key. It can never get a payout in this run, so the run would never be fully paid.

**Cost.** A row that is still pending in another run must be removed, or wait until it is paid.

**What remains.** If the bank later returns such a payment, only its own run shows it as owed.

**Test.** `CorrectedFileIT`, in `checkKeptKeyOfStoppedRow`.
