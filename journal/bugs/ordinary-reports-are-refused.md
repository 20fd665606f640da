# Ordinary return files and acknowledgements were refused

**Found by** a model, trying the situations in other ACH software's bug reports.

**Symptom.** One accented name, a byte-order mark or padding refused a file of returns, whose wages stayed `paid`. Eight forms in which spreadsheets save a CSV file were refused, and the date `2027-15-01` was accepted.

**Cause.** Records were measured in decoded characters, and the CSV reader knew one spelling.

**Fix.** Records are measured in bytes, and in characters only if the bytes do not fit. The header of an acknowledgement determines its separator, and headers, numbers and dates are parsed. An amount has at most two decimals, so a separator before three digits is not ambiguous.

**Rejected.** Taking `2/1/2027` as an American date. It is refused with its cause.

**Cost.** None.

**Tests.** `ReportFormatTest`.
