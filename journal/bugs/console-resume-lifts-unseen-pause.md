# The console's Resume lifted a pause that the operator had never seen

**Found by** a model, testing the console in a browser.

**Symptom.** One operator paused, a second paused for another reason, and the first clicked Resume in the tab that was still open. The held
payouts were sent. "Pause all" skipped a shard that was already paused, so a Resume dialog that was open elsewhere undid it. An open dialog also said
"0 pending payouts" and then released 13.

**Cause.** The resume names the latest pause's version, so that it cannot undo a pause that its sender does not know. But the console took that version from
its poll, and showed nothing of the pause. The version proved what the browser knew, and not what the operator knew.

**Fix.** The dialog lists every pause since the last resume, with actor and reason. It sends the versions from before it read that list, so a pause is
either shown or refuses the resume. Its count follows the poll. Pause always sends a pause.

**Rejected.** Adding the latest pause's reason to the shard's status. A third pause would hide the second.

**Cost.** The dialog opens after one read of each shard's actions, and does not open while one of its shards is unavailable.

**Test.** `dialogs.test.js`, which `ConsoleDialogsIT` runs.
