# One wrong clock deleted or misdated the wages that files are compared with

**Found by** a model, testing clocks.

**Symptom.** The home primary's clock was 40 days ahead for a minute, and a paid period was later paid again. So was a file that had been admitted while that clock was five days behind.

**Cause.** Files were dated, compared and expired by the primary's own clock. The expiry's deletions are permanent.

**Fix.** Files are dated and compared by the primary's clock only within the range of the two latest witnesses' clocks. They expire by a time that two witnesses have reached.
A release that 0.7.0 stored without a time counts as within the window.

**Tests.** `RepeatedWageTest.keepsTheClaimsWhileTheNodesClocksAreAhead` and `datesAFileByTheWitnessesWhileTheNodesClocksAreBehind`. The scenarios let time pass by stepping only the nodes' clocks, which was this fault. They now step the witnesses' too.
