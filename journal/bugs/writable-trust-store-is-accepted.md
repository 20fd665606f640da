# A process started with a trust store that anybody could write

**Found by** a model, testing the promises on secrets.

**Symptom.** Mode 0666 on a certificate or an authority, or 0777 on the directory, was accepted. Trust stores are reloaded while a process runs.

**Cause.** Only keys and tokens were checked.

**Fix.** The start also refuses a certificate that anybody but its owner may write, and a directory that others may write. A directory may be writable for its group, or have the sticky bit, because container platforms mount secrets like that.

**Tests.** `DeploymentSecretsTest.refusesATrustStoreOrADirectoryThatOthersCanChange`.
