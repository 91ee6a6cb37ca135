# M32: A slow unit's pay lies outside its bounds while its link flaps (open)

Found by: `CountedEnergyTest`, when other fixes gave one of its seeds another course. That case passed on 0.6.0.

**Showed.** One unit of 120 was stated with 34.34 to 34.45 Wh of charging, and the test's meter had 32.32. The test allows 2 Wh for noise.

**Cause.** Not traced. The unit has a dead time of 1.6 s and a time constant of 4.1 s. The test's meter ends 10 s after a unit's last command, so bridged counters may hold the ends of falls that it leaves out.

**Tried.** Undoing the fix of [M31](M31-lost-links-taken-for-slow-ones.md) changes nothing.

**Test.** `CountedEnergyTest.andOfAVerySlowOneWhoseLinkIsDownHalfOfTheTime`, which is that case with its seed and limits.
