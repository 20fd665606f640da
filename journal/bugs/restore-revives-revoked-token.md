# A restore made a revoked token valid again

**Found by** a model, testing restores.

**How it showed.** A token was revoked in one router's file. After a backup and a restore without that router, another router accepted the token, and its payout was paid.

**Cause.** Only the coordinators and the revoking router stored a revocation. The backup omitted it, and the restore formats the coordinators.

**Fix.** The manifest lists the revoked hashes, and `restore` gives them to each coordinator. Each router also copies them into its own credential file, which covers later revocations and
a new format of all coordinators.

That copy alone was the first plan. The shipped systemd unit makes the secrets read-only, and a router has no data directory, so the copy is only an extra.

**Cost.** The manifest has version 2, which release 0.4.0 refuses. A revocation after the backup, or any in an older backup, must be repeated unless a surviving router's file has it. `restore` says so.

**Test.** `RestoredRevocationIT`.
