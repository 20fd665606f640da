# The check before a forced epoch passed on stale answers

**Found by** a model, reading `ForcedPrecheck`.

**Symptom.** The target took a forced epoch, which rules out an ordinary failover, in three cases in which the lost region then came back whole.

| Case | Cause | Now |
|---|---|---|
| The spare witnesses ran, but did not serve | The check counted answers to the query for a log, which needs no adopted epochs. | It also sends the ordinary query to that group, and counts those answers. |
| They stopped while the request waited for a silent survivor | An answer counted for the whole 20 s. | It counts for 2 s. |
| The operator sent an ordinary failover during that wait | Each request had its own check, which nothing ended. | A later request ends the wait. |

**Rejected.** Refusing the earlier request at once: the later one may be its duplicate, and the router would report a refusal of a failover that goes on.
Expiring the logs too: a witness or node that has stopped would then be discarded without a refusal.

**Cost.** Three more queries in each round of the check. A replaced request that was already accepted ends in its command's timeout.

**Tests.** In `ForcedSelectionTest`: `takesNoEpochWhileTheGroupToInstallDoesNotServe`, `takesNoEpochIfTheGroupToInstallStopsDuringTheWaitForASurvivor` and `dropsAWaitingForcedRequestForALaterRequest`.
