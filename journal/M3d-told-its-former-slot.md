# M3d: A unit that was told its former slot again had its records stored there

Found by: a tester of the core.

**Showed.** A node was paused while 100 units got new slots. When it was back, 49 records with a receipt stood beside no command or the wrong one, and 21 stamps had two setpoints for one unit.

**Cause.** A replica that is behind names the slot that it knows, and an agent must take it. The log then stored the new slot's records under the retired one, and sent that one zeros for the setpoint that it reported.

**Fix.** A log keeps for each retired slot a stamp after which it has sent it nothing (`Retirements`). A report there that names a later command is ignored, and the unit is told its present slot.
Shards number an epoch's revisions apart, so when one retires a slot under a standing target, that target goes on as a new epoch.

**Not chosen.** Naming no slot from a replica that is behind. One that has just woken does not know that it is, and a `Welcome` can be late, or come from 0.4.0.

**Tests.** `RecordsOfAFormerSlotTest.alsoIfItIsToldItsFormerSlotAgain` and `aStandingTargetGoesOnAsANewEpochForTheNewSlot`.

**Limit, by reading.** No new epoch begins under a standing target of zero, or for a slot of the pool's own log during a split. Stamps may then fail to tell slots of two logs apart.

**Gaps.** [M3e](M3e-two-slots-under-a-target-of-zero.md), [M3f](M3f-two-slots-in-a-first-split.md) and [M3h](M3h-a-retired-slot-that-changes-shards.md).

**Cost.** Such a unit follows no command until it is told again, which takes up to 5 s. With shards, a node that is cut off goes on naming the retired slot, so it can take the whole cut: of 64 units, 22 were unheard after 6 s, and 2 after 55 s. A snapshot has a few bytes for each retired slot, in a field that 0.4.0 ignores.
