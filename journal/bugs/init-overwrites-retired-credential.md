# `init` gave the current bank's credential to the retired bank

**Found by** a model, testing the operator's tools.

**How it showed.** After a change of bank, `init --bank-token-file` overwrote the retired bank's credential. The gateways sent the new token to the retired bank and the revoked one to the current bank, so nothing was paid.

**Cause.** The gateways read `provider.token_file`, but `init` always wrote and checked `bank-token`.

**Fix.** All three resolve the file with one method.

**Cost.** None.

**Test.** `DeploymentCommandsTest.initWritesTheCredentialOfTheCurrentBankAfterAChangeOfBank`.
