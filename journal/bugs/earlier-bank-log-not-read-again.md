# Changing back to an earlier bank sent without reading its log

**Found by** a model, testing the gateway.

**How it showed.** The provider changed from bank A to bank B. Another system paid 20 keys at A. After the change back to A, all 20 were sent again.

**Cause.** A shard waited only until a bank's log had ever been read to its end, and that stayed true from A's first term.

**Fix.** The committed progress records the log position after which the finishing read began. A bank gets batches only if that position lies in its present
term. That read starts at once, and may not end at a page that the gateway had cached. A change between two URLs of one bank starts no new term.

**Cost.** Every change of bank delays sending by one read, also if the bank was already read as a retired one. As for a new cluster, the read waits for the
lag bound [only after another system](first-read-misses-earlier-system.md).

**Test.** `ConfigurationTest.readsTheLogOfAnEarlierProviderBeforeItSendsThereAgain`.
