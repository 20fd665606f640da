# A formatted coordinator that nobody answered admitted itself

**Found by** a model, reviewing the [fix for empty witnesses](empty-witnesses-admit-second-format.md).

**How it showed.** Two replacement coordinators were both formatted, and started before their machines could reach any other. Once connected, they formed a quorum without the survivor's data.

**Cause.** A member with silent peers waited only if a witness had shown a promise. So silence of the witnesses counted as proof of a new cluster.

**Fix.** A formatted member waits while no peer can vote, unless two witnesses show that the cluster is new. It could form no quorum meanwhile anyway. Its ZooKeeper ports are checked
before the wait, so that a wrong address still fails the start.

**Cost.** None found.

**Test.** `EnsembleAdmissionTest.admitsNoFormattedMemberThatNoProcessAnswers`.
