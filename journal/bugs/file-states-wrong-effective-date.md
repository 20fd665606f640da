# An ACH file stated a closed or past effective date

**Found by** two models: one tested the adapter `nacha`, and one compared its assumptions with public sources.

**Symptom.** With `--closed-day preceding`, the file had the closed day, so wages settled late. A file of 17 June 2027 was dated the 21st, although the Reserve Banks are open on the 18th. A past pay date was written unchanged, which asks for a same-day settlement and its fee.

**Cause.** The file was built from the receipt's body, which omits the moved date so that its hash matches. Strata's `NYFD` closes the Friday before a Juneteenth on a Saturday.

**Fix.** The segment keeps each moved date. `BankingCalendars` corrects that Friday, for release times too. A past date becomes the next banking day, and a closed one the next open day.

**Rejected.** Keeping the date in the body, which would change its hash. The file ID modifier has 36 values, so it still repeats in the 37th file of a day. Holding that file until midnight would delay wages at every bank, for the sake of those that ignore the creation time.

**Cost.** A late run settles on the next banking day. Payouts that 0.7.0 has queued keep their unmoved date.

**Tests.** `FileSenderTest.writesTheMovedPayDate` and `writesAnOpenDayThatIsNotPast`.
