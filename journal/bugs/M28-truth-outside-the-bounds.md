# M28: The truth lay outside the bounds of pay in five ways

Found by: a tester of pay.

| showed | cause | fix | test |
| --- | --- | --- | --- |
| Meters that read 4% high had bounds of 0.14%. | A meter's error could be stored only in counters. | A record without counters is stored with that doubt alone (`StatedDoubt`). | `ReportsTest.soIsOneWithoutCounters`, `BoundsTest` |
| 13% of a slow battery's energy was in no bound. | Counters end 10 s into a fall, and were taken for all of it. | What the counted part shows to be left is in doubt (`SlowFall`). | `BoundsTest.aSlowFallOutlastsItsCounters` |
| After a crash of the agent, 17 Wh were stated as 10 to 11. | That passed for a trip, but the inverter went on. | Such an agent's notes doubt the rest of the hold (`Agent`). | `AgentCountersTest` |
| A true 22 Wh had a lower bound of 37. | A late doubt was cut to its own record's energy. | The rest is carried back (`RecentPay`). | `BoundsTest.aLateDoubtIsCarriedBack` |
| A true 3 Wh had bounds of 44 to 46. | The doubt after a contradicting rest waited for a load. | The next record of any setpoint states it (`Delivery`). | `UnseenChangeTest.thatDoubtWaitsForNoFurtherLoad` |

At first a fall began at the last record's mean, with a margin of 2. That took rising units for very slow ones, and widened a sound pool's bounds past 1%. A margin of 1.5 followed, and [went too](M33-slow-falls-that-no-counter-shows.md).

**Cost.** Those bounds are wider, and no figure changes. A segment with a record of the first kind has format 6. Records that are sealed without their doubt stay so.

**Later.** [M29](M29-a-very-late-doubt.md), [M33](M33-slow-falls-that-no-counter-shows.md) and [M35](M35-doubts-lost-on-the-way.md) mend what this left.
