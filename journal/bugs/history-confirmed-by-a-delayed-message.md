# A node with another cluster's disk replied to a read

**Found by** the simulation, with seed 4097380 of release 0.4.0.

**Symptom.** The node answered `TOKEN_NOT_REACHED`. With a token that its foreign rows had reached, it would have answered from them.

**Cause.** Any last message of two witnesses confirmed a node's history. One witness had the other cluster's disk. The second had had it earlier, and the network replayed a packet from that time.
The trace shows the node confirmed for 5 ms, in which a read arrived. An empty node decided by the same count whose history it may copy.

**Fix.** Only replies to the node's own queries within the failure timeout count, each once, and an older reply does not replace a newer one.

**Cost.** None. A node without a primary queries its witnesses every 50 ms anyway.

**Test.** `HistoryIdTest.takesNoDelayedMessageOfAnEarlierDiskForAConfirmation`.
