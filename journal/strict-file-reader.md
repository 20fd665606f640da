# A file reader that proceeds only on what it understands

This supersedes the word lists of [unsafe-instructions.md](unsafe-instructions.md).

## The problem

`pay` ignored an unknown column unless 311 lines of patterns, in 17 languages, recognized a hold, a debit or a future date in it. Each round of testing by models found more words:
`Pay method=Check` was transferred, and so was a row with a Finnish payment block. The amount's header had the same design, with tables of units that must be refused, and `Net (quetzales)` was paid in dollars.
A file that was cut inside its last name was paid, and its run was `fully_paid`.

A list of dangers is incomplete by construction, and each omission is a wrong payment. A list of what is safe is incomplete too, but each omission costs one option.

## Columns

A column must be mapped, ignored by name, checked by `--require-value`, empty, or one of ten descriptive headers. The refusal prints the options, quoted for a shell.

| Option | Why not |
|---|---|
| More words | See above. |
| Refuse every unknown column, with no exceptions | `Department` and a spreadsheet's empty columns are in most files. Users who must ignore ten columns stop reading the list. |
| Only `--ignore-column` | Users would ignore `Status`, and lose the check that the old patterns made. |
| Let `--require-value` skip the other rows | A typing error would silently leave everybody unpaid, and the control total would mean something else. |
| Keep the check of execution dates | It needed a list of headers and a date parser that guessed. `--require-value 'Pay date=2027-01-15'` is exact. |

A model that tested it found one hole. A header of only symbols, such as a check mark, was normalized to an empty name, so a first column of ones and zeros passed as a data frame's index. Such a header now keeps its text.

What this gives up: an `Approved` column that is empty in every row used to stop the file, and now counts as empty. `Notes` is not descriptive, because that is where people write "left in May".

## The amount's header

Every word and symbol must be a word for a wage, or name the row's currency by the JDK's locale data. `--ignore-amount-word` dismisses one word.

| Option | Why not |
|---|---|
| Treat only text in brackets as a unit | `Net quetzales` and `Betrag in Rappen` pass. |
| One flag that trusts the header | With `Palkka EUR`, it would also waive the check of each row's currency. And `--column` matches headers without their symbols, so a later `Palkka (¢)` would pass. |

The class went from 181 lines to about 85. It loads the locales only for a word that is neither a code nor a common symbol.

## The last row

A missing final line break is evidence of a cut, and the old rule used it only for some columns. Such a row now needs a control total, which proves that no row follows, and a last cell that is certainly whole.
A name or a reference never is, because no total covers it. A cut between two rows leaves no evidence, so that is a stated limit, which `require_control_total` removes.
Requiring a total by default was rejected: a user without an independent figure would compute it from the cut file.

## Bank numbers

The old rules knew IBANs and US routing numbers of 8 or 9 digits. A routing number of 7 digits, a British account of 7, or a BIC in the account's field went to the bank.
Now an IBAN, a BIC or a US routing number selects the scheme, and otherwise the currency does. The check digits come from Commons Validator. An error says "swapped" if the exchanged fields are valid.

The first idea was to let the currency alone decide. That refuses euros to a US account, which exist, and a US routing number identifies itself well enough: a random 9-digit number has a
valid prefix and check digit about 4% of the time. Currencies without a table still accept any national format, because a wrong table would refuse real wages, with no option to override it.
The rules apply only to new payouts, so a stored one can always be replayed.

## Variants of the example file

69 generated variants of `examples/payroll.csv` had other separators, encodings, titles, empty rows and damaged cells. None was misread. Three ordinary forms are refused with their cause,
all by design: a last `reference` without a line break, a further column with values, and amounts in scientific notation.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Accepted and refused input

| Accepted | Refused, with the row and the cause |
|---|---|
| A byte-order mark; CRLF; comma, semicolon, tab or bar separators | Text that is not UTF-8, unless `--encoding` names it |
| Title rows, empty rows; headers in any order and case, as in `Account ID` | A row above the header that may be data; a subtotal row; more or fewer cells than the header; a value after the first header that has none itself; a repeated key; rows between two stray quotes |
| `1234.5`, `1,234.50`, `1.234,50`, `1 234,50`, `$1,234.50` | `1,234` and `1.234` without `--decimal-separator`; more decimals than the currency has; `1.2E+3`; an amount that an unquoted comma has split |
| In a comma-separated file, `"1,234"` JPY and `1.234` KWD | Those forms for IQD, or beside an amount that contradicts them; two notations for one currency; a symbol of another currency; zero or less |
| Bank numbers as `000123`, `'000123` or `="000123"` | `1.23457E+11`, `123456.0`, `1,234,567`, `####`; a number that does not fit its scheme; only zeros after the 15th digit, unless it is a valid CLABE with a leading zero, or with `--trust-long-numbers` |

An account number that has lost only its leading zeros cannot be told from a valid one. Keep that column as text.
The API's rules for new payouts apply too. A row that breaks one is accepted only if its payout is already stored.

### Control totals

A file that was cut off can look valid. Give `--expect-count N` and `--expect-total 20153.50`, with the figures of the system
that wrote the file. For several currencies, repeat the option as `--expect-total USD=20153.50`. A row labelled `Total` is
checked in the same way. It must have no account number. Without one of these, a file that is cut between two rows equals a whole one.
The setting `require_control_total` refuses every file without them.

Without a control total, `pay` refuses a file in which one row is the sum of three or more others, or whose last row has no line break.
With one, that row must still end in a cell that is certainly whole: a quoted cell, a currency, an ignored column, an IBAN, a CLABE, a US routing number,
or an amount that the total or its decimals confirm. If a refused file is whole, end it with a line break.

### Other columns

Every row is paid at once, by transfer. A column that `pay` does not understand may say otherwise, as `Pay method` or `Hold` can. So the file is refused until an option names each such column.

| The column | Option |
|---|---|
| Is one of the payout's, under another header | `--column account_id='Employee no.'` |
| Decides whether a row is paid | `--require-value Status=Approved`. The file is refused if a row has another value, whatever its case. Repeat the option to permit several values. `Hold=` demands an empty cell. |
| Has no bearing on the payment | `--ignore-column Hours` |
| Is empty in every row, or is `department`, `division`, `team`, `cost_center`, `cost_centre`, `job_title`, `first_name`, `last_name`, `email` or `bank_name` | None |

### Keys that can change

| Danger | What `pay` does |
|---|---|
| A spreadsheet rewrites a key such as `00417` or `2027-01-15` | It requires `--pay-run` for a file with such keys, so that they are recorded. |
| The locale decodes `--pay-run März` differently, as under cron | It refuses a non-ASCII ID unless the locale is UTF-8. |
| An ID looks like another one, through a typographic dash, an invisible character or a decomposed accent | It refuses the ID. It never corrects one, because that would change the keys of a run that is paid. |
| A key, an account ID or a name is an error value such as `#N/A`, a placeholder, or has a `?` for a lost character | It refuses the row. |
| An earlier file was paid under another spelling of the keys | The cluster refuses the file with the finding `respelled_key`. |
