# P7d: Units that never follow, and are never listed

Found by: a developer who tried to break fixes that others had made.

**Showed.** Of 186 real units that ignored all commands, 123 were listed as `not_following` after 115 s. 33 had never been asked for power, and 14 of the rest for over 1.2 kW.

**Cause.** A unit with no load shows nothing. One whose like sleep or rest must fail twice, 40 s apart, and is not asked again while the pool has power to spare.

**Fix.** A unit that the pool's work has not shown to follow gets a load for the purpose, which is left on until it has moved or no stall can explain its standing still (`Exam`, `Examining`).
In three pools of 500, all 74 that ignored commands were listed within 8 minutes, and no sound one.

**Test.** `TroublesAreTrueTest.soIsEveryOneOfARealFleetInTheEnd`.

**Tried and undone.** Ruling a stall out by the baseline alone listed sound units that were slow to start. Trusting a kind's learned minimum, to make the loads smaller, listed sound units that were weak or had a higher one.

**Still open.** It takes minutes, so `soIsEveryOneOfARealFleet`, which allows 115 s, is expected to fail. An unloaded unit shows nothing, and any load may fail to come, so the band limits how many can be asked at once.
A band under 6.6 kW has no room for the load that can fail an idle unit, and a pool at rest [gives none](P7f-test-loads-cost-notices.md).

**Cost.** Up to a quarter of the band is on units that may not deliver it. A unit that would have slept is woken once an hour.
