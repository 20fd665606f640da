# The list of unexplained receipts ended early

**Found by** a model, reading the router while it tested the clients.

**Symptom.** With 250 unexplained receipts on a young shard, the list had 100, and no next page. An operator could accept receipts that no list had shown.

**Cause.** A list ends at the log position of its first page, so that it does not follow new rows forever. This list is ordered by a finding's sequence instead, and one log record can hold many findings.

**Fix.** It ends at the last sequence of its first page.

**Cost.** None.

**Test.** `ReceiptListingTest`.
