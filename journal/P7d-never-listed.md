# P7d: Units that never follow, and are never listed

**Showed.** Of 186 real units that ignored all commands, 123 were listed as `not_following` after 115 s. 33 had never been asked for power, and 14 of the rest for over 1.2 kW.

**Cause.** A unit with no load shows nothing. One whose like sleep or rest must fail twice, 40 s apart, and is not asked again while the pool has power to spare.

**Tried and undone.** Ruling a stall out if the inverter's baseline was already on the side that was asked listed 140. But it also listed sound units that were slow to start, one of them in `TroublesAreTrueTest`.
Asking as well that the unit had had the time to settle left 125.

**Still open.** It needs a retest that does not wait for a need, as [P7c](P7c-listed-on-one-reading.md) does. `TroublesAreTrueTest.soIsEveryOneOfARealFleet` is expected to fail.
