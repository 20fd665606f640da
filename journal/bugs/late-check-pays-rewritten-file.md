# A rewritten file was paid from row 1,001 if its first check got no answer

**Found by** a model, testing the clients. It started `pay` while the routers were down, and 500 of 1,500 workers were paid twice.

**Cause.** Only the first 1,000 rows were marked for the comparison with earlier keys. A match there refuses the file, but only before anything is sent. If that check came late, the other rows were sent beside it.

**Fix.** No row passes without a check of its own until every sampled row has passed. Once a row is refused, an unanswered lookup of a guessed spelling holds its row back too.

**Failed attempt.** I first ended the full check when any sampled row had passed. One new worker on a healthy shard would have been enough.

**Cost.** While a shard of the sample is down, every row gets the full comparison.

**Test.** `UnansweredCheckTest.paysNoRowOfRewrittenRunWhoseSampleIsCheckedLate`.
