# P4f: A small pool is off its schedule after the last target is ramped down (now a figure)

Found by: the audit, seed 8310.

**Showed.** A schedule of 100 kW that stood alone got 94 kW, and the pool said `unconfirmed`. In the lab, 25 of 48 pools of 120 real units are over 3% off for 2 s, from 4 to 20 s after the ramp, and the worst by 17%. Later they stay in the band.

**Cause.** The ramp is a fall of up to all that was sold, to a band of 3 kW. Quick units are then loaded against homes that are still on their way down, and have few commands left.
Steering corrects with the homes instead, in pulses of 50 to 90 kW that it takes back within a second. Behind late meters the forecast is about 10 kW off for those, as in [P4](P4-overshoot-without-fault.md).

**Tried.** Bounding the homes' moves by the lasting need, keeping them on the target's side, and both: 21 to 24 of the 48 were still over 3% off, the worst by 8 to 15%.

Letting steering's later moves count on quick units that have no command now left 6 of 32, where 14 were off. That was on top of a change for jumps, and both broke other tests ([P4](P4-overshoot-without-fault.md)).
With them, shedding the homes' load faster, or sharing small moves among fewer units, gained nothing clear.

**Test.** `EnergyScheduleTest.aSmallPoolWithLateMetersKeepsToAScheduleThatIsLeftAlone`, expected to fail.

**Since then** what is left is [a figure with a ceiling](../decisions/ceilings.md), and no test of it is expected to fail.
