# A 0.3.0 directory of another cluster passed as an old disk

**Found by** a model, listing the manual's limits.

**How it showed.** By reading: in an upgraded cluster, such a node could answer reads with a token, and be promoted with the other cluster's rows.

**Cause.** Data of 0.3.0 has no history ID, and matches every history that began with an upgrade. A primary notices other epoch starts by their hash, but a node without a primary has nothing to compare.

**Fix.** Once a witness has an ID, a node without one answers no read, and takes an epoch only at an operator's failover. Catching up from a primary gives it the ID.

Refusing such a directory altogether was rejected, because every follower has one until it has applied the upgrade's first epoch.

**Cost.** If the first upgraded primary is lost before any node has applied its epoch start, an operator must name the successor.

**Not covered.** A directory that is already there at the first start of the upgrade meets no ID anywhere. A witness keeps no epoch starts, so its directory has nothing to compare.
`RestoreLimitsTest.reportsAWitnessWithAnotherClustersDirectoryOfFormatVersion1` shows the witness's case, and is expected to fail. It imitates 0.3.0 by removing the history IDs, and passes if the witness keeps its ID.
`reportsAnotherClustersNodeDirectoryThatIsPresentAtTheUpgrade` does the same for a standby, whose rows are replaced without a report, and passes if the IDs are kept. It starts from a restore, whose witnesses are empty, so it
cannot show what a real upgrade does if that node becomes the first primary.

**Test.** `CompatibilityIT.promotesNoNodeThatHasMissedTheUpgradeFromFormatVersion1`.
