# Two backups into one directory both reported success

**Found by** a model, testing backups on real processes.

**Symptom.** A slow `backup create` was repeated while it still ran. Both printed "Verified", and the result failed `backup verify`.

**Cause.** The directory was checked for a manifest only once, without a lock. The slower command replaced files of the finished backup.

**Fix.** The command holds a file lock from that check until it has written the manifest. It then deletes the lock file, since the manifest refuses later writers. The data directories' lock was not reused, because it changes the permissions of an existing directory.

**Cost.** The backup's file system must support locks.

**Test.** `BackupRetryTest.refusesADirectoryThatAnotherBackupIsWriting`.
