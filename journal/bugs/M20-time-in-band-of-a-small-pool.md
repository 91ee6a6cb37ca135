# M20: A small pool's time in band was stated 5% too low

Found by: `StatedTimeInBandTest`, whose seed 6 began to show it when small pools came to be corrected less often.

**Cause.** Each record is scaled to its own energy, so the rebuilt curve has a jag at every record's end. True power has none, and mostly lies inside the band, so jags leave the band more often than they enter it.

**Fix.** Time in band is judged on the curve smoothed over half a second, by no more than its margin. On 48 fresh runs of 30 real units, the mean error went from -1.5 to -0.3% of the requested time.
Three runs were over 4% off, and one still is, at 6.3%: no record says where power lay within it. The bounds are for that.

**Open.** After [the bound on overdrive](../decisions/overdrive.md), seed 12 was off by 4.3%, where 4% is allowed. That was no new bias: on 24 fresh seeds the mean error is 0.1%, its deviation 1.2% and the worst 2.5%.
Later changes moved that seed to 3.3%, so it is held to the limit again. Nothing was mended: a run in some dozens is over 4%, and more are with fewer units. `andIsAsNearTheTruthWithFewerUnits` is expected to fail.
