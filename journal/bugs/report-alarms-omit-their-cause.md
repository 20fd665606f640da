# A PDF stopped replacements, alarms omitted their cause, and a refused notification showed as a correction

**Found by** a model, trying the situations in other ACH software's bug reports.

**Symptom.** A statement or a leftover `.filepart` raised an alarm about a code point. An entry with a reject code or without its reference was described as no payment of ours. The codes C61 to C69 showed the refused data as `corrected_data`.

**Cause.** Every other file was parsed as NACHA, only the line numbers of unmatched entries were kept, and all addenda of type 98 were treated alike.

**Fix.** A PDF document named `.pdf` is only archived. Other formats and temporary names are named, and a temporary file is a problem only while it exists. The alarm explains the first three unmatched entries. A refused notification has no `corrected_data`.

**Rejected.** An option with name patterns, which could hide reports again.

**Cost.** Returns that a bank reports only in a PDF document raise no alarm.

**Tests.** `ReportDeliveryTest.waitsForNoPdfDocument` and `waitsForATemporaryFileOnlyWhileItExists`, and `ReportFormatTest.namesTheCauseOfEachUnmatchedEntry` and `importsEveryAddendaOfAnEntry`.
