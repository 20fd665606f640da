# JSON without a parser or a generator, for the ordinary case

## Problem

Decoding the bank's replies and pages was 35% of a gateway's samples at the peak, and 28% at 12,000 payouts a second. Writing payouts was 28% of a router's under lookups. Both profiles were flat below that:
Jackson's tokens, strings that Protobuf encodes again, and builders.

[Two](gateway-cost.md#not-built) [entries](encoded-payouts.md#options) had rejected a direct conversion, because it states a rule twice. The way out is a second path that **decides nothing**: it takes a narrow kind of input, gives the general path's result for it, and refuses the rest.

| | `PlainReceiptReader` | `PayoutTemplate` |
|---|---|---|
| It takes | An entry that is `paid` or `submitted`, in any order and spacing, with only known fields, no escape, and numbers that need no normalization | A row without rare fields, metadata or a character that needs an escape |
| Anything else | That entry goes to Jackson, or the whole page if its structure is in doubt | Goes to the generator |
| A new field | Is unknown, so its entries are slow and never wrong | Is rare, with the same effect. The pieces that depend on the state are written once by the general path, and then reused. |
| The test | 20,000 pages with random damage must give equal results on both paths | 2,000 random rows must give equal bytes, with and without an employer's prefix |

A page with two arrays of receipts used to yield the second. It now yields both, so that the paths agree and no entry is dropped.

## Results

One profiled run before and one after, on 8 vCPUs of an otherwise idle machine.

| | Before | After |
|---|---|---|
| The gateways' worker threads, which decode and encode, µs a payout | 9.4 | 3.3 |
| Decoding, share of the gateways' samples | 28% | 12% |
| Routing a page of the log, which no longer decodes a body's names | 10% | 3% |
| Writing payouts, share of a router's samples under lookups | 28% | 18% |
| A router's loop, µs a looked-up key | 6.1 | 6.0 |

**The template gained less than I expected.** I had calculated 0.35 µs a row, and it took 1.1. Its check for escapes alone took 0.3 µs, and now uses a table. The router's total did not move beyond the noise of about 15% between runs.
A bank that adds a field of its own to every entry gets no gain.
