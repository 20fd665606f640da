# The SDK divided a run, and paid a part that the whole would have refused

**Found by** two models, testing the clients. The second found the 413.

**Symptom.** After an earlier run of the same call was refused, 300 workers of a later one were paid twice. Behind a proxy with a body limit of 1 MiB, half of a run with a finding was paid, and 500,000 USD of a run above its threshold were paid without an approval.

**Cause.** The router checks the rows of one request as a file. The SDK declared the runs that spanned its batches, and then changed the batches in two ways: it removed the refused runs, and it halved a batch after a 413.

**Fix.** One rule: `RunAdmission` is asked before any part is sent, and declares each run of which the part has only some rows. Refused rows keep their indexes.

**Rejected.** Declaring every run: a batch of 200 small runs would need 600 more requests.

**Tests.** `RunAdmissionTest.keepsARunInOneRequestAfterAnEarlierRunIsRefused` and `admitsARunBeforeItHalvesABatch`.
