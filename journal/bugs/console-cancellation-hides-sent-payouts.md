# The console called a run cancelled while all its payouts were paid

**Found by** a model, testing the console in a browser.

**Symptom.** A run of 30 was cancelled while the bank held its request. The dialog said "too late for 0", the page then said "The run is cancelled", and all 30
were paid. A corrected file would have paid them again. The same happened if a pause ended while the dialog was open.

**Cause.** The dialog counted only `paid` payouts as too late, counted them once, and discarded the reply.

**Fix.** The dialog also counts uncertain payouts, and follows the poll. No count before the request can be exact, so the result matters more: if the reply has a
paid, uncertain or pending payout, a second dialog shows the counts and warns about a corrected file. The run's page keeps that warning for later readers.

**Correction.** That fix still counted by state, so a wage that was cancelled by its key and paid by cheque showed as cancelled, and a declined one did not show.
The console now uses the reply's [groups](too-late-rows-cancelled-later.md), as the command does.

**Cost.** None.

**Test.** `dialogs.test.js`, which `ConsoleDialogsIT` runs.
