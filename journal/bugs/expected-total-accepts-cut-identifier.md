# `--expect-total` accepted a file that was cut in its last identifier

**Found by** a model, testing the pay command.

**Symptom.** A file lacked its last three bytes, and had the right count and total. The bank got the account number `55501239` instead of `5550123987`. A cut key was paid, and the whole file then paid that worker again.

**Cause.** `--expect-total` skipped the whole [check of the last cell](cut-last-bank-number.md), although a total proves only the amounts. The refusal even advised that option.

**Fix.** The option exempts only a last amount, and is advised only for one. A total row already worked so.

**Cost.** A whole file that ends in an ordinary account number, or in a key that is shorter than another, always needs a final line break.

**What it missed.** A cut key that is still as long as every other key of the file. [A later fix](cut-identifier-as-long-as-the-others.md) refuses that too.

**Test.** `PayrollFileTest.acceptsExpectedTotalAsProofOnlyOfLastAmount`.
