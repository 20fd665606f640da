# The last acknowledgement decided a file's alarm

**Found by** two models, testing the adapter `nacha`.

**Symptom.** The acceptance of one batch ended the alarm of a held one. An old report with a new time or name ended an alarm, raised a false one, became unusable, or disputed failed wages.

**Cause.** The index had one problem for each file, which each import replaced, and a report was known by its name, size and time.

**Fix.** The problem is computed from the [statements](../bank-reports.md#statements) about each entry without a result. A known content or line changes nothing. A file's timeout goes on until every entry is acknowledged.

**Rejected.** A pure function of the set for `accepted` against `rejected` and `pended`. The design has the reasons.

**Cost.** The log stores run lengths for each new statement.

**Tests.** `AcknowledgementOrderTest`, which tries every order and repetition of 16 sets of reports.
