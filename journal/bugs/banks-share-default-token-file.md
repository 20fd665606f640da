# Two banks shared the default token file

**Found by** a model, reviewing the [fix of `init`](init-overwrites-retired-credential.md).

**Symptom.** After a change of bank with no `token_file` in either provider, `init --bank-token-file` overwrote `bank-token`, and the gateways sent the new bank's credential to the retired bank.
Before that command, they sent the old credential to the new bank.

**Cause.** Every provider defaults to the same file, and nothing compared the providers.

**Fix.** Two providers may use one file only if both name it. Otherwise `init --bank-token-file` writes nothing, a running gateway keeps its adapters and raises `provider_rejected`, and a gateway does not start.

**Rejected, without a trial.** As a rule of the topology file, it would stop nodes and witnesses at the upgrade. A running gateway would also keep the previous file, and send a replaced `bank-token` to the old bank.

**Cost.** A topology file with such providers must be edited before the upgrade.

**Limit.** A token that is replaced before the topology file changes looks like a rotation, and goes to the old bank.

**Tests.** `ProviderAdaptersTest.sharesATokenFileOnlyBetweenBanksThatBothNameIt` and `DeploymentCommandsTest.initRefusesToWriteTheDefaultTokenFileOfARetiredBank`.
`tools/check-deployment` relied on the shared default, and now names the file.
