# M20: A small pool's time in band was stated 5% too low

Found by: `StatedTimeInBandTest`, whose seed 6 began to show it when small pools came to be corrected less often.

**Cause.** Each record is scaled to its own energy, so the rebuilt curve has a jag at every record's end. True power has none, and mostly lies inside the band, so jags leave the band more often than they enter it.

**Fix.** Time in band is judged on the curve smoothed over half a second, by no more than its margin. On 48 fresh runs of 30 real units, the mean error went from -1.5 to -0.3% of the requested time.
Three runs were over 4% off, and one still is, at 6.3%: no record says where power lay within it. The bounds are for that.

**Smaller pools.** With 8 units the figure is further off, which is [a figure](../../docs/figures.md#bounds-of-pay) as long as the bounds hold. In 3 runs of 120 they did not, by up to 10 s.
One had a 200 kW unit whose meter's noise was six times the pool's band, and the bounds of power had no term for noise. They now have the root of the working units' summed squares, each with 0.1% of its ratings.
That share is the first that was tried. Those 120 runs and 60 more then all held.

**Cost.** A lone unit of 10 kW has 60 W more on each side of a settled second. Energy is not affected.

**Test.** `StatedTimeInBandTest.alsoWithEightUnits`.

## The tail

Changes of the planner gave seed 7 another course, on which the stated time is 4.9% too high, for a limit of 4%. The settlement of a405aadf states the same figure for it, and the truth is within the bounds.
The longest wrong stretch is in a record of 7 s of a slow unit that the model fits badly. On 148 fresh seeds the bias is -0.06%, the mean error 1.05% and the worst 5.7%, and four are over 4%.

Four ways to replay a record more exactly left seed 7 at 4.5% or more. Counting each tick's chance of being in band, smoothed over 1.5 s, gave 3.7% and one fresh seed over 4%.
But it raised the mean error by 9%, and was picked from 100 variants with seed 7 in view, so it is not in. 
Later changes of the planner gave seed 7 another course again, on which it is 0.1% off. Nothing was mended for that. On b0e8f2b7, seeds 4 to 63 were 1.2% off on average and 4.0% at worst, and the truth lay within the bounds in all.
An estimate whose bounds are true is no wrong answer, so this is [a figure](../../docs/figures.md#bounds-of-pay). The test holds all nine seeds to 4% again.
