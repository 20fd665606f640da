# A report that the bank deleted at its download was lost

**Found by** a model, testing the adapter `nacha`.

**Symptom.** Without any fault, 3 of 10 reports of dishonors were lost, and 600 of 2,000 wages were paid twice.

**Cause.** A gateway downloaded a report, and dropped the bytes if another had taken the lease meanwhile.

**Fix.** The log has the delivery before the download. The bytes are archived without a lease, and stay in memory while the archive fails. Any gateway imports them from the archive. A delivery that vanishes without its bytes is a problem. See [the design](../bank-reports.md).

**Rejected.** Taking the lease first. It can expire during a slow download.

**Cost.** Two more segments for each report.

**Tests.** `ReportDeliveryTest.importsAReportThatIsDeletedAtItsDownloadWhileAnotherGatewayTakesTheLease`, `keepsAReportOpenThatVanishesDuringItsDownload` and `keepsADownloadWhileTheArchiveFails`.
