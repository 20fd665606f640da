# A settlement was ignored after an earlier conflict of its entry was reviewed

**Found by** a model, testing the adapter `nacha`.

**Symptom.** A repeated `accepted` contradicted a rejection, and the operator truthfully settled that conflict. The bank's later `settled` raised nothing, and a reissue paid 5 of 5 wages twice.

**Cause.** Every contradiction of an entry had the same receipt ID, so the shard took the second for a repetition.

**Fix.** The ID has the statement's status, scope and date. A repeated statement raises nothing at all.

**Rejected.** The report's hash in the ID. A cumulative or resaved report would have reopened each reviewed conflict.

**Cost.** None.

**Tests.** `AcknowledgementOrderTest.givesEachContradictionOfARejectionItsOwnReceiptId`.
