# A file that was cut in its last bank number paid another account

**Found by** a model, while it fixed [cut amounts](wrong-amounts-from-valid-cells.md).

**Symptom.** The last cell, `5550123987`, was cut to `555012398`. It was as long as the other rows' numbers, and was sent.

**Cause.** The check compared the last number's length with the others', which proves nothing where lengths vary.

**Fix.** Without a final line break, a last bank number must prove that it is whole, by a fixed length and check digits. That is the rule for amounts.

**What remains.** A cut between two rows leaves a whole file, byte for byte. Comparing it with the previous run was rejected, because a file whose last workers have left is the same prefix.

**Cost.** A whole file that ends in an ordinary account number needs a final line break. The first fix also accepted `--expect-total`, [which was wrong](expected-total-accepts-cut-identifier.md).

**Test.** `PayrollFileTest.refusesLastAccountNumberWithoutCheckDigitsOrLineBreak`.
