# An admitted file is a payable file

## The problem

In 0.7.0 the seal compared wages, and left most other rules to the write. Tests by a model found eleven ways in which the two disagreed. A file in cents was partly paid, a mistyped `replaces` left a run
"fully paid" without its worker, and an amendment that never got a payout cancelled a valid wage. Each check had been added for one case: the adapter's limits for any file, and invalid replacements only for held ones.

## One validation

| Rule of the write | How the seal applies it |
|---|---|
| `NewPayoutRules` | The router calls the same function for an uploaded row, and stores its verdict in the page. A row that breaks a rule must replay a payout. |
| A valid `replaces` | The account's shard calls `PayoutAppender.findReplacementRefusal`, as for the write. Before, it checked the end of the chain, and omitted three of the write's rules. |
| An unused key | The account's shard compares the row with the key's payout, if an earlier file has that key with other values or in a cancelled run. |
| No other employer has the payment | The seal reads the payment claims of all rows before it makes any. |

A dry run takes the same path, and ends before the first claim. A request without a declared file keeps a result for each row, unless it would be held.

| Option | Result |
|---|---|
| Look up every row of every file | Exact, but each file then needs every shard. A payroll of `default` is promised to be paid while another shard is down. |
| **Look up the rows that give cause** | Chosen. An ordinary file of `default` asks no shard. |

So two conflicts of a file of `default` that is not held still show only at the write: another employer's claim, and the key of a payout that was in no file. So does a replay with another name or reference, whose wage has its payout.
A salvaged file is exempt from the last three rules, because its rows were acknowledged one by one.

**Cost.** A file with new rows of another employer than `default`, and any held file, sends each row to its payment shard once more, for a read. That round trip replaces the probe which a quiet home shard sent first.
A correction of rows without payouts is compared twice: first without claims, and again with them if it has passed. Keeping those rows in memory instead would have grown with the file.

## An amendment and its original

The home shard admits an amendment, and the account's shard stores its payout later or never. The release used to cancel the original in either case.

| Option | Result |
|---|---|
| Keep cancelling, and raise an alarm | The client was told `not_committed`, and its acknowledged wage is still unpaid. |
| Release the original, and review only the amendment | A clerk could load 900,000, amend it to 5 without submitting that, and get the 900,000 approved. |
| Keep the original held after the release | A release is one position in the run's row, so it cannot skip a payout. Nothing would end the wait either. |
| Refuse the approval while an amendment has no payout | An abandoned request would block a whole payroll. |
| **The amendment's write cancels the original. Until the home shard has seen that payout, the review and the totals have both rows.** | Chosen. The account's shard orders the write and the release, so exactly one of the two is paid, and the approver has seen both. |

The home shard asks about the pending amendments before a review, an approval or a read of the run, for at most a second, and whenever a shard asks about the hold. A confirmation only removes a row, so it keeps the digest.
Confirmed originals are in the old list `amended_keys`. So a shard of 0.7.0 needs no new message, and a shard that loses the amendment still cancels the original, which the approver has not seen.

The write had a gap of its own. It appended the cancellation, and had the router send the payout again, so a router that died in between left the wage cancelled. Both records are now in one chunk, and the payout is checked against the original as it will be once cancelled.
A new record kind would have done the same, but only after the upgrade's finalization.

**What it costs.** If a declared amendment is never submitted, the worker gets the original's amount, at the original's account. `pay_runs_incomplete` then reports the run. A second amendment of that row is refused until the first is submitted.

## A threshold that a loss has taken

The manual's steps repeated the files before the thresholds. A file was then admitted without a hold, and its repetition had no new row.

| Option | Result |
|---|---|
| Only reorder the steps | One step out of order still pays without an approval. |
| Every file before the resume needs an approval | Up to 500,000 approvals after a restore, for employers that have no approver. |
| Refuse the threshold while unheld files exist | The resume still pays them. |
| Hold the stored payouts once the threshold is set | A new record that rewrites evidence on every shard, and only after the finalization. |
| **Hold every run's file until the home shard's resume** | Chosen. A threshold that is set meanwhile turns these holds into ones that need an approval. The resume releases the others. |

The home shard's outbox is paused until then anyway. Such a hold does not prevent the repetition of a lost reissue, as an ordinary one would.

**What it costs.** After a forced failover of one home shard, its employers' new runs also wait on the other shards, until that shard is resumed. The payouts then take the release's path, of which [holds.md](holds.md#measurements) has the rates.
A primary of 0.7.0 does not release such a hold by itself. It lists the run as `scheduled`, and an approval releases it. I chose that over a version gate, behind which a restore of a 0.7.0 backup would still have paid unapproved.

## The differential test

`AdmissionDifferentialTest` sends 40 random files for each of 6 seeds through a dry run, a seal and their submission, for three employers. About a third have one bad row, of six kinds. Clients are killed, resend a file or its requests, and abandon amendments.
The three verdicts must equal the model's, a refused file's other rows must be payable by any employer, and each wage must end with exactly the expected payment.

My first version lowered `max_amount_usd`, and the final audit of every such test failed, because its own payouts have the largest amounts. A wrong check digit takes the same path, and `IncidentIT` covers the amount.

## Still open

A seal keeps the payment claims that it has made if a shard fails between its read and its last claim, or if another employer's seal overtakes it there. [holds.md](holds.md#the-claims-of-a-failed-seal) has the options.
I considered one more: a claim names its file, and a later claimant asks that file's home shard whether it is dead. A submission relies on the claim without writing it, so the owner would also have to fence every router. It was not built.

A model suspected that a held payout which is blocked at its release is never asked about once it is unblocked. By reading, that cannot happen. A payout returns to `pending` only by the proof that its batch was not sent, and a held one is in no batch.
