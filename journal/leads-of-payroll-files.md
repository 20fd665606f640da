# Leads in payroll files, payroll commands and the SDK

A model made these checks. Each ran once.

## Do the tests fail without their fixes?

The tests of the fixes for titles, amounts, rewritten keys, holds, bank numbers, `audit` and an unavailable shard had only been seen to pass. In a copy, each fix was disabled or its
class replaced by 0.4.0's, and its test was run. All 26 such changes failed their unit test. So did each cluster check of rewritten keys and of an unavailable shard, for which several fixes were disabled together.
No test needed strengthening.

My first change for the cluster checks threw a `NullPointerException`, so every check failed for the wrong reason. Only the messages showed that, and I repeated it.

## The SDK's retries and threads under faults

24 threads shared one session for 65 s, half with single payouts and half with batches, and a retry timeout of 2 s. Meanwhile a router and a primary were killed, and both routers and another primary were paused.

| The SDK's answer | Stored afterwards | Absent |
|---|---|---|
| Committed | 29,271 | 0 |
| `UNKNOWN` | 96 | 0 |
| `NOT_COMMITTED` | 0 | 142 |

All 4,006 reads found the payout that another thread had just written, and `audit` was balanced. No fault was found.

## Other forms of a file

`pay --dry-run` read 69 rewritten forms of `examples/payroll.csv`, with other separators, line breaks, notations and damaged cells. It misread none. It refused 24 with a cause, and kept
the other differences, which were in holders' names. `cancel --file --dry-run` misread none of 67 forms of a key list.

## Settled elsewhere

| Lead | Where |
|---|---|
| `uncertain resolve` ignores the bank's amount, currency and account number | [Fixed](bugs/resolution-overrides-bank-file.md) |
| `Amount (¢)` is read as `amount` | [Fixed](bugs/hold-columns-and-future-dates.md) |
| A run without a manifest whose keys were all rewritten | Other spellings are refused. Unrelated keys [cannot be](bugs/corrected-file-repeats-too-late-rows.md). |

## Seen by a tester, and not changed

- `pay` retries every 0.5 s although a proxy sends `Retry-After`.
- `12,34,56,789` passes as an account number. So did `1234.5`, until a [later fix](bugs/decimal-fraction-passes-as-account-number.md).
- A repeated `reissue` exits with 0 although its replacement is declined. It prints that state.
