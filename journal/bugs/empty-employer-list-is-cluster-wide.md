# `credential add --employer ,` made a cluster-wide auditor

**Found by** a model, testing credentials.

**Symptom.** With unset shell variables in the list, the command succeeded, and the credential read every employer's payouts.

**Cause.** The parser splits the value into no items, and an empty list means no limit.

**Fix.** An option that names nobody is a usage error. The other split options select shards and URLs, where an empty list grants nothing.

**Tests.** `CredentialCommandTest.refusesAnEmptyListOfEmployers`.
