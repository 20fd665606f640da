# Where an ACH file goes

**Problem.** The log decided which entries a file has, but each gateway's options decided which archive it was, which directory had the staged file, and whether its bank still counted. Models paid wages twice with a copied archive, a removed bank
and a rename that copies, and lost a file with a changed directory.

## Two copies of an archive

| Option | Result |
|---|---|
| Commit the location in the shards' configuration | Shards change one at a time, so both copies are in use meanwhile. A file also needs no shard, and a restore could bring the old value back. |
| A marker for each file on the bank's server, created exclusively | One copy wins, but it may be the stale one. Markers accumulate in a directory that the bank owns. |
| Refuse a copy until an operator has closed the original with an option | Safe, but a new endpoint for the same bucket would stop payments until then. |
| An unreadable object as the original's next segment | It would stop 0.7.0 too. But if both locations are one storage, or one replicates into the other, it ends the live log. |
| **The archive knows its location. The first gateway on a copy appends a move to the original, and copies all segments up to it.** | Chosen. Create-if-absent on the original's next segment is a fence against every write in flight. The same segment is in both logs, so an alias or a replication does no harm. |

A gateway never moves the log back to a location that it has left, so a stale file cannot undo a move. If the original cannot be closed, only the operator knows that nobody writes there, and says so in `previous_archive`.
An original that has no log at all counts as renamed.

Limits: one wrong file that names a whole copy moves the archive there, which stops the other gateways with an alarm and pays nobody twice. A gateway of 0.7.0 ignores a move. Two copies that were both made before the first start of 0.8.0 each take themselves for the original.

## A rename that fails

A server on object storage may rename by copying and deleting. If the deletion fails, the bank has the file and the source remains, and the bank may collect the copy before anyone looks.

| Option | Result |
|---|---|
| Repeat unless the inbound name exists | An absence again. It only narrows the window. |
| Never repeat after an error | A missing permission would need an operator's statement for each attempt. |
| Count the file as sent, with an alarm | Every later file fails in the same way, and all their wages need a reissue. |
| **Repeat only on evidence that nothing was copied, and otherwise hold all files** | Chosen. The evidence is a directory with the target's name, or a denial while a probe file can be deleted in the staging directory. |

A lost reply is still repeated unless both directories have the file, because connections fail often, and it needs a failed deletion and a collection too.

## A removed bank

The shard takes a bank that no file names for closed, and sends the replacements. So its adapter now closes at the removal. That leaves a gateway with a stale file, or a bank that is listed again.
Declining the queue at the removal would not cover a staged file, so the same hold is written instead. Only the removal of a retired bank writes it, because one wrong file that lacks the current bank must stop nothing.
If every gateway is stopped for the removal, or cannot reach the archive then, no hold is written.

Closing also frees the local index, whose lock had blocked the adapter of a bank's new URL. Sharing one index between two adapters would have kept the old one delivering to the old address.

## A replacement at its cut-off

The archive cannot know that an operator has reviewed a conflict, so it cannot judge a chain by itself. It judges only what arrived after the replacement was queued: a new receipt ID, a settlement without a return, an open report that names an earlier payout, or any unusable report.
Such an entry is declined in the segment that stages its file, so no gateway of any release sends it. Waiting instead is impossible, because files are ranges of ordinals.
Our first version ignored an unusable report that names no earlier payout, because one unfinished upload at the cut-off fails all replacements. A model then paid twice with a cut, a compressed and an unmatched dishonor. A withdrawal costs only a reissue.
It also paid twice with a settlement after a reviewed conflict, which has no new receipt ID. `ReplacementTest` has both.

Limits: a dishonor is too late between the shard's last lookup and the queueing, and once the file is being uploaded. A conflict at another bank is not seen. Where the archive lacks a link of the chain, as after a cancellation, any new conflict of the account counts.
After a rollback, 0.7.0 finds the acknowledgement of a file with a withdrawn entry unusable.

## The lease

The worker renewed its lease between requests, so one slow request lost it. A timer now renews it, for at most 120 s after the worker's last progress. A crashed gateway is still replaced after 10 s, and a hung one after 130 s.
