# A proxy's 413 stalled an upload, and one invalid row then refused the run

**Found by** a model, testing the SDK through faulty proxies.

**Symptom.** Each oversized page was resent for 60 s before it was halved. With one invalid row, all 1,200 rows then got "has other rows at row_index=250".

**Cause.** Every reply of a proxy counted as transient. And after an invalid row in a page's second half, the shortened page was uploaded again, with other boundaries than its stored first half.

**Fix.** A 413 is final. Halving a page and leaving out a row are now one recursion, which continues after the last uploaded row.

**Tests.** `RunAdmissionTest.uploadsEachRowOnceThroughAProxyThatLimitsTheBody`.
