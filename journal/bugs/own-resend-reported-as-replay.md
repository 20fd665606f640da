# A key's only submission was reported as a replay

**Found by** a model, checking a record of requests.

**Symptom.** When a reply from the primary was late, the client got 200 with `replayed: true` for a key that it had sent once. A client that books a wage on 201 missed it.

**Cause.** The router resends a write after 1 s, or to a new primary. The primary answered that copy with a replay, and the router passed it on.

**Fix.** The router gives each write a submission ID, which is stored with the payout. A replay of the router's own ID is reported as new.

| Rejected option | Why |
|---|---|
| Report "new" whenever the router has resent | A real repetition that is resent would be new a second time, and be booked twice. |
| Remember recent requests in the primary's memory | A failover is the commonest cause of a resend, and loses that memory. |

**Cost.** 9 bytes for each payout, in the log and in its row. It is a new Protobuf field, so no format version changes.

**Tests.** `RouterRequestTest.reportsAPayoutAsNewAlthoughTheRouterResentIt` and `reportsAPayoutAsNewAlthoughTheNextPrimaryAnswers`.
