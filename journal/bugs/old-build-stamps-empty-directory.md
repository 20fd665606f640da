# An old release made an empty directory unusable for the cluster's release

**Found by** `RollingUpgradeIT`, once a release supported two versions.

**Symptom.** A build for versions 6 and 7 was started on an empty disk of a cluster at version 8, and exited as it should. The build for 7 and 8 then refused that directory, as one of version 6.

**Cause.** A first start stores the build's older version before it has met any peer.

**Fix.** A process that exits for its peers' version removes the version that this start had assumed. It has accepted no peer, so it has no data of that version.

**Rejected.** Wiping the directory in the test: the manual says that it is enough to start the right release.

**Tests.** `RollingUpgradeIT`.
