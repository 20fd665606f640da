# The reports of an ACH bank

**Problem.** Models that tested 0.7.0 paid wages twice through the bank's reports in seven ways, several without anybody's mistake. There were two causes.

1. The bank's directory was the record of what is outstanding. A refusal lived in one gateway's memory for as long as the listing had the file, and a report was known by its name, size and time. So whatever removed a file from the listing counted as proof that nothing was outstanding.
2. An acknowledgement was applied to the rejections alone, and its alarm replaced the previous one. So the outcome depended on the order, and on repetitions.

## Deliveries

The log now has a **delivery** for each appearance of a file. It is appended after the listing and before the download, because a bank may delete a report at its download. It gets its content's hash once the archive has the bytes, and it is closed by an import,
by a repetition of imported content, by a replacement or by a dismissal. No failure is confirmed while a delivery is open. `ReportCollector` talks to the bank, and `ReportImporter` only to the archive.

| Question | Options | Choice |
|---|---|---|
| Who downloads? | Take the lease first; anyone | Anyone. A lease can expire during a download, so the bytes must be archivable without it anyway. |
| What ends a problem? | Any whole report of that name; only a report that the unusable one is a prefix of; one that has all its references, file names, addenda and settlements | The last. The first loses a cut `daily.ach` the next day, and the second refuses every correction. For a file that was empty or never read, nothing is known, so the name (and at least the size) decides, for 10 minutes. Our first version had no such limit, and compared single words instead of lines. A model then paid twice with the next day's report. |
| How does an operator dismiss? | A command; a new option; an item of `ignored_reports` | The item. A command needs a path from the router to the adapter, and 0.7.0 refuses an unknown option, which would stop its gateways during an upgrade. The ID is random, so that an item never matches a later delivery. |
| What does a bare name do? | Nothing; skip as before; bind to the first content | It silences only a file that cannot be a report. With "nothing", the upgrade would import reports that an operator had kept out. A binding needs a first content that a new gateway cannot know. |
| A change with the same name, size and time | Read everything at each listing; read again only while the time is recent; compare the first and last records | Read files again within 5% of the time, each at intervals proportional to its age. A directory may have 100,000 files of 64 MiB. A "recent" time fails on a server that stamps the business date. In a large directory the change is thus found late, and a replacement may leave before that. |
| A report that precedes its file | Import before each file; list before each release | List. The delivery records the first unsent file number, so a slow download delays no file. |

## Statements

The log keeps what each acknowledgement states about which entries: a status, a scope and a date, with run lengths. A line that adds nothing to that set has no effect. Parsing the earlier reports again would have needed no new format, but costs a read of each for every later one,
and their meaning would change with `rejection_codes`.

A line's totals may omit rejected entries. 0.7.0 tried none and all of them, so a line that was older than one rejection never matched again. Now any subset may be omitted: of single entries up to 16, and otherwise of up to 16 reports' rejections. Beyond that, the report is unusable, which is safe.
If several subsets match, an entry counts as included unless all omit it.

We wanted the outcome to be a pure function of the set, and it is for `settled`, `rejected` and `duplicate`. **It cannot be for `accepted` and `rejected`:**

| `{accepted, rejected}` means | Result |
|---|---|
| Declined | A bank that finds or repairs a rejected file says `accepted`, and a reissue then pays twice. |
| A conflict | Every ordinary rejection after an acceptance needs an operator's review. |
| **Declined, unless the acceptance is new and comes second** | Chosen. Reports that overtake each other give a needless conflict, and never a payment. |

`pended` and `accepted` are treated alike: only a later acceptance ends the alarm. An entry that is settled and rejected is `paid` or `declined` by the order, because a receipt cannot be withdrawn, and has a conflict in both cases.

## The upgrade

| Option | Result |
|---|---|
| New tables in the index | A gateway that ran 0.7.0, or was rolled back, lacks their rows. It would have to read the whole archive again, at 170,000 payouts a second and one request for each segment. |
| **Every event is a `RailReport` with new fields** | Chosen. 0.7.0 stores that message under its ID with its unknown fields, so its index is complete. A gateway folds those rows into memory at its start. No version gate is needed. |

An event that ends a delivery takes the ID that 0.7.0 computes for that file, so a gateway of 0.7.0 skips it. In the other direction, `LegacyImports` reads each report that 0.7.0 has archived, and records its hash and statements without a receipt.
What 0.7.0 has missed in such a report stays missed. While any gateway runs 0.7.0, it can still import a report or confirm a failure by its own rules.

## Costs

- A report takes three segments instead of one, besides the lease, and is read back from the archive. Unusable and partial uploads are archived too.
- The first start after the upgrade reads every archived report, and the files that they acknowledge. New reports and replacements wait for that, and payments do not.
- No file is sent while the outbound directory cannot be listed.
- A bank that writes an empty file for a day without returns needs a dismissal each time.
- Each gateway keeps the last delivery of every name, and every statement, in memory.

The reader of acknowledgements shares the CSV library with `pay`, but not its code. That reader is in `cli`, which `server` cannot use, and most of it concerns the options and keys of a pay file.
