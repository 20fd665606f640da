# `revoke` left a process's earlier certificates valid

**Found by** a model, testing the operator's commands.

**Symptom.** A gateway's certificate was renewed, and the gateway was later revoked. With its secrets from before the renewal, it sent 10 of 10 new payouts.

**Cause.** The command listed only the serial number of the current certificate, and nothing recorded earlier ones. A rotation had the same effect, and
during one, a revoked coordinator's previous ZooKeeper authority stayed trusted.

**Fix.** A serial number begins with a generation. `revoke` raises the process's entry in `certificate_generations`, and peers refuse every lower one.
A coordinator's revocation also ends a rotation of ZooKeeper's authority.

**Rejected.** A record of issued serial numbers would miss those of earlier releases, which have generation 0. A cut-off time depends on the
administrator's clock, and a certificate's times have whole seconds.

**Cost.** One more field in the topology, which earlier releases reject.

**Tests.** `DeploymentCommandsTest.revokeCoversTheCertificatesFromBeforeARenewalOrARotation` and
`DeploymentSecretsTest.endsTheTrustInZooKeepersPreviousAuthorityWithTheKeysOfACoordinator`.
