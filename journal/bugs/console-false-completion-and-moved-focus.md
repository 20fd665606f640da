# The console called an incident finished, and moved a focused button to another payout

**Found by** a model, testing the console in a browser.

**Symptoms.** While one of an incident's two shards did not answer, a sign-off led to "This incident needs nothing more", although half of the payouts still waited.
In a list, a refresh left the focus on a Resolve button that now belonged to another payout.

**Causes.** An incident is built from the ledgers that could be read, so the silent shard was simply not part of it. I first looked for a fault in the notice about a paused
outbox, which was right. `updateChildren` reused elements by their index, and gave them the new row's handlers.

**Fix.** Missing ledgers are a step of every incident, and an incident with pending payouts says so. A row carries its item's key, and a button's key is its label.
`updateChildren` reuses an element only for the same key, so the focus stays with its payout or is lost.

**Cost.** None.

**Test.** `dialogs.test.js`, which `ConsoleDialogsIT` runs.
