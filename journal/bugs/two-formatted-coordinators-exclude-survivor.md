# Two formatted coordinators formed a quorum without the survivor's data

**Found by** a model, reading the runbook, which only warned of it.

**Symptom.** Two coordinators had lost their disks, and both replacements were formatted. They formed a new ensemble, without the site declarations and witness memberships of the third.

**Cause.** A formatted member started without asking anyone.

**Fix.** It first asks its peers, for up to 3 s. If exactly one is formatted, and the other has data or is silent, it waits with `coordinators_formatted_twice`.

That alone would stop a new cluster in which one machine is down or has a rehearsal's disk. So the member also asks the witnesses, and starts at once if two have promised no epoch.

**Cost.** A rebuild without a survivor needs all three coordinators running. Coordinators may now read the witnesses' promises.

**Tests.** `EnsembleAdmissionTest.admitsFormattedMemberBesidePeers` and `CoordinatorFaultIT.formsNoQuorumOfTwoFormattedReplacements`.
