# A corrected file paid too-late rows again if it changed their amounts

**Found by** a model, reviewing the check of corrected files.

**Symptom.** A run paid one worker 9.50 before it was cancelled. A file without `--corrects` paid that worker 9.75 as well. With the option, the same happened to an account that also had a stopped wage.

**Cause.** Other amounts were compared only under `--corrects`, and only for an account without a stopped wage. The reason was that such a file also equals the salary after a cancelled bonus. But a wrong amount is the usual cause of a cancellation, and an ambiguity is a reason to ask.

**Fix.** While a run is open, an account's rows match its too-late wages at any amount if they outnumber its stopped wages.

**Cost.** The first file after a cancelled bonus is refused until the operator answers. If all of an account's amounts have changed, each of its rows is named, and the operator must choose. The first version counted within a batch of 1,000, and missed an account whose rows were further apart. A running count would have refused the later row, even if that was the stopped wage. So the whole file is counted first, with 8 bytes of heap for each row.

**Test.** `CorrectedFileIT`: `recordsWhetherFileCorrectsRun` and `checkChangedAmountInEarlierBatch`.
