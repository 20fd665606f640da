# Rows for which a cancellation "was too late" were cancelled later

**Found by** a model, cancelling a run while the bank held its request and then answered 429.

**Symptom.** `pay-run cancel` listed 5 rows as too late, so the corrected file omitted them. Their batch turned out unsent, they were cancelled, and nothing showed that the workers were unpaid.

**Cause.** The command counted every payout that was not `cancelled` as too late. By the same count, a declined payout whose replacement was stopped was "too late", and one that was paid by cheque was "cancelled".

**Fix.** The shard counts the rows that a cancellation has stopped. The reply has `stopped_count` and `undecided_count`, and the command exits with 4 and asks for a repetition while a row is undecided.

**Corrections.** A second model broke the first fix in two ways. A wage that was cancelled by its key and paid by cheque counted as stopped, and could not be written off. Such rows now have a group
of their own, and can be. And the new sweep wrote off a row that had been "too late" as a recorded decline and was then resolved as cancelled, so its worker got nothing. The sweep now closes only a row that went
from undecided straight to cancelled, and the property test checks that no row moves from too late to stopped. `CancellationGroup` classifies a payout for the counts and for the export.

**Cost.** The corrected file waits for the undecided rows.

**Tests.** `PayRunOutcomeIT`, `WagePropertyTest`.
