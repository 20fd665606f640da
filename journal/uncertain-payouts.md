# Uncertain payouts

## Problem

The bank neither deduplicates nor fences, so the only way to send at most once is never to send again without proof. A
timeout is no proof, and neither is an empty lookup while a request may be held somewhere.

## Decisions

- **A payout in a batch on its way is still `pending`.** Showing it as `uncertain` for the 60 ms of every send would cost
  one more visible version and account update for each payout, and would bury the real cases in the operator's list. It
  becomes `uncertain` when the gateway reports no receipt, when a promotion finds the batch being written, or 3 s after
  the batch's commit.
- **An overdue batch stays open**, so that a gateway that was only paused can still attest that it abandoned it. A batch
  closes when an answer is final.
- **Applying a record checks its preconditions again.** A late receipt, an operator's resolution and a new batch can be
  appended in any order before one of them is applied. Tracking all such pairs on the primary was the alternative. Checking
  at apply time needs no such state, and the handover is built from what was really admitted.
- **A cancelled payout stays in the lookup index** until it has a receipt, or is proven unsent. A late receipt marks it
  paid, raises `late_receipts`, and cancels a replacement that is still unsent.

## The provider's bound

`provider_request_bound_ms` turns an empty lookup into a proof. It gains the automatic payment of lost requests, which
otherwise wait for an operator. It is off because a provider that holds a request longer than its contract says is then
paid twice.

The bound is counted from when the primary first sees the batch *closed*, not from its commit. A gateway can be paused
between its deadline check and its first byte for any length of time, so an open batch has no bound. The cost: if a
gateway's machine never returns and no successor takes its name, its last batches need an operator even with the bound.

## When an empty lookup is no proof

With `provider_request_bound_ms`, one empty lookup returned a payout to the outbox. A bank that kept only 35 characters of a key
was then paid 7 times in 75 s, and after a change of the provider's URL both banks paid.

| Option | Result |
|---|---|
| Refuse a lookup that returns other keys | Needed, but not enough. A bank that truncates on storing and not on lookup returns nothing. |
| Look up a known paid key beside the uncertain ones | Rejected. It does not cover a key that is longer than the known one, or a new cluster. |
| **Also require the bank's log, read past the bound, to have no unexplained receipt** | Chosen. The log does not depend on how the bank matches keys, and it is read anyway. |

The resend now comes up to two log intervals later, and happens only once for each payout. Accepting an unexplained receipt
does not bring back the resend of a payout that is older than the receipt.

The simulation used to require that nothing stays uncertain with a bound. It now excuses a payout whose one resend was lost too,
and a run with a foreign receipt, and it has a new check against a second resend.
