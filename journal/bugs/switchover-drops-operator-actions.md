# A switchover dropped operators' requests

**Found by** a model, checking a record of requests. An earlier audit had seen one bulk resolution without effect near an automatic return.

**Symptom.** Cancellations and resolutions that arrived just before a switchover hung for 5 s, and then had the outcome `unknown`. Most had no effect.

**Cause.** A primary that had stopped writes for a switchover still accepted actions. The seal then deposed it, and their callbacks were dropped without a reply. The router
does not resend actions, because not all are safe to repeat.

**Fix.** The primary refuses a change with `NOT_PRIMARY` once it has stopped writes, and the router holds it for the next primary. It checks this just before it appends,
and not at the arrival, because the confirmation of its epoch lies between. `OpenAdminRequests` answers every open request when the primary is deposed: with `NOT_PRIMARY` if no action
was appended, and otherwise with an unknown outcome at once. An overloaded primary dropped changes silently too, and now refuses them, so that the router repeats them.

**Rejected.** Letting the router resend cancellations. One copy could be answered "too late", and another cancel the payout after its batch came back unsent.

**Cost.** None. An action whose primary dies still ends as `unknown`.

**Test.** `RouterRequestTest.commitsEveryActionThatMeetsASwitchover`.
