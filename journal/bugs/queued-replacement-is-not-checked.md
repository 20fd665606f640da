# A queued replacement was sent after a dishonor, or beside its original

**Found by** models: one tested the adapter `nacha`, and one reviewed its design. The first case was a known issue.

**Symptom.** A dishonor that was imported before the replacement's cut-off raised its conflict, and the replacement was still sent. An original that was queued between a replacement's check and its write was queued beside it.
And 1,000 scattered replacements read 301 objects, and missed their deadline.

**Cause.** The replacement was checked once, outside the conditional append, by reading its original's segments.

**Fix.** That check runs inside the append, and the index answers it for an original with a result. Before a file with replacements is built, the reports are imported, and a disputed replacement is declined with `original_disputed`. See [the design](../file-destinations.md#a-replacement-at-its-cut-off).

**Cost.** Such a file waits for that import, and for a read of its chains. The index has one more byte for each result. Results that 0.7.0 has indexed are still read from the archive.

**Tests.** `ReplacementTest`.
