# `pay` paid held and debit rows under headers in other languages

**Found by** a model, reading the manual for documented limits.

**Symptom.** Rows with `Gesperrt` = `Ja`, `Soll/Haben` = `S` or `Estado` = `Retenido` were paid, with only the warning about ignored columns.

**Cause.** `InstructionColumn` knew only English words.

**Fix.** `NonEnglishInstructions` has the words for a hold, an approval, a debit and an execution date in 15 languages. A model wrote the lists, and no payroll file of those countries was tried.

**Failed attempt.** I first gave their date headers the English rule, under which no reading may be in the future. It refused `05.01.2027` on the 9th of January, as a possible 1st of May. These dates are now read day first.

**What remains.** Other words and languages. A rule without words cannot work: `Teilzeit` (part-time) and `Gesperrt` (blocked) have the same cells, so it would refuse clean files or pay held rows.

**Cost.** More columns need `--ignore-column`.

**Tests.** `InstructionColumnTest`, in which `refusesHoldInLanguageWithoutRules` is expected to fail.
