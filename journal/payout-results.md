# The bank's result, an operator's record, and what is owed

Release 0.3.0 had one `state` for both the bank's result and an operator's resolution. A receipt with another amount was a ledger's
contradiction and nothing else, so its payout looked like any uncertain one, and was cancelled and paid again. A late receipt set a flag
that no filter found. And once a declined payout permits a replacement, an operator's `declined` followed by a `paid` receipt would pay twice.

## Where the bank's result goes

| Option | Verdict |
|---|---|
| A new field for the bank's result, while `state` keeps the operator's | Every total by state stays wrong: a run would be fully paid with a payout that the bank declined. Every stored row needs the field. |
| `state` follows the receipt, and the operator's state moves to its own field | Chosen. Only resolved rows change, and their recorded state is in the action log. It ends the promise that `paid` never turns back, which returns end anyway. |

A mismatched receipt is attached in the record that closes its batch. If the later lookup attached it, a cancellation would fit in between.

An alarm that cannot end gets ignored, so an operator can settle a conflict. That alone does not permit a replacement: it takes the bank's
return, or an explicit statement that the receipt moved no money. For the same reason a failed payout can be written off, and a payout that
was cancelled on request is not owed.

A decline that only an operator recorded permits no replacement. The operator can resolve it again as `cancelled`, which is the same
statement by the bank that a replacement has always needed.

## The reissue's key

`KEY:retry` would be readable, but a key may already have 255 characters, some banks keep only 35, and the suffix collides with a pay run's
split keys. So it is `reissue-` and 104 bits of the key's SHA-256, 34 characters in all. `replaces` has the readable link.

## Migrating at different positions

Nodes convert their state at different log positions, and apply the rest of the old log with the new code. So an old record must give
each row the version that 0.3.0 gave it, or a resolution's `expected_version` would match on some nodes only. That ruled out a new version
for a replacement whose original turns out to be paid. I first changed that field without a version on all rows, and the simulation
reported `version-reused` in 1 of 200 seeds. Only rows from before the upgrade are now changed that way.

## Replacements that outlive their original

A model's audit of a restore under load found 107 workers paid twice. A payout had been cancelled and replaced after the backup. The restore
rebuilt only the replacement, the re-run submitted the original again, and an operator truthfully resolved it as never received and
reissued it. Only a replacement's insertion wrote the link, so a resubmitted original now looks for its rebuilt replacement. If a middle
payout of the chain is lost, no link can be known, so the primary refuses to replace any payout of that account that may precede it.

## Details moved from the manual

The manual had these details until it was shortened for 0.7.0.

### Replacing a failed payout

A declined payout has the bank's `decline_code`. A returned one has the state `declined`, and a `return` object with the code. Each
cancelled, declined or returned payout permits one replacement. A return of another amount is a conflict instead.

| Situation | Command |
|---|---|
| The request was right, as when the bank never received it | `reissue KEY...`, or `reissue --pay-run ID` or `--all` for all that an operator resolved as cancelled |
| The destination was wrong | `pay`, with a new key and the old key in the column `replaces`. `reissue` is refused if the bank's code says that the account is closed, frozen or invalid, as `R02`, `R03`, `R04` and `AC04` do. |
| The worker was paid in another way | `write-off KEY...`. The payout can then no longer be replaced, and an unsent replacement is stopped. |

`reissue` pays the stored request again, under a key that is derived from the old one. So it is safe to repeat. With `--dry-run`, the cluster checks each payout, and the command lists the refused ones. `cancel`, `reissue` and
`write-off` also take `--file F` with an export or a payroll file that has `idempotency_key`, `--dry-run`, and `--report F` for the result of each key. An export without its closing rows may be cut off, and
needs `--allow-partial-export`. `cancel` and `write-off` attempt every key of a file before they retry any, so their report lists the retried keys last.

A repeated `reissue` sends nothing. If the payout's last replacement has failed and is owed, or was cancelled on request while the wage is neither paid nor written off, it names that replacement and exits with 4.
To pay the wage, reissue the named key.

With `remote_bodies_enabled=false`, a region's loss can leave a reissue `unresolved`. Repeat the reissue. If that gets `idempotency_conflict`,
because the original was rebuilt from the bank's receipt, `cancel` the unresolved payout and `reissue` that one.

Release 0.3.0 repaid wages without a link. So one of its payouts is not reissued if the account had a later one in that release. Check it, and write it off or pay it with `replaces`. The same holds for a payout of 0.4.0 with a conflicting receipt, or whose return was recorded after the upgrade.

A replacement is refused if the bank may have paid the original, or any payout that it replaces. An operator's record of a decline
is not enough: resolve that payout again as `cancelled`, with the bank's confirmation that it will never pay it.

A restore or a forced failover can rebuild a replacement without the payout that it replaces. That payout is linked when it is submitted
again. Until then, the account's earlier payouts cannot be replaced, because any of them may be the same wage.
