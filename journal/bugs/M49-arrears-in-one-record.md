# M49: A late counter's arrears gave one record an impossible power

Found by: seed 146 of the node world, once a change of the steering had shifted it. It came with the fix of [M34](M34-a-late-energy-counter.md).

**Showed.** A sound unit of 10 kW had a record of -62,430 W for 210 ms, which was marked `impossible`, and so not paid.

**Cause.** When the agent finds its counter late, it goes over to the readings, and adds what they had shown before. All 13 kJ went into the open record.

**Fix.** `Arrears` adds them to later energy of their direction, as a fifth more. What is left when the load ends is in doubt.

**Test.** `LateCounterTest.whatItHadNotShownGivesNoRecordAnImpossiblePower`.
