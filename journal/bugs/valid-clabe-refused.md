# A valid CLABE was refused as rounded

**Found by** a model, after the fix of [damaged bank numbers](damaged-bank-numbers.md).

**Symptom.** `002180001234567870` was refused for its zero after the 15th significant digit. One in ten of the CLABEs that start with `00` ends so.

**Cause.** That fix began to skip leading zeros, and a CLABE has 18 digits.

**Fix.** A number is not taken for rounded if it has kept a leading zero and a correct CLABE check digit.

**What remains.** Without a leading zero, one valid CLABE in 1,000 ends in `000`, and needs `--trust-long-numbers` as in 0.4.0. One rounded number in ten has a correct check digit, so the two cannot be told apart.

**Cost.** A padded, rounded CLABE passes with that probability. Any other rounded row of its file refuses the whole file.

**Test.** `PayrollFileTest.acceptsClabeThatEndsInZeros`.
