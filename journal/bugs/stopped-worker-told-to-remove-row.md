# A stopped worker's row got the advice to remove it

**Found by** a model, testing corrected files with shifted account IDs.

**Symptom.** A stopped worker took a too-late worker's ID, and was refused with "Remove the row". The exception for another worker came only afterwards, and its advice, another run, was refused too while the cancelled run was open.

**Cause.** The row has the account of a too-late wage. It may also be that worker's row with new bank details, so `pay` cannot accept it.

**Fix.** The advice is conditional, names the holder that was paid, and gives the options that pay another worker's row.

**Cost.** None. The row is still refused.

**Test.** `CorrectedFileIT.advisesPayingStoppedWorkerWithAccountIdOfTooLateWorker`.
