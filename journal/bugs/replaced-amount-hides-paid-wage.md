# The old amount of a stopped chain hid a paid wage

**Found by** a model, testing the pay command.

**Symptom.** An account had two wages of 1,500.00. One was paid. The other was replaced with 1,650.00, which the run's cancellation stopped. The corrected file paid both 1,500.00 and 1,650.00.

**Cause.** Since wages are [judged by their chains](corrected-file-refuses-stopped-replacement.md), a stopped chain accounted for one row of each of its amounts.

**Fix.** It accounts only for a row with the amount of its last payout.

**Cost.** A row that returns to the chain's old amount needs `--allow-repeated-wages` if the run has paid that amount to the account.

**Test.** `CorrectedFileIT`, in `checkReplacedAmountOfStoppedChain`.
