# Two tables of a home shard shared a key prefix

No release had this bug. It came with the index of claimed payments, during the work on 0.8.0.

**Symptom.** The console's incident test timed out while it waited for the sign-off alert of two shards. The primary of one shard had
halted with `NoSuchElementException` in `HoldBook.createView`, and its successor halted half a second after it took over.

**Cause.** The new index took the letter `u`, which the list of unapproved runs already had. The list for all employers begins with a
zero byte, and so did the hash of one payment in 256. The listing took such a row for a held run, and found no hold. The console lists
those runs on its first page, so opening it stopped every primary of the shard in turn.

**Wrong guess.** The test had failed under heavy load, so it was first taken for a timeout, and then for a new health condition.

**Options.**

| Option | Result |
|---|---|
| Skip a listed run that has no hold | Rejected: it hides the overlap, and the index would also read the list's rows |
| Change the letter | Not enough: the letters were literals in seven files, and two tables of the format document listed them |
| One enum of the letters, which `HomeKeys` requires | Chosen |

The other letters that 0.8.0 adds were compared with their key spaces, and none repeats.

**Tests.** `HttpApiIT.followsTheIncidentToSignOffInTheConsole` failed in three runs before the fix. `ShardTableTest` requires distinct
letters.
