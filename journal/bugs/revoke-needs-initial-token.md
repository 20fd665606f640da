# `revoke` destroyed a certificate when an initial token's file was gone

**Found by** a model, testing the operator's commands.

**Symptom.** After `clients/operator-token` was deleted, `revoke` deleted the process's certificate, issued none and failed. Every later `init` failed too.

**Cause.** A missing token file was taken for a credential that had yet to be created, and its name was taken. `revoke` and `rotate-authority issue` ran all of `init`
after their deletions.

**Fix.** A credential that exists needs no token file. `revoke` generates only the secrets that it replaces.

**Test.** `DeploymentCommandsTest.revokeAndInitNeedNoInitialTokenFile`.
