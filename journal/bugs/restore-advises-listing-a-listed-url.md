# After a restore, `status` advised listing a URL that was listed

**Found by** a model, testing restores.

**How it showed.** The bank's URL changed after the backup, and the files had the old one in `same_bank_urls`. After the restore, `provider_not_configured` said to list it there.

**Cause.** A restore keeps the backup's values in force until an operator confirms each difference. The remedy ignored the values that wait for that.

**Fix.** If the files declare the missing provider to be the same bank as an open one, and that change is unconfirmed, the remedy says to confirm it.

**Tests.** `RestoreAfterProviderChangeTest.advisesAConfirmationIfTheFilesListTheOldUrl` and `advisesToListTheOldUrlUntilTheFilesDo`. Both follow the remedy until the shard pays.
