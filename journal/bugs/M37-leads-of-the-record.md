# M37: What became of the known faults and leads of the record, pay and the desk

| fault or lead | verdict |
| --- | --- |
| An open record stood in for the closed one that got its receipt. | Fixed: [M21](M21-a-receipt-by-a-mark.md). |
| A withdrawal under a wrong reference said nothing. | Fixed: [R64](R64-withdrawal-that-lifts-nothing.md). |
| Owners of one unit lay up to 2.8 Wh outside their bounds. | Those that were traced were [the test's meter](M32-a-slow-unit-outside-its-bounds.md). |
| A poor fit drew a fall wrongly. | Fixed: [M28b](M28b-long-falls.md), [M33](M33-slow-falls-that-no-counter-shows.md). |
| A pool lay 0.01 Wh above its bounds, and a time in band 0.2 s. | Each was seen once, on a seed that has taken another course since. Of 64 figures of fresh seeds with real hardware, one lay outside: a direction with under 5 Wh, beside 21 kWh the other way. That is likely the meters' noise, and was not traced. The time in band was not looked for again. |
| A second of a battery with no lag at all lay 9 W of 5 kW outside the series' bounds. | Fixed: the quickest model took 90 ms, and one now takes none. `SeriesTest.eachSecondOfABatteryWithNoLagIsWithinItsBounds`. |
| Bounds are up to 48% wide. | Without counters they are a sixth narrower ([M33](M33-slow-falls-that-no-counter-shows.md)), and still up to 41% with flapping links. [A split](K47-a-split-widens-the-bounds.md) still widens them. |
| A resettled series differed from one read before, by 3 W. | Not reproduced: `HoweverItWasSealedTest` gives the same series from three sealings of the same rows. A late record between the reads would explain it. |
| With flapping links and no counters, pay was 1% off. | Fixed: [M30](M30-a-reversal-taken-for-not-following.md). The finer fit took the worst of three more seeds from 1.07 to 0.57%. |
| What a unit gave between its last note and a trip is not paid, and pay is between calibrated bounds. | No exact figure is possible, though narrower bounds may be. Two fleets can hand in the same records, and yet have given other power within them, or after the last. `CountedEnergyTest` holds its own seeds to 0.5% and bounds of 1%, and a trip to half a second. Other seeds miss both: the worst of 128 figures is 0.7% off, and the widest bounds are 1.6%. On 24 fresh seeds with real hardware, the worst was 0.16% off, and the widest 1.8%. |
| A wrong clock misdated a change of the keep. | [Fixed before](../decisions/the-pool-dates-a-change.md). |
| Of over 16 changes of the keep with no revision between them, the last 16 count. | It showed: 20 raises left 0.5 of 10 kWh requested. All changes that any cut has seen now count (`SettingsOfTheirTimeTest.eachOfTwentyRaisesCounts`). What stays is over 16 between two cuts, while the pool can command no unit. |
| What a lost record takes off the pool is taken off no owner. | No wrong pay, by reading: owners divide the pool's pay by shares. |
| A correction compares availability by sums. | No wrong pay, by reading: those sums, for each owner and quarter-hour, are what is paid. |
| One modelled sample moves PJM's scores by 0.1. | No record shows that sample, and the scores have bounds: [M7b](M7b-time-in-band.md). |
| After a restore, a stopped day was corrected to `stopped_s` 0. | Fixed: [R57](R57-correction-erases-a-shortfall.md), [R74](R74-corrections-that-took-trades-back.md). |
| The manual did not say that a restore takes grid limits back. | It does. |
| A restored pool took targets by the backup's sign, and loaded suspended units. | Fixed: [R56](R56-restored-pool-with-the-old-sign.md), [R75](R75-todays-tables.md). |
| The series had no schedule in a stop, and the statement none in its first 19 s. | Fixed: [M36](M36-the-schedule-of-a-rest.md). |
| After retention, `query changes` with no period is refused. | Rightly, since it would lack rows. The page on disputes now gives a period. |
| A counter of 10 Wh steps lay 0.4% under `_low`. | Not reproduced: in four pools of 30 such units, eight figures were at most 1.2% off, and used a third of their bounds. |
| A counter that is 8 s late lay above `_high`. | Fixed for such a counter: [M34](M34-a-late-energy-counter.md). |
| A record has the meter's error of when it is stored. | Stays, by reading. A corrected data sheet holds for earlier records too. |
| Up to seven minutes after the last target count as available. | The units were, as in the seven before a target. The manual now says so. |
| Four slips of the desk's commands. | Fixed: [R79](R79-small-slips-of-the-desk.md). |
| An award or a manual order was taken during a test of all units. | Both are now refused. |
