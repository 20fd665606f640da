# Only the first addenda of an entry was read

**Found by** a model, trying the situations in other ACH software's bug reports.

**Symptom.** A return after an addenda of type 05 or 98 left its wage `paid`. A dishonor after its return was lost, and a reissue paid twice.

**Cause.** The reader dropped the later addenda.

**Fix.** Each addenda of type 98 or 99 gives a receipt, type 05 is skipped, and any other keeps the report open.

**Cost.** None. A report that 0.7.0 has imported is not read again for them.

**Tests.** `ReportFormatTest.importsEveryAddendaOfAnEntry` and `namesAnUnknownAddendaAfterAReturn`.
