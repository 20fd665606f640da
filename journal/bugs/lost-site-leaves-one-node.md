# A declaration left one copy, and two declarations freed nothing

**Found by** a model, reading `FollowerTracker`.

**Symptom.** A shard had one node in east. West lagged and was declared lost. The witnesses trimmed, the primary's machine was lost, and no node could continue the log.

In a second case, east was back but still declared lost, and west was then lost and declared. The witnesses stayed full, and every write was refused. Withdrawing east's declaration needs west's coordinator.

**Cause.** The [check for a second copy](lost-site-trims-the-second-copy.md) took the maximum over the followers outside the lost sites, and without any it limited nothing. The position of the regions took the minimum over the sites that are not lost, and without any it was 0.

**Fix.** Without a follower outside the lost sites, the second copy is any follower. If all sites are lost, the primary stands for its region.

**Rejected.** Trimming nothing without a follower outside the lost sites. A region that is back would then free no space until its declaration is withdrawn.

**Cost.** A declaration frees nothing for a shard with only one running node. It refuses writes on full witnesses until a second node has caught up. That was already so if the region's other nodes were stopped.

**Tests.** In `LostSiteTrimmingTest`: `keepsWhatOnlyThePrimaryHasIfItsRegionHasNoOtherNode`, `countsAFollowerInTheLostRegionIfThereIsNoOther` and `freesFullWitnessesIfBothRegionsAreDeclaredLost`.
