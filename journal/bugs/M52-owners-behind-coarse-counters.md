# M52: Behind a coarse counter, owners lay outside their bounds

Found by: the fixer of [M34](M34-a-late-energy-counter.md), in virtual time.

| showed | cause | fix |
| --- | --- | --- |
| With a digit of 10 Wh, 64 of 720 owners were over 2 Wh outside, by up to 19 Wh. | Readings stood in, and count only up to a recent setpoint. A very slow battery gives power for longer. | What they show beyond that is in doubt. |
| With 1 Wh, 18 were, by up to 4 Wh. | Rounding does not cancel where a counter turns. | Each turn has a doubt of half a digit. |

Of 960 owners on other seeds, some were still up to 4.5 Wh outside. Three causes were traced:

| cause | fix |
| --- | --- |
| A counter's step was believed, and it was suspected only later. It may have been a digit ahead, and late readings showed again what it had. | Both come into doubt as it is first suspected. |
| A counter that never turned had no doubt for its two ends. | A digit is in doubt every five minutes of work. |
| Half a digit is enough only for many turns. | The first eight of those five minutes have a whole one. |

Of 1,920 owners with each digit, the worst is now 0.5 Wh outside with 1 Wh, and 0.9 Wh with 10 Wh. The test's truth is the meter, read ten times a second, and that sums more noise than any counter does.
So the test allows 1 Wh, and its former 2 Wh only for a unit of 200 kW, which was 1.3 Wh outside after trips. The two misses over 0.6 Wh were not traced.

**Cost.** Doubts add up, though these errors cancel in a pool. Under a sharp signal its bounds go from about 18 to 30% with 10 Wh, and to about 12% with 1 Wh. The figures are as before.

**Tried.** Doubting all readings while a counter of 1 Wh stands still. Late readings then made the bounds 100% wide.

**Test.** `CountedEnergyTest.eachOwnersBoundsHoldBehindACoarseCounter`.
