# N232: A target was `short`, and was reached as a unit's own power ended

Found by: seed 38 of `UnaskedPowerIsToldTest`, on dc571a40.

**Showed.** A target of 20.9 kW was called 6.7 kW short, 0.34 s before its deadline. Power had been in its band since 0.26 s before that.

**Cause.** A `short` may rest on readings that end 0.9 s before the deadline, and the forecast speaks for the rest. One battery had been taking 8 kW of its own accord, and stopped in that time.

**Rule.** While some of a target's time is unread, it is `short` only if it still is without the units' own power against it. Until then it has an alarm as `unconfirmed`.

**Cost.** In such a pool a true `short` comes with the deadline's readings. Other pools are not affected.

**Test.** `VerdictsTest.aTargetIsNotShortWhileTheEndOfAUnitsOwnPowerCouldBringIt`, and that seed.
