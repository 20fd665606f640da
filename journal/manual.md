# A shorter manual

## The problem

`docs/` had 71,500 words, and the changelog 9,400. Each fix had added its corner case to the nearest sentence. Table cells ran to 80 words, the fault tests' figures were
those of 0.3.0, and terms such as "lag bound" were used on nine pages and defined on none of the introductory ones. The goal was 45,000 words that a newcomer understands at first reading.

## Options

| Option | Verdict |
|---|---|
| Shorten each sentence | Rejected. The sentences were already so dense that they were the problem, so many had to grow. |
| Delete the corner cases | Rejected. They are true, and a maintainer needs them. |
| Keep what a user or an operator decides by, and move the mechanisms to the journal | Chosen |

The manual keeps the promises, assumptions, residual risks, limits and procedures. The internal rules and thresholds that it lost are in the section "Details moved from the manual" of the matching journal file,
as they stood. The lists of fixes are in [fixes-by-release.md](fixes-by-release.md). The cost is that the release archive, which has no journal, lacks those details.

Two tables of condition codes, one for the meaning and one for the remedy, became one in `health.md`. The pages on partial failures and on the primary role were merged, and so were those on
fault tests and the simulation. The adapter's contract got a page of its own, because an operator never needs it. The shell examples are unchanged but for two reasons' texts, so `DocumentationIT` checks the same as before.

## Terms

| Earlier entries say | The manual says |
|---|---|
| Lost orders | Lost operator actions |
| Values in force | Committed configuration |
| Old disks | Disk rollback, rolled-back disk |
| Evidence, of a record; evidence-only mode | Metadata; metadata-only mode |
| Evidence, of a seal | Selected log |
| Withheld, of a key or an account | Blocked |
| Withheld, of a body | Unverified |

Names in the API, the settings and the commands are unchanged, and so are the messages that operators search for.
