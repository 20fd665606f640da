# `pay --wait` gave up while later rows were settling

**Found by** a model, testing 30,000 rows against a bank that refused four early requests with 429.

**How it showed.** With `--wait-timeout 15`, the command exited with 4 and 14,000 open rows, although the bank never went 5 s without paying a row.

**Cause.** Four threads each polled one batch of 2,000 rows until it had wholly settled. One delayed row in each of them hid the progress of all later rows.

**Fix.** After a tenth of the timeout without a result, the command reads each remaining batch once, spills the open rows, and begins another pass over them. It checks the timeout only between passes.

**Rejected.** Reading all open rows in every pass would be simpler, but would load the cluster with lookups of a whole payroll while it pays.

**Cost.** The command may give up later, by up to a fifth of the timeout plus the time of its last reads.

**Test.** `PayWaitProgressTest`.
