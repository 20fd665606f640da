# A removed bank still got its file, and a bank's new URL got none

**Found by** a model, testing the adapter `nacha`.

**Symptom.** A retired bank was removed, which released the replacements of its queued wages. Its server came back, and 20 of 20 were paid at both banks. After the documented change of a bank's URL, no file was sent until the gateways restarted.

**Cause.** An adapter that the topology no longer named stayed open for at least 10 minutes. Its worker went on, and it kept the lock of the local index.

**Fix.** An adapter that delivers in the background is closed at once. If its bank was retired and has unsent entries, it records a hold in the archive. See [the design](../file-destinations.md#a-removed-bank).

**Cost.** Two default methods of `BankProvider`. A gateway no longer reads the archive of a bank that its file does not name.

**Tests.** `ProviderAdaptersTest.dropsAnAdapterThatDeliversInTheBackgroundAtItsRemoval` and `FileSenderTest.sendsTheQueueOfARemovedBankOnlyIfAnOperatorSaysSo`.
