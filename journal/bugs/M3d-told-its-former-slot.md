# M3d: A unit that was told its former slot again had its records stored there

Found by: a tester of the core.

**Showed.** A node was paused while 100 units got new slots. When it was back, 49 records with a receipt stood beside no command or the wrong one, and 21 stamps had two setpoints for one unit.

**Cause.** A replica that is behind names the slot that it knows, and an agent must take it. The log then stored the new slot's records under the retired one, and sent that one zeros for the setpoint that it reported.

**Fix.** A log keeps for each retired slot a stamp after which it has sent it nothing (`Retirements`). A report there that names a later command is ignored, and the unit is told its present slot.
Shards number an epoch's revisions apart, so when one retires a slot under a standing target, that target goes on as a new epoch.

**Not chosen.** Naming no slot from a replica that is behind. One that has just woken does not know that it is, and a `Welcome` can be late, or come from 0.4.0.

**Tests.** `RecordsOfAFormerSlotTest.alsoIfItIsToldItsFormerSlotAgain` and `aStandingTargetGoesOnAsANewEpochForTheNewSlot`.

**Gaps, since closed.** [M3e](M3e-two-slots-under-a-target-of-zero.md), [M3f](M3f-two-slots-in-a-first-split.md), [M3g](M3g-told-its-former-slot-for-a-whole-cut.md) and [M3h](M3h-a-retired-slot-that-changes-shards.md).

**Cost.** Such a unit follows no command until it is told again, which takes up to 5 s. A snapshot has a few bytes for each retired slot, in a field that 0.4.0 ignores.
