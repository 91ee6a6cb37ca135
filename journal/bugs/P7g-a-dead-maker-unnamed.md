# P7g: A maker that never followed went unnamed

Found by: a developer who tried to break fixes that others had made.

**Showed.** 40 of 100 prompt units, all of two makers, acknowledged commands and never followed. Usable power was right, but none was listed in three minutes.

**Cause.** They were taken for sleepers, and got waking loads of 611 W. Since [P7c](P7c-listed-on-one-reading.md) standing still under so little was no evidence, and the band had no room for an exam.

**Fix.** While none of its kind has started, a unit that has never moved is listed once it has outlasted any sleep. 35 of 41 are after 50 s. The rest had less load, or none.

**Test.** `TroublesAreTrueTest.soAreMostOfAMakerThatHasNeverFollowed`.

**Tried and undone.** The same for units whose kind has started. It listed 7 of 100 sound ones with a minimum of 900 W.

**Cost.** Sound units that sleep and have a minimum above the waking load stand just as still. About 96 of 100 are listed, where 11 were. So is 1 of 100 that take 35 s to wake and have no minimum, which was not traced.
`butNoSleepersWithAHighMinimum` is expected to fail under P7.
