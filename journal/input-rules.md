# Refusing input that would pay wrongly

## The problem

Release 0.3.0 kept its promise for each key, and still paid workers twice or wrongly, because the input was wrong:

- A locale turned `--pay-run März-2027` into other keys, and everyone was paid again.
- The key `"k "` became `"k"` in a header, and stayed `"k "` in a body.
- A masked account number from our own export, `N/A`, DEM and $90 trillion all reached the bank.
- Two stray quotes made one cell of six rows. A file that was cut off paid $18 instead of $1,840.
- `uncertain resolve --as cancelled` would have cancelled a payout that a misspelled column called paid.

## Where a rule for new payouts runs

A stricter rule must not strand what an earlier release accepted: a client that retries a stored payout must get its replay.

| Option | Result |
|---|---|
| Add the rules to the request's validation | Rejected. A retry of a stored payout would get `not_committed`, and the client would pay it under a new key. |
| Check on the primary, after the lookup of the key | Rejected. The claim is committed first, so a typo would bind the key to the account permanently. |
| The router reads the payout first | Rejected. A second path would have to order itself with the batch's other writes, and with the session token. |
| **The router sends the write without a claim** | Chosen. The primary already answers a write that has no valid claim: it replays a stored payout, and otherwise creates nothing. It needed no new message. |

The price is that a bad request gets 503 instead of 400 while its shard is down. That is the truth: the payout may be stored.

The first version never sent such a write, because only a finished claim started an account's writes. It timed out after 10 s. A check
that asked only whether the payout was created passed, and one that looked at the error code found it.

## Refuse, and never normalize

Normalizing an ID to NFC, or trimming a key, would change the keys of runs that are already paid. So each look-alike form is
refused, and one form stays valid. That leaves the run that an earlier release paid under the form that is now refused. For
it, `pay` looks up the other spellings of its first rows: decomposed, decoded as ASCII or Latin-1, and with other leading
zeros. One hit for the same worker refuses the file. A lookup for every row would multiply a numeric file's reads by 12.

A file with its own numeric keys has no run, and so no manifest. The options were:

| Option | Result |
|---|---|
| Derive a run from the file's amounts and names | Rejected. Fixed salaries repeat each month, and any correction changes the fingerprint. |
| Refuse every numeric key | Rejected. `417` survives a spreadsheet, so this breaks users for nothing. |
| **Require `--pay-run` for a key that a spreadsheet would rewrite** | Chosen. The first file then gets a manifest. |

## Bank numbers and amounts

Only formats that identify themselves are checked: IBANs, and US routing numbers of dollar payouts. The check digits come from
Commons Validator. Canadian routing numbers also have nine digits, and receive dollars, so those that start with `00` pass.
Canadian credit unions, whose numbers start with `08`, need a BIC for dollars.

One maximum in major units cannot serve all currencies: 100 million is absurd in dollars, and a manager's wage in rupiah. A
setting for each currency would leave 150 defaults to choose. The limit is in dollars, times a fixed power of ten.

The JDK does not say which currencies are withdrawn. Deriving that from its country table would depend on the day on which
a process started, so the list is explicit.

## Columns that `pay` does not read

Refusing every unknown column is the safest rule, and would break every file with a department. Refusing by header alone
breaks a file whose `Transaction Type` is always `Credit`. So the header selects a rule, and each cell must pass it. Flags and
statuses have a list of harmless values, and free text has a list of harmful ones. A date passes only if no reading of it,
day first or month first, is in the future. Other languages have [a smaller set of rules](bugs/non-english-hold-columns.md).

`uncertain resolve --as` does use the strict rule, because its files are rare, and a wrong cancellation pays twice.

## Stray quotes

The file is valid CSV, so the parser cannot help. If the two quotes are in different columns, the cell count is already wrong.
If they are in the same column, the cell between them has a line break and at least one row's separators. That is the rule. An
address with that many commas is refused too, with its lines.
