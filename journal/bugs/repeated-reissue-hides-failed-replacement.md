# `reissue` exited with 0 although the earlier reissue had failed

**Found by** a model, testing `reissue`.

**Symptom.** The bank declined a payout, and then its reissue. A second `reissue` of the first key reported `already_reissued` and exited with 0. It had sent nothing, and the worker was unpaid.

**Cause.** The router answers a repeated reissue with a replay, and the command counted every replay as a success.

**Fix.** `ReissueCommand` follows a replay to its last replacement. If that has failed and is owed, or was cancelled on request and is not written off, the row is `precondition_failed`, names that key, and the exit code is 4.

**Rejected.** Reissuing the last replacement: a repeated command would then send again. An error from the router: that changes the API, whose replay already has the replacement's `state` and `owed`.

**Cost.** One more lookup for each further replacement of a replay. If its shard does not answer, the exit code is 6.

**Test.** `RepeatedReissueTest`.
