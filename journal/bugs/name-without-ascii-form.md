# A name in another script reached the bank as question marks

**Found by** a model, trying the situations in other ACH software's bug reports.

**Symptom.** Chinese, Cyrillic and Arabic names became `?? ??`, and a no-break space a blank field.

**Cause.** The adapter knew only decompositions and ten letters, and tested for a blank name before its conversion.

**Fix.** AnyAscii transliterates names. A result without a letter or digit gives way to the account's or the employer's ID.

**Rejected.** ICU4J, whose whole library we would ship for one call, and a refusal, which would stop a payroll for a field that does not route the money.

**Cost.** A dependency of 328 kB. It does not know a name's language, so Japanese characters get their Chinese reading.

**Tests.** `FileSenderTest.writesLettersForEveryName`.
