# A filtered export with no match for 60 s is cut off (open)

**Found by** a model, comparing the documented limits with the brief.

**Symptom.** The connection closes, and the client reports an incomplete export. No answer is wrong, and paging through `/entries` works.

**Cause.** Only a written chunk restarts the router's two timeouts, and a page without a match writes nothing.

**Failed attempt.** I wrote an empty chunk for each such page. That restarts both timeouts: a scan of 80 s without a match then completed for a plain HTTP client. But no byte is sent, so the
SDK's own read timeout of 65 s would still end the export, as would a proxy's. I took the change back.

**What is left to try.** Real bytes must flow without changing the file, whose digest covers every byte. The router could hold back the end of its last line, and send one byte of it every few seconds.

**Test.** `SparseExportTest`, which is expected to fail.
