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
