# A filtered export with no match for 60 s was cut off

**Found by** a model, comparing the documented limits with the requirements.

**Symptom.** The connection closed, and the client reported an incomplete export. No answer was wrong.

**Cause.** Only a written chunk restarts the router's two timeouts, and a page without a match wrote nothing.

**Fix.** The router withholds the last 512 bytes that it has formatted, and sends one of them after 10 s without a match. A JSON Lines export
that has no line yet gets a space, which JSON ignores.

| Option | Result |
|---|---|
| An empty chunk for each such page | Built first. It restarts the router's timeouts, but sends no byte, so the SDK's read timeout of 65 s still ended the export. |
| A `#note` row | Not built. A program may take the first such row for the end of the payouts, and would then miss some without an error. |
| An empty line | Not built. It ends a spreadsheet's filter range, and is no valid line of JSON Lines. |

**Cost.** One copy of 512 bytes for each chunk. The CSV header lasts for about 45 minutes without a match. Only a ledger's entries are scanned that sparsely.

**Test.** `SparseExportTest`.
