# The HTTP adapter left payouts uncertain that the bank never processed

**Found by** a model, testing the adapter against a mock bank. Each case left thousands of payouts for an operator.

| How it showed | Cause | Fix |
|---|---|---|
| The token expired during a payroll. | A 401 after the body was `Unknown`, and sending went on until a probe failed. | A 401 is a refusal, which is verified by a lookup like any other. It makes the adapter unready at once, as a 403, 404 or 405 does. |
| A NAT forgot the idle connections. | A gateway that had never seen a status 100 sent the body after 250 ms of silence. One that had seen it gave up after five timeouts, with six dead connections in its pool. | The first silence counts as a dead connection. Each timeout discards all idle connections. |
| A wrong `url` had a web application that answered every GET. | The probe accepted any 200. | The body must be empty or a JSON object. Otherwise the receipt log must decode. |

**Rejected.** Taking a 403 for a refusal by default: proxies send it for many causes, so it stays in `not_processed_statuses`. Permitting the body
without a 100 only on a connection under a second old: a bank without the handshake would get nothing if each retry came later.

**Cost.** With a bank that ignores `Expect`, each gateway's first submission waits for its send deadline, and is then repeated.
`stopsSendingTheExpectationToAProviderThatLacksIt` asserted the body after the first silence, and now asserts that none follows it.

**Tests.** In `HttpBankProviderTest`: that test, `stopsSendingAtOnceWhenAWrittenSubmissionLosesAccess` and `isNotReadyWhileAWebApplicationAnswersEveryGet`.
