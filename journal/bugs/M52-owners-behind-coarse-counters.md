# M52: Behind a coarse counter, owners lay outside their bounds

Found by: the fixer of [M34](M34-a-late-energy-counter.md), in virtual time.

| showed | cause | fix |
| --- | --- | --- |
| With a digit of 10 Wh, 64 of 720 owners were over 2 Wh outside, by up to 19 Wh. | Readings stood in, and count only up to a recent setpoint. A very slow battery gives power for longer. | What they show beyond that is in doubt. |
| With 1 Wh, 18 were, by up to 4 Wh. | Rounding does not cancel where a counter turns. | Each turn has a doubt of half a digit. |

With 10 Wh one owner of 720 is still 2.8 Wh outside, which is not traced. A few with either are up to 1.6 Wh outside, within the 2 Wh that the test allows for a meter's noise.

**Cost.** Doubts add up, though these errors cancel in a pool. Under a sharp signal its bounds go from about 18 to 30% with 10 Wh, and to about 12% with 1 Wh. The figures are as before.

**Tried.** Doubting all readings while a counter of 1 Wh stands still. Late readings then made the bounds 100% wide.

**Test.** `CountedEnergyTest.eachOwnersBoundsHoldBehindACoarseCounter`.
