# A file was logged as sent and never delivered, or was delivered three times

**Found by** two models: one tested the adapter `nacha`, and one compared its assumptions with public sources.

**Symptom.** After a change of `staging_directory`, a staged file counted as sent, and its alarm ended. On a server that renames by copying, each failed deletion delivered the file again.

**Cause.** A file's absence under the present options counted as its delivery, and its presence after a failed rename as the opposite.

**Fix.** The log has the file's server and directory, and each rename before it begins. A file that is missing without a rename, or on another server, raises its alarm at once. A failed rename is repeated only on evidence that it copied nothing. See [the design](../file-destinations.md#a-rename-that-fails).

**Rejected.** Uploading again a file that is missing without a rename. A gateway of 0.7.0 renames without logging it.

**Cost.** One more segment for each rename. An unexplained error of a rename stops all files until an operator answers.

**Tests.** `SftpBankServerTest.releasesAFileFromTheDirectoryThatItWasStagedIn` and `takesAFailedRenameForUncertainUnlessOnlyItsTargetIsDenied`, and `FileSenderTest.alarmsAtOnceIfAMissingFileCannotHaveBeenRenamed` and `repeatsAnUncertainRenameOnlyIfAnOperatorSaysSo`.
