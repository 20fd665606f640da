# Commands exited with 0 although their output was not written

**Found by** a model, testing the command line.

**How it showed.** With standard output on a full disk, `pay-run list`, `payout`, `receipts list` and `actions` exited with 0 and printed no error. A script took an empty list for a whole one.

**Cause.** Java's print streams only record a failed write. Only exports and `changes` failed on that record.

**Fix.** `PayoutdbCommand` checks it after every command, prints an error, and replaces the exit codes 0 and 4 with 1. Code 4 is included because `uncertain list` returns it with a whole list.
A failed write to a pipe or a socket means that the reader has exited, as after `| head`, and stays quiet. The file's type decides, because the streams discard the error.

**Cost.** A command that made its change and could not print the result now exits with 1. The message says that the change stays in effect.

**Test.** `OutputFailureTest`.
