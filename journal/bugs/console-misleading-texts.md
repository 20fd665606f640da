# Three texts of the console misled, and the action log lacked site declarations

**Found by** a model, testing the console in a browser.

| Symptom | Cause | Fix |
|---|---|---|
| The sign-off dialog promised payments that a pause prevented. | It did not read the pause. | It leaves a paused shard's payouts out of the count, and names the shard. |
| The action log and `actions` omitted declarations of sites. | The coordinators store those, and both read only the shards. | Both read the sites too, and warn if they cannot. `actions --json` has a new field, `sites`. |
| A token in curly quotes was reported as a router's outage. | `fetch` throws the same `TypeError` for an invalid header as for a network failure. | The sign-in form checks the characters first. |

The third text, the count in an open Resume dialog, is in [its own entry](console-resume-lifts-unseen-pause.md).

My first version of the action log asked `/v1/sites` for a page size, which that endpoint refuses, and showed only the warning. The browser test found that.

**Cost.** Without a coordinator quorum, `actions` still prints the shards' actions, but only after the SDK's retries, and exits as for an unavailable shard.

**Tests.** `dialogs.test.js`, which `ConsoleDialogsIT` runs, and `IncidentIT`.
