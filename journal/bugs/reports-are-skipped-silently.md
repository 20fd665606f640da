# Four kinds of ACH report were skipped without an alarm

**Found by** a model, testing the adapter `nacha`.

**Symptom.** Each hid a dishonor, and its wage was paid twice: new content with the same name, size and time; a reused name in `ignored_reports`; a link or a subdirectory; a file with fewer records than its controls count.

**Cause.** The listing stood for the content, only regular files were listed, and control records were not compared.

**Fix.** Reports are known by their hash, and listed files are read again. Links, subdirectories and hidden files are listed, and what cannot be followed is a problem. A name alone skips no report. Counts and totals are checked. See [the design](../bank-reports.md).

**Rejected.** Refusing a file whose controls differ. Its entries are each checked, and a dishonor among them should take effect, so it is imported and stays open.

**Cost.** Up to 5% of a worker's time goes to reading files again. In a large directory, a change without a new size or time is found late.

**Tests.** `ReportDeliveryTest.importsNewContentWithTheSameNameSizeAndTime`, `skipsNoReportByItsName` and `keepsAReportOpenThatHasFewerRecordsThanItsControls`, and `SftpBankServerTest.listsLinksSubdirectoriesAndHiddenFiles`.
