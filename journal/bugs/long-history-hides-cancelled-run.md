# A long history hid a cancelled run

**Found by** a model, testing the pay command.

**Symptom.** A too-late wage was paid again if its account had six later payouts and the file had no stopped account, or if it had over 100.

**Cause.** `pay` [searched a fixed number of payouts](later-payouts-hide-too-late-row.md).

**Fix.** An account's row [lists its payouts in cancelled runs](../corrected-files.md).

**Test.** `CorrectedFileIT`, in `checkLaterPayoutsInFileWithoutStoppedAccount`, with 120 later payouts.
