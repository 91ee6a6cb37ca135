# M32: A slow unit's pay seemed to lie outside its bounds

Found by: `CountedEnergyTest`, when other fixes gave one of its seeds another course.

**Showed.** One unit of 120 was stated with 34.34 to 34.45 Wh of charging, and the test's meter had 32.32.

**Cause.** The test's meter, and not the statement. It counted a unit for 10 s after it had last seen it commanded, and looked each 100 ms. So it missed three commands that were in force for 50 ms,
and the ends of the falls after them: 3,313, 2,697 and 1,351 J, which is the whole difference. The unit's own meter had that energy, and its agent counted it as the protocol says.

**Fix.** `VirtualPool` also counts for 10 s after each record closes.

With flapping links, the worst of 13,440 figures of single units is now 0.12 Wh outside. Allowing 0.3 Wh in place of 2 was tried, and failed with trips and late meters.
The worst of those, 1.33 Wh, was one value of a large unit's noise that the simulated meter held for as long as the unit was down. So the allowance stays.

**Test.** `CountedEnergyTest.andOfAVerySlowOneWhoseLinkIsDownHalfOfTheTime`, with its seed.
