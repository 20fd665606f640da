# A lagging lookup verified a false refusal

**Found by** a model, turning the manual's residual risks into tests.

**How it showed.** The bank processed a request and answered 429, and its lookups lagged by 3 s. All 50 payouts were paid twice.

**Cause.** The lookup came 1 s after the refusal. Its control keys were from before the refusal, so they showed only that the bank's view included an earlier moment.

**Fix.** `RefusalVisibility` accepts a missing receipt only once the view includes the refusal. The proof is a visible receipt of a request that was written later.
"Later" never compares two clocks: it is a batch of the same shard after the committed refusal, or a later request on the refusing gateway's own clock.
Without such a request the batch waits for the [lag bound](../receipt-lag.md).

| Option for a refusal without a later request | Result |
|---|---|
| Resend one payout as a probe | Not built. It pays that worker twice. |
| Ask an operator | Not built. The last request of every throttled payroll would need one. |
| Wait for twice the lag that an earlier request has shown | A bank may begin to lag at the moment at which it throttles. |
| The same, but at least a fifth of the bound after a 429 only | The new test paid twice after a false 422, with a lag of 45 s that began with it. |
| The same, but always at least a fifth of the bound | It was built first. A lag that jumps above that minute pays twice, although it is within the documented bound. |
| **Always wait for the bound** | Chosen. It needs one assumption, which restores share. |

The longer wait had two side effects. A gateway forgot a rejected request after 10 s, so its payouts would have been sent unsplit for ever; it now keeps
inactive entries. And a shard with `max_in_flight_payouts` refused payouts formed no batch, so no later request could exist; it now sends one payout as a probe.

**Cost.** Under load, a refused payout waits about 2 s instead of 1 s, with a second lookup. The last refused request of a burst waits 5 minutes, unless the bank states a lower bound. On an idle cluster, so did
each round that isolates a rejected payout, until [a later fix](rejected-payout-holds-its-request.md).

**Test.** `RefusalTest.paysAFalselyRefusedPayoutOnceAtALaggingBank`, `resendsOnceALaterRequestIsVisible`, `resendsAfterTheLagBoundWithoutALaterRequest` and
`isolatesARejectedPayoutThatReturnsAfterTheLagBound`. The random simulation now refuses falsely with any lag up to its bound.

**Superseded.** A later request [no longer verifies a refusal](overtaken-false-refusal-pays-twice.md). That entry names the present tests.
