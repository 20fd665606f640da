# A router replaced its linked credential file

**Found by** a model, reviewing the fix of [the revived token](restore-revives-revoked-token.md).

**How it showed.** A router's credential file was a symbolic link. After a revocation at another router, it had a private copy instead, and a token that was then revoked in the linked file still paid.

**Cause.** The router stored the other revocation by renaming a new file onto the link.

**Fix.** A router leaves a symbolic or hard link alone. The commands edit the target of a symbolic link.

**Cost.** Such a router keeps no copy of other routers' revocations, like one with a read-only file.

**Test.** `CredentialFileTest.keepsALinkToAManagedFile`.
