# A gap without a full collection

## The problem

A crash with a gap of 500,000 took 2.2 s, of which the collector paused the standby for 250 ms. One full collection took 90 to 140 ms of that. A larger old generation [had not removed it](apply-cache-misses.md).

## The cause

Two things filled the old generation, or seemed to.

- The slices, read-ahead blocks and open payouts that are live at any time take about 40 MiB. A survivor space had 32, so each young collection promoted objects that were about to die.
- The parallel collector starts a full collection when the *padded* mean of the promoted bytes exceeds the free space. The padding is three deviations, and a gap's promotions vary between 10 and 70 MiB.
