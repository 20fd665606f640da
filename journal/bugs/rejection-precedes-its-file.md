# A rejection that was written before its file existed declined that file

**Found by** a model, testing the adapter `nacha`.

**Symptom.** The SFTP server was down at the cut-off, and the operator rejected the missing file under its expected name. After the repair the file was sent and then declined, and a reissue paid 20 of 20 wages twice.

**Cause.** Only a report about the open file counted as premature, and reports were read first only for a file that was already staged.

**Fix.** The directory is listed before every release, and each delivery records the first file that the bank did not have. Its lines about such files are ignored, and every later rejection of them is a conflict.

**Rejected.** Importing all reports before each file, which would delay a cut-off by the longest download.

**Cost.** No file is sent while the outbound directory cannot be listed.

**Tests.** `ReportDeliveryTest.declinesNothingForARejectionThatPrecedesTheStartOfItsFile`.
