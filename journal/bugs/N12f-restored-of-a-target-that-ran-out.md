# N12f: A `restored` named a target that had run out

Found by: the audit, seed 8510.

**Showed.** The operator fell silent, and the pool ramped from a target of 244 kW to its schedule of 100 kW. Half a minute later it was "back on its target", with that target's `seq`.

**Cause.** The epochs that are made for the schedule carry the last `seq` on, and every notice took its epoch's. A proof from during the ramp, when power is on neither, could end a warning too.
Likewise a follower whose log was behind named its own last target, on the coordinator's proof of a newer one.

**Fix.** Notices of an epoch that began after its target had run out have no `seq`, but for those that say that it is given up. Their `restored` says "its schedule", and needs a proof from a deadline after the ramp.
A follower ends a warning only on the proof of an epoch that it has.

**Tests.** `EnergyScheduleTest.noticesOfTheScheduleDoNotNameATargetThatHasRunOut` and `andNoneIsRestoredOnTheWayThere`, and `RestoredAlwaysComesTest.butNotForAnOldTargetOnTheProofOfANewerOne`.
The audit holds a notice with no `seq` against the schedule, and one with a `seq` against its target as before.

**Cost.** An alarm that stands as a target runs out ends up to 8 s later.
