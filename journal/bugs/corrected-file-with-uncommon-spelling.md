# A correction repeated a too-late wage under a spelling that `pay` did not guess

**Found by** a model, testing corrected files.

**Symptom.** A cancelled run had paid `Emp-417`. Its corrected file paid `EMP-417`, also with `--corrects`. Without that option, so did `417` for `00417` after row 1,000.

**Cause.** [The earlier fix](corrected-file-with-respelled-account.md) looked up a list of guessed spellings, and only for some rows. It also counted each spelling's
rows and payouts separately. So a worker with a stopped and a too-late wage got both again, from a file with two spellings or from two attempts.

**Fix.** `pay` lists each run that the file may correct, and indexes the account IDs of its unstopped payouts by their normalized forms. Every new row is looked up in that index.
The rows and payouts of a worker's spellings are counted together.

A run is found through `--corrects`, or through any account of the file, also that of a replay or a replacement. Whenever another run is found, the rows that have passed are checked again.
Guesses remain to find a run whose IDs were all respelled. They now cover every new account, and the form with an initial capital.

| Rejected option | Why |
|---|---|
| More guesses alone | Case, punctuation and padding have too many combinations. |
| Comparing holders and bank numbers | A correction often changes those, and the API shows only four digits. |
| Listing all cancelled payouts, or the operators' actions, to find the runs | The `client` role may read neither. |
| Finding the runs in the change feed | Every `pay` would read every payout of the cluster. |

**What remains.** Without `--corrects`, a run is not found if no account of the file shows it, under its own or a guessed spelling, on a shard that answers. Closing that needs
a list of open runs in the API, with which [every file would be compared](../corrected-files.md).

**Cost.** A file with new rows lists each such run once, and keeps its too-late account IDs in memory. If a row after the first 1,000 shows the run, the file is checked twice.
A new account needs up to three more lookups, or about 14 if its ID is numeric, and waits for their shards. A rerun reads its accounts' payouts of cancelled runs. While any shard is down, all new rows of a file
with `--corrects` wait, and so do the new accounts of a file that shows an open run. The times were not measured.

**Tests.** `CorrectedFileIT.refusesTooLateRowsWithRespelledAccountIds`, eight of whose nine cases paid twice before, and `CancelledRunCheckTest.defersNewAccountWhileListOfOpenRunOmitsShard`.
`CorrectedFileIT.refusesUndeclaredFileWhoseAccountIdsAllHadUncommonSpellings` is expected to fail.
