# An old coordinator disk undid `site restore` while another coordinator was down

**Found by** a model, testing the operator's commands.

**Symptom.** A withdrawal was acknowledged while one coordinator was down. That one then formed a quorum with one that had an old disk, and the site was lost
again, which lets the witnesses discard what the site lacks.

**Cause.** Two copies were stored, and a quorum answered without the only current one. It cannot tell that from a declaration that still stands.

**Fix.** A site's two holders are the coordinators outside it. A withdrawal is acknowledged once both have stored it. A declaration is in force at a
holder once it has compared its copy with the other's since its start, or has stored the declaration anew. The third coordinator repeats what a holder
says. Until then the site does not count as lost, which is the safe state, and `status` has `site_declaration_unconfirmed`.

**Rejected.** Three copies of each withdrawal would refuse one until the lost site's own coordinator is back. Further copies in the routers' memory do
not survive the power cut that typically precedes an old disk.

The first version also required both holders for a site that was never declared lost, where no declaration can return. `IncidentIT` showed that.

**Cost.** While a coordinator outside the site is down, a withdrawal takes effect but is answered with an error, and a restart of the other suspends a declaration until
it is repeated. A declaration that first reaches the site's own coordinator takes 750 ms longer.

**Tests.** `ConfigurationTest.revivesNoDeclarationWhileTheLastCopyOfItsWithdrawalIsDown` and
`OperatorRequestTest.acknowledgesAWithdrawalOnlyWithBothCoordinatorsOutsideItsSite`.
