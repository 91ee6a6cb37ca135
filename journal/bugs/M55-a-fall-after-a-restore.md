# M55: A record after a restore ruled out a command before it

Found by: seed -27 of the node world.

**Showed.** A restore lost the record of a unit's last command. The series lacked its 2.4 kW, with bounds 12 W apart.

**Cause.** A boot's first record with a noted fall shows that no command followed the record before. So does any record after a trip with notes. Neither holds if a restore has lost records between.

**Fix.** `Arrivals` ties no command to a record of another leap.

**Test.** `BoundsTest.aRecordAfterARestoreShowsNothingOfTheCommandsBefore`, and that seed.

**The same mistake in pay.** Seed 178 showed it, once [X24](X24-an-owners-bounds.md)'s allowance was gone. A restore lost a unit's records of a test. Its first record afterwards brought the fall of the last of those, which was paid as the sure fall of its last record before the test: 0.4 Wh too much. A fall that comes across a restore is now modelled, and so in doubt (`BoundsTest.norIsItsFallPaidToTheLastOfThem`).
