# An unusable ACH report that was emptied, deleted or ignored released the replacements

**Found by** models that read the adapter's assumptions and other ACH software's bug reports. Deleting was a known issue.

**Symptom.** A cut file of dishonors raised its alarm, and the reissues waited. The bank uploaded it again, which first emptied it. The alarm ended, and 20 of 20 wages were paid twice.

**Cause.** The refusal lived in a gateway's memory while the listing had that size and time, and a file without records parsed as a whole report.

**Fix.** The log keeps the delivery open until a whole report replaces it, or an operator dismisses it with a reason. A file without records is unfinished. See [the design](../bank-reports.md).

**Rejected.** Only refusing empty files. Deleting, purging and overwriting would have remained.

**Cost.** `ignored_reports` takes `REPORT_ID=REASON`, and a bare name no longer skips a report.

**Tests.** `ReportDeliveryTest.keepsAnUnusableReportOpenUntilAWholeOneReplacesIt`, `takesAFileWithoutRecordsForUnfinished` and `dismissesOneDeliveryWithAReason`.
